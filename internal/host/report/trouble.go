package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

const (
	// listedRefusals bounds the reasons that are listed, and namedRefused the components named for each.
	listedRefusals = 32
	namedRefused   = 8
)

// troubles lists all that a Body's owner should see, the gravest first. program may be nil.
func troubles(s body.Status, links dials, program *body.Program) []protocol.Trouble {
	list := []protocol.Trouble{}
	s = heedCopies(s, links)
	twice, _ := copies(s, links)
	for _, summary := range twice {
		list = append(list, protocol.Trouble{Kind: protocol.Copied, Count: 1, Summary: summary, Advice: stopTheCopy})
	}
	list = append(append(list, strays(s)...), outdated(s)...)
	if !s.Majority && s.Needs == 0 {
		reason := strings.TrimPrefix(s.Reason, "no majority of holders is reachable: ")
		lack := protocol.Trouble{Kind: protocol.NoMajority, Count: 1, Summary: "no majority: " + reason}
		if len(s.Up) > 0 && !s.Vouchable {
			_, lack.Advice = advise(s, links)
		}
		list = append(list, lack)
	}
	if s.Disk != "" {
		list = append(list, protocol.Trouble{Kind: protocol.BadDisk, Count: 1, Summary: "this host's disk: " + s.Disk})
	}
	list = append(list, slices.Concat(barred(s, links, false), lostRelays(s.View, s.Self.Member, links), addressTroubles(s))...)
	if names := Unconfirmed(s.View); len(names) > 0 {
		list = append(list, protocol.Trouble{
			Kind: protocol.UnconfirmedMember, Count: uint64(len(names)),
			Summary: "a device that was removed may have let in " + english.WordSeries(names, "and") + ", perhaps for a thief",
			Advice:  "run `bodyline keep NAME` for each that you know, and `bodyline remove NAME` for any other",
		})
	}
	if s.View.Held {
		list = append(list, protocol.Trouble{Kind: protocol.Held, Count: 1, Summary: protocol.HeldSummary, Advice: protocol.HeldAdvice})
	}
	return append(append(list, notRunning(&s.View.Plan, program)...), ExplainAll(s.Troubles)...)
}

// Unconfirmed names the members that the owner has yet to keep or remove.
func Unconfirmed(v *view.View) (names []string) {
	for _, m := range v.Members {
		if m.Unconfirmed && !m.Retiring {
			names = append(names, m.Name)
		}
	}
	return names
}

// strays reports the members that ran alone from an old disk image, since they may have called values saved that the Body lacks.
func strays(s body.Status) (list []protocol.Trouble) {
	for _, name := range slices.Sorted(maps.Keys(s.Strays)) {
		summary := name + " ran apart from the Body after an old disk image was restored, and has stopped; what it saved meanwhile is not in the Body"
		if at := s.Strays[name].LastSent; at != 0 {
			summary += " (it took its last value at " + time.Unix(0, at).UTC().Format(time.RFC3339) + ")"
		}
		list = append(list, protocol.Trouble{Kind: protocol.OldImage, Count: 1, Summary: summary, Advice: salvageStray(s.View, name)})
	}
	return list
}

func salvageStray(v *view.View, name string) string {
	if slices.Equal(view.Names(v.Roster().Holders), []string{name}) && len(v.Members) > 1 {
		return fmt.Sprintf("%s was the only holder, as far as this host knows; unless the Body goes on elsewhere, stop its standby and run `bodyline recover` there; "+
			"the same on %[1]s makes a separate Body of what that saved", name)
	}
	return fmt.Sprintf("to read what %s saved, stop it and run `bodyline recover` there, which makes a separate Body of it; "+
		"to bring it back, run `bodyline remove %[1]s --keep-tokens` on another member, and join it from a new folder", name)
}

// paused gives the reason for each component that waits for room.
func paused(troubles record.Troubles) map[string]string {
	reasons := map[string]string{}
	for _, t := range troubles {
		if t.Kind == record.Paused && t.Component != "" {
			reasons[t.Component] = t.Cause
		}
	}
	return reasons
}

func notRunning(plan *view.Plan, program *body.Program) (list []protocol.Trouble) {
	for _, refusal := range plan.Refusals {
		count := len(refusal.Components)
		if len(list) > listedRefusals {
			rest := &list[listedRefusals]
			rest.Component, rest.Count = "", rest.Count+uint64(count)
			rest.Summary = fmt.Sprintf("%d refused for other reasons; `bodyline plan` has them", rest.Count)
			continue
		}
		t := protocol.Trouble{Kind: protocol.NotRunning, Count: uint64(count), Summary: fmt.Sprintf("%d refused: %s", count, oneLine(refusal.Reason))}
		if program != nil && program.Hash == plan.Program {
			var names []string
			for _, c := range refusal.Components[:min(count, namedRefused)] {
				names = append(names, program.Components[c].Name)
			}
			if count > namedRefused {
				names = append(names, "…")
			}
			if t.Summary += " (" + strings.Join(names, ", ") + ")"; count == 1 {
				t.Component = names[0]
			}
		}
		list = append(list, t)
	}
	return list
}

// ExplainAll puts the ledger's troubles into words.
func ExplainAll(found []record.Trouble) []protocol.Trouble {
	list := make([]protocol.Trouble, len(found))
	for i, t := range found {
		list[i] = protocol.Trouble{Kind: t.Kind, Component: t.Component, Count: t.Count, Seq: t.Seq}
		if t.Since != 0 {
			list[i].Since = time.Unix(0, t.Since).UTC()
		}
		list[i].Summary, list[i].Advice = inWords(t)
	}
	return list
}

func inWords(t record.Trouble) (summary, advice string) {
	who, cause := cmp.Or(t.Component, "other components"), oneLine(t.Cause)
	some := func(noun string) string { return english.Plural(int(t.Count), noun, "") }
	const dismiss = "`bodyline dismiss` clears this"
	switch t.Kind {
	case record.Stuck:
		if t.Component == "" {
			return some("more effect") + " stuck", ""
		}
		return fmt.Sprintf("%s is stuck on value %d, and later values wait: %s", who, t.Seq, cause),
			fmt.Sprintf("mend the cause, or give the value up with `bodyline settle %s %d drop`", who, t.Seq)
	case record.InDoubt:
		return fmt.Sprintf("%s may or may not have acted on %s", who, some("value")), "`bodyline losses` lists them, and `bodyline settle` decides them"
	case record.Overtaken:
		return fmt.Sprintf("%s may have left its device wrong: %s, since its host was paused or cut off", who, cause),
			"check the device, and send its last value again if need be; " + dismiss
	case record.Lost:
		return fmt.Sprintf("%s lost %s, %s", who, some("reading"), cause), "`bodyline losses` says which; " + dismiss
	case record.Failed:
		if t.Component == record.BrokerName {
			return fmt.Sprintf("%s has made %s, most recently about %s", who, some("report"), cause), "`bodyline mqtt clients` shows what waits, and `bodyline recv errors` has the reports; " + dismiss
		}
		return fmt.Sprintf("%s failed on %s, most recently: %s", who, some("value"), cause), "`bodyline recv errors` has them; " + dismiss
	case record.Dropped:
		return fmt.Sprintf("the error stream has dropped %s unread", some("failed value")), dismiss
	case record.AtLimit:
		if t.Count > 1 && t.Component != "" {
			who += fmt.Sprintf(" and %d more", t.Count-1)
		}
		return fmt.Sprintf("new values for %s are refused: %s", who, cause), "`bodyline traffic` shows what waits; read or settle it, or raise the limit: `bodyline set limit`, unless a host is named"
	case record.Paused:
		return fmt.Sprintf("%s is paused: %s", who, cause), ""
	case record.Waiting:
		return fmt.Sprintf("%s must wait for earlier values from %s, which does not run", who, cause), fmt.Sprintf("`bodyline why %s` says what that one lacks", cause)
	case record.Missing:
		return "no host in reach has a sound copy of " + some("large value") + ", and what needs one waits",
			"start any holder that is away; if none has a copy, stop all hosts, and `bodyline recover` on one goes on without it"
	case record.Overloaded:
		return "senders are being slowed: " + cause, "give that host more CPU or fewer Bodies"
	}
	return cause, ""
}

// oneLine flattens a cause, which may be any text from a device or a command.
func oneLine(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) }), " ")
}
