package news

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"

	"github.com/dustin/go-humanize/english"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// InWords describes a trouble to the Body's owner.
func InWords(t record.Trouble) (summary, advice string) {
	who, cause := cmp.Or(t.Component, "other components"), OneLine(t.Cause)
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
	case record.Capped:
		return fmt.Sprintf("%s cannot grow much further: %s is short of room", who, cause), "free that host's disk, or raise its `bodyline allow disk`, or lower the history's quota"
	case record.Waiting:
		return fmt.Sprintf("%s must wait for earlier values from %s, which does not run", who, cause), fmt.Sprintf("`bodyline why %s` says what that one lacks", cause)
	case record.Missing:
		return "no host in reach has a sound copy of " + some("large value") + ", and what needs one waits",
			"start any holder that is away; if none has a copy, stop all hosts, and `bodyline recover` on one goes on without it"
	case record.Behind:
		return cause + ", so the loss of a holder at home would stop the Body until it has caught up", "send less, get a faster uplink, or add a third holder at home"
	case record.Overloaded:
		return "senders are being slowed: " + cause, "give that host more CPU or fewer Bodies"
	}
	return cause, ""
}

// OneLine flattens a cause, which may be any text from a device or a command.
func OneLine(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) }), " ")
}
