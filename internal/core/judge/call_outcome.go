package judge

import (
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/record"
)

// conclude stores a call's outcome with its sender, unless that has one, and returns the one that counts.
// A sender that the Body has forgotten can have no repeat, so any outcome counts for it. The result is nil if a question finds none stored.
func (b *Metadata) conclude(c *record.Conclude) (record.Result, *record.Rejection) {
	if c.Sender == "" || c.Outcome.Failure != record.Clip(c.Outcome.Failure) {
		return record.Result{}, record.ErrMalformed
	}
	input := c.FirstName
	for i := range b.Graph.Components {
		if spec := &b.Graph.Components[i]; spec.TakesSends() && b.View.FirstName(spec.Name) == c.FirstName {
			input = spec.Name
		}
	}
	sender, _ := b.findAnywhere(&record.OpenSender{Input: input, Name: c.Sender})
	if sender == nil {
		return record.Result{Outcome: &c.Outcome}, nil
	}
	if sender.Outcome == nil && c.Outcome != (record.CallOutcome{}) {
		sender.Outcome, sender.Setbacks = &c.Outcome, nil
	}
	b.use(sender)
	return record.Result{Outcome: sender.Outcome, Setbacks: b.namedAsNow(sender.Setbacks)}, nil
}

// namedAsNow gives setbacks the present names of their components, if those are still there.
func (b *Metadata) namedAsNow(setbacks []record.Setback) []record.Setback {
	setbacks = slices.Clone(setbacks)
	for i, s := range setbacks {
		if c := slices.IndexFunc(b.Accounts, func(account ComponentProgress) bool { return account.ID == s.Account }); c >= 0 {
			setbacks[i].Component = b.Graph.Components[c].Name
		}
	}
	return setbacks
}

// mostSetbacks bounds the components whose failure one call keeps.
const mostSetbacks = 4

// noteSetback keeps a failure with its call, since it may be read before any try has seen it.
// See journal/bugs/read-failure-leaves-call-unknown.md.
func (b *Metadata) noteSetback(id, component, cause string) {
	if id == "" {
		return
	}
	for i := range b.Graph.Components {
		spec := &b.Graph.Components[i]
		if !spec.TakesSends() || !strings.Contains(spec.Inbox, record.CallField) {
			continue
		}
		s, _ := b.senderOf(&record.OpenSender{Input: spec.Name, Name: record.KeySender(b.View.FirstName(spec.Name), id)})
		if s == nil || !s.isKeyed() || s.Outcome != nil || len(s.Setbacks) == mostSetbacks ||
			slices.ContainsFunc(s.Setbacks, func(earlier record.Setback) bool { return earlier.Component == component }) {
			continue
		}
		b.unshelve(s)
		setback := record.Setback{Component: component, Cause: record.Clip(cause)}
		if c, known := b.Graph.Index(component); known {
			setback.Account = b.Accounts[c].ID
		}
		s.Setbacks = append(slices.Clip(s.Setbacks), setback)
	}
}
