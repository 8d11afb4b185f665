package story

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/trace"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// words says what the component did, to follow its name.
func (s *step) words() string {
	said := s.occasion() + s.outcome()
	if s.by != "" {
		said += " to its port " + s.by
	}
	if s.variables.known() && !s.Facts.Has(trace.Followed) {
		said += fmt.Sprintf(" (with %v)", s.variables)
	}
	return said
}

// value is the one that entered or was set, as far as that is known.
func (s *step) value() string { return cmp.Or(s.gave.String(), s.held.String(), "a value") }

// sender follows a preposition with whoever sent the value, if that is kept.
func (s *step) sender(preposition string) string {
	switch name := string(s.By); {
	case name == "":
		return ""
	case strings.HasPrefix(name, view.BrowserPrefix):
		return preposition + "a browser (" + name + ")"
	default:
		return preposition + strings.TrimPrefix(name, view.PersonPrefix)
	}
}

func (s *step) occasion() string {
	switch is := s.Facts.Has; {
	case is(trace.Began):
		return "was deployed"
	case is(trace.Entered) && s.Kind == "variable":
		return "was set to " + s.value() + cmp.Or(s.sender(" by "), " from outside")
	case is(trace.Entered) && is(trace.Answered):
		return "got the answer " + s.value() + " to an earlier action"
	case is(trace.Entered):
		return "received " + s.value() + s.sender(" from ")
	case is(trace.Resumed):
		return "ended its wait"
	case is(trace.Rang):
		return "came to its time"
	case is(trace.Followed):
		return fmt.Sprintf("saw its variables become %v", s.variables)
	case s.Kind == "variable" && is(trace.Stored):
		return "was set to " + s.value()
	case s.passes():
		return fmt.Sprintf("passed %v", s.took)
	}
	return fmt.Sprintf("took %v", s.took)
}

// passes reports whether the value went on as it came, by the component's decision.
func (s *step) passes() bool {
	_, decides := whyPassed[s.Kind]
	return decides && s.took.known() && s.took.json == s.gave.json && s.took.cut == s.gave.cut
}

var (
	whyPassed = map[string]string{
		"filter":  ", since its condition held",
		"changed": ", since that was a change",
		"during":  "",
		"gate":    "", "route": "", "merge": "", "rate_limit": "",
	}
	gateWords  = map[string]string{"true": ", while it was open", "false": ", while it was shut"}
	whyStopped = map[string]string{
		"filter":    " and stopped it, since its condition did not hold",
		"changed":   " and stopped it, since that was no change",
		"threshold": " and gave nothing, since that did not switch it",
	}
)

func (s *step) outcome() string {
	is, by := s.Facts.Has, ""
	if s.Kind == "gate" && s.held.known() {
		by = gateWords[s.held.json]
	}
	switch {
	case is(trace.Failed):
		return " and failed: " + string(s.Failure)
	case is(trace.Entered | trace.Handed), s.Kind == "variable" && is(trace.Linked) && is(trace.Stored):
		return ""
	case s.passes():
		return whyPassed[s.Kind] + by
	case s.gave.known() || s.Kind == "variable":
		return " and gave " + s.value() + by
	case s.Due != 0:
		return " and began to wait" + s.waitLength()
	case s.Kind == "delay" && is(trace.Stored):
		return " and began to wait"
	case !s.stopped:
		return ""
	case s.Kind == "gate" && !s.held.known() && !is(trace.Filled):
		return " and stopped it, while nothing had yet come to open or shut it"
	case s.Kind == "gate":
		return " and stopped it" + by
	case whyStopped[s.Kind] != "":
		return whyStopped[s.Kind]
	case is(trace.Cancelled):
		return " and gave up its wait"
	case is(trace.Stored):
		return " and noted it, but gave nothing then"
	}
	return " and gave nothing"
}

func (s *step) waitLength() string {
	length := time.Duration(s.Due - s.Time)
	if length <= 0 {
		return ""
	}
	return " for " + length.Round(time.Millisecond).String()
}

// beginning says how a chain began with this step.
func (s *step) beginning() string { return s.called + " " + s.occasion() }
