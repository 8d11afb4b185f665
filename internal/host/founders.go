package host

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/relay"
)

// callOnFounders knocks where removed founders used to be. An early image of one learns from that
// that its Body has grown, and stops. One Body has each turn, so the cost does not grow with their number.
func (h *Host) callOnFounders() {
	for turn := 0; !within(h.ctx.Done(), timing.FounderInterval); turn++ {
		var views []*view.View
		for _, b := range h.Bodies() {
			if v := b.View(); v.CallsOnFounder(h.Key()) {
				views = append(views, v)
			}
		}
		if len(views) > 0 {
			v := views[turn%len(views)]
			_ = h.transport.Knock(v.Body, v.Founder.Key, slices.DeleteFunc(slices.Clone(v.Founder.Addrs), relay.IsAddr)) // Nobody should be there.
		}
	}
}
