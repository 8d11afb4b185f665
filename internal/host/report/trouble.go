package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/news"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

const (
	// listedRefusals bounds the reasons that are listed, and namedRefused the components named for each.
	listedRefusals = 32
	namedRefused   = 8
)

// troubles lists all that a Body's owner should see, the gravest first. program may be nil.
func troubles(s body.Status, links dials, program *body.Program) []api.Trouble {
	list := []api.Trouble{}
	s = heedCopies(s, links)
	twice, _ := copies(s, links)
	for _, summary := range twice {
		list = append(list, api.Trouble{Kind: api.Copied, Count: 1, Summary: summary, Advice: stopTheCopy})
	}
	list = append(append(list, strays(s)...), outdated(s)...)
	if s.Dispute != "" {
		list = append(list, api.Trouble{
			Kind: api.Disputed, Count: 1, Summary: "the remote holder does not count, since it says that " + s.Dispute,
			Advice: "if a disk was restored or cloned, do not vouch: stop that host, and let another holder go on or recover the remote holder's copy; otherwise remove the remote holder",
		})
	}
	if !s.Majority && s.Needs == 0 {
		reason := strings.TrimPrefix(s.Reason, "no majority of holders is reachable: ")
		lack := api.Trouble{Kind: api.NoMajority, Count: 1, Summary: "no majority: " + reason}
		if len(s.Up) > 0 && !s.Vouchable {
			_, lack.Advice = advise(s, links)
		}
		list = append(list, lack)
	}
	if s.Disk != "" {
		list = append(list, api.Trouble{Kind: api.BadDisk, Count: 1, Summary: "this host's disk: " + s.Disk})
	}
	list = append(list, slices.Concat(barred(s, links, false), lostRelays(s.View, s.Self.Member, links), addressTroubles(s), backupTroubles(s.View, time.Now()))...)
	if names := Unconfirmed(s.View); len(names) > 0 {
		list = append(list, api.Trouble{
			Kind: api.UnconfirmedMember, Count: uint64(len(names)),
			Summary: "a device that was removed may have let in " + english.WordSeries(names, "and") + ", perhaps for a thief",
			Advice:  "run `bodyline keep NAME` for each that you know, and `bodyline remove NAME` for any other",
		})
	}
	if s.View.Held {
		list = append(list, api.Trouble{Kind: api.Held, Count: 1, Summary: api.HeldSummary, Advice: api.HeldAdvice})
	}
	list = append(append(list, notRunning(s, program)...), ExplainAll(s.Troubles)...)
	return append(list, BadTokens(links.BadTokens())...)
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
func strays(s body.Status) (list []api.Trouble) {
	for _, name := range slices.Sorted(maps.Keys(s.Strays)) {
		summary := name + " ran apart from the Body after an old disk image was restored, and has stopped; what it saved meanwhile is not in the Body"
		if at := s.Strays[name].LastSent; at != 0 {
			summary += " (it took its last value at " + time.Unix(0, at).UTC().Format(time.RFC3339) + ")"
		}
		list = append(list, api.Trouble{Kind: api.OldImage, Count: 1, Summary: summary, Advice: salvageStray(s.View, name)})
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

func notRunning(s body.Status, program *body.Program) (list []api.Trouble) {
	for _, refusal := range Refusals(s, program) {
		count := len(refusal.Components)
		if len(list) > listedRefusals {
			rest := &list[listedRefusals]
			rest.Component, rest.Count = "", rest.Count+uint64(count)
			rest.Summary = fmt.Sprintf("%d refused for other reasons; `bodyline plan` has them", rest.Count)
			continue
		}
		t := api.Trouble{Kind: api.NotRunning, Count: uint64(count), Summary: fmt.Sprintf("%d refused: %s", count, news.OneLine(refusal.Reason))}
		if program != nil && program.Hash == s.View.Plan.Program {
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
func ExplainAll(found []record.Trouble) []api.Trouble {
	list := make([]api.Trouble, len(found))
	for i, t := range found {
		list[i] = api.Trouble{Kind: t.Kind, Component: t.Component, Count: t.Count, Seq: t.Seq}
		if t.Since != 0 {
			list[i].Since = time.Unix(0, t.Since).UTC()
		}
		list[i].Summary, list[i].Advice = news.InWords(t)
	}
	return list
}
