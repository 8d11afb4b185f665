package mqtt

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// An edit between overlapping topics can miss messages, so its deploy asks. One of an earlier language has not asked,
// and the input then keeps the subscriptions that it has. See journal/bugs/mqtt-edit-doubles-at-old-broker.md.

// askedSince is the first language whose deploys ask.
const askedSince = 6

const confirmRemedy = "finish the upgrade and deploy the program again, which asks about that"

// GapAfter describes what an edit between overlapping topics would miss. The bookmark shows one that is still to be made.
func (s *subscriber) GapAfter(before component.Source, bookmark string) (risk, remedy string) {
	old, is := before.(*subscriber)
	if !is {
		return "", ""
	}
	var stands session
	if !old.isConfirmed || !slices.Equal(old.filters, s.filters) {
		_ = json.Unmarshal([]byte(bookmark), &stands) // An input that has not run has none.
	}
	replaced := replacedBy(s.filters, device.Union(old.filters, stands.Filters))
	if len(replaced) == 0 {
		return "", ""
	}
	return fmt.Sprintf("any message that its broker takes in the moment when a topic that overlaps %.200q replaces it", replaced[0]),
		"deploy while such topics are quiet"
}

// replaced returns the session's filters that must end before it can have these.
func (s *session) replaced(filters []string) []string {
	return replacedBy(without(filters, s.Filters), without(s.Filters, filters))
}

// chooseSubscriptions leaves out each filter that would replace another unasked, and keeps that one.
func (l *listening) chooseSubscriptions() error {
	kept := l.session.replaced(l.filters)
	if l.subscribed = l.filters; l.isConfirmed || len(kept) == 0 {
		return nil
	}
	added := without(l.filters, l.session.Filters)
	l.subscribed = slices.Concat(without(l.filters, replacedBy(kept, added)), kept)
	if _, _, found := overlap(l.subscribed); found {
		return fmt.Errorf("replacing the topic %.200q can miss messages; %s", kept[0], confirmRemedy)
	}
	return nil
}

// tellOfUnconfirmed has the Processor report a filter that was kept.
func (l *listening) tellOfUnconfirmed() {
	if kept := without(l.subscribed, l.filters); len(kept) > 0 {
		l.offer(l.reader.Stamped(noticeOf(editUnconfirmed, kept[0])), nil)
	}
}

func reportUnconfirmed(ctx component.Context, notice device.Message) {
	ctx.Report(fmt.Sprintf("the input hears only what its earlier topic %.200q matches, since replacing that can miss messages; %s", notice.Payload, confirmRemedy))
}
