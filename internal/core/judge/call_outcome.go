package judge

import "github.com/hearthnet/bodyline/internal/core/record"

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
		sender.Outcome = &c.Outcome
	}
	b.use(sender)
	return record.Result{Outcome: sender.Outcome}, nil
}
