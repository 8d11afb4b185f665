package http

import (
	"context"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// outageAfter outlasts a reboot.
const outageAfter = 3 * time.Minute

// declareOutage reads what a notify says when the Body has no majority.
func (e *endpoint) declareOutage(b component.Builder) {
	if !b.Has("outage") {
		return
	}
	text, after := component.Required[string](b, "outage"), device.Span(b, "outage_after", outageAfter)
	switch {
	case text == "":
		b.Fail("outage", "the notice has no text")
	case after < time.Second:
		b.Fail("outage_after", "wait for at least a second")
	case e.body.Binary:
		b.Fail("outage", "this notice is text, and the block sends bytes")
	case b.Has("url_path") || b.Has("query"):
		b.Fail("outage", "this notice has no value from which to work out url_path or query; put those in the URL")
	}
	b.(interface{ TellsOfOutage() }).TellsOfOutage()
	e.outage = &component.OutageNotice{After: after, Send: func(ctx context.Context, site component.Site, action component.Action) error {
		_, err := e.Perform(ctx, site, action, call{Body: text})
		return err
	}}
}

// OutageNotice implements component.OutageTeller.
func (e *endpoint) OutageNotice() *component.OutageNotice { return e.outage }
