package host

import (
	"net"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/relay"
)

// An image of a lone holder runs by itself, and may know of no other member. So the Body must find it and knock, from
// which it learns that the Body has grown, and stops. See journal/bugs/early-image-stops-body.md.

// whereabouts is where a host has answered on the local network.
type whereabouts struct {
	key   ident.Key
	addrs []string
}

// holdsAlone reports whether this host is the only holder of some Body, and so may be such an image.
func (h *Host) holdsAlone() bool {
	return slices.ContainsFunc(h.unsortedBodies(), func(b *Body) bool {
		v := b.View()
		self := v.MemberByKey(h.Key())
		return self != nil && slices.Equal(v.Holders.Voters, []uint64{self.ReplicaID})
	})
}

// formerMembers lists the removed members that this host looks for.
func (h *Host) formerMembers() (keys []ident.Key) {
	for _, b := range h.unsortedBodies() {
		keys = append(keys, b.View().CallsOn(h.Key())...)
	}
	return keys
}

// earlierMembers lists the present members that this host looks for, since an image of one may run beside it.
func (h *Host) earlierMembers() (keys []ident.Key) {
	for _, b := range h.unsortedBodies() {
		keys = append(keys, b.View().JoinedBefore(h.Key())...)
	}
	return keys
}

// answered takes an answer by multicast. It must not wait.
func (h *Host) answered(key ident.Key, addrs []string) {
	h.transport.Suggest(key, addrs)
	select {
	case h.sightings <- whereabouts{key, addrs}:
	default: // It will be asked for again.
	}
}

// besidesLink returns the addresses of a sighting other than that of the link to its key. It has none if that link is down,
// since the transport then dials them itself.
func (h *Host) besidesLink(seen whereabouts) []string {
	for _, link := range h.Links() {
		if link.Key == seen.key && link.Up {
			return slices.DeleteFunc(slices.Clone(seen.addrs), func(addr string) bool {
				ip, _, _ := net.SplitHostPort(addr)
				return ip == link.Seen
			})
		}
	}
	return nil
}

// callOnSighted knocks wherever a removed member answers, and wherever a second host answers for a present one.
func (h *Host) callOnSighted() {
	for {
		select {
		case <-h.ctx.Done():
			return
		case seen := <-h.sightings:
			others := h.besidesLink(seen)
			for _, b := range h.unsortedBodies() {
				if slices.Contains(b.View().CallsOn(h.Key()), seen.key) {
					_ = h.transport.Knock(b.id, seen.key, seen.addrs) // Most have left the Body, and say so.
				} else if len(others) > 0 && slices.Contains(b.View().JoinedBefore(h.Key()), seen.key) {
					_ = h.transport.Knock(b.id, seen.key, others[len(others)-1:]) // Most are the member's own second address.
				}
			}
		}
	}
}

// callOnFounders knocks where removed founders used to be, for networks without multicast.
// One Body has each turn, so the cost does not grow with their number.
func (h *Host) callOnFounders() {
	for turn := 0; !within(h.ctx.Done(), timing.FounderInterval); turn++ {
		var views []*view.View
		for _, b := range h.Bodies() {
			if v := b.View(); v.Founder != nil && slices.Contains(v.CallsOn(h.Key()), v.Founder.Key) {
				views = append(views, v)
			}
		}
		if len(views) > 0 {
			v := views[turn%len(views)]
			_ = h.transport.Knock(v.Body, v.Founder.Key, slices.DeleteFunc(slices.Clone(v.Founder.Addrs), relay.IsAddr)) // Nobody should be there.
		}
	}
}
