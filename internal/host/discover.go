package host

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/mdns"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// Missing peers are asked for at pauses that double up to this. A host that moves asks by itself,
// so the repeats are only for packets that were lost.
const longestAskingPause = time.Minute

// discover asks the local networks for missing peers and for images of members, and answers those that miss this host.
// It keeps the socket open only if there may be such a host on another machine.
func (h *Host) discover() {
	h.sightings = make(chan whereabouts, view.MaxFormer)
	h.tasks.Go(h.callOnSighted)
	hadPeer := false
	wanted := func() bool {
		if h.onlyAsks() {
			hadPeer = hadPeer || slices.ContainsFunc(h.Links(), func(l transport.Link) bool { return l.Barred }) && h.hasDistantPeer()
			return hadPeer
		}
		hadPeer = hadPeer || h.hasDistantPeer()
		return hadPeer || h.holdsAlone() || len(h.formerMembers()) > 0
	}
	for ok := true; ok; ok = !within(h.ctx.Done(), surveyEvery) {
		if !wanted() {
			continue
		}
		finder, err := mdns.Open(h.discovery())
		if err != nil {
			h.logger.Warn("mDNS is off, so members will not be found if all addresses change", "error", err)
			return
		}
		h.search(finder, wanted)
		finder.Close()
	}
}

func (h *Host) search(finder *mdns.Finder, wanted func() bool) {
	var sought, watched []ident.Key
	var pause, waited time.Duration
	for ok := true; ok && wanted(); ok = !within(h.ctx.Done(), surveyEvery) {
		missing, moved := append(h.missingPeers(), h.formerMembers()...), finder.Survey()
		if moved && h.holdsAlone() {
			finder.AnswerUnasked()
		}
		present := slices.DeleteFunc(h.earlierMembers(), func(key ident.Key) bool { return slices.Contains(missing, key) })
		if moved || hasNew(missing, sought) || hasNew(present, watched) {
			pause = 0
		}
		sought, watched, waited = missing, present, waited+surveyEvery
		if waited >= pause {
			pause, waited = min(max(2*pause, surveyEvery), longestAskingPause), 0
			if err := finder.Ask(slices.Concat(missing, present)); err != nil {
				h.logger.Debug("could not ask for missing members", "error", err)
			}
		}
	}
}

func hasNew(keys, known []ident.Key) bool {
	return slices.ContainsFunc(keys, func(key ident.Key) bool { return !slices.Contains(known, key) })
}

// Discovers reports whether this host may use multicast at all.
func (h *Host) Discovers() bool { return h.Announces() || h.onlyAsks() }

// Announces reports whether this host may answer by multicast.
func (h *Host) Announces() bool {
	return h.options.MDNS && h.lab == nil && !h.identity.settings.Bound.Addr().IsLoopback()
}

// onlyAsks reports whether this host only dials out, and so uses multicast just to find a member that it may not dial on its Body's word.
// That member cannot call it, so the two would never meet.
func (h *Host) onlyAsks() bool {
	return h.options.MDNS && h.lab == nil && h.identity.settings.Listen == None
}

func (h *Host) discovery() mdns.Config {
	settings := h.identity.settings
	config := mdns.Config{Key: h.Key(), Found: h.answered}
	if h.onlyAsks() {
		return config
	}
	if !slices.Contains(settings.Advertise, None) {
		config.Port = settings.Bound.Port()
	}
	if ip := settings.Bound.Addr(); !ip.IsUnspecified() {
		config.Only = ip
	}
	return config
}

func (h *Host) missingPeers() (missing []ident.Key) {
	for _, link := range h.Links() {
		if !link.Up {
			missing = append(missing, link.Key)
		}
	}
	return missing
}

func (h *Host) hasDistantPeer() bool {
	ips := interfaceAddrs()
	elsewhere := func(addr string) bool { return distant(addr, ips, h.identity.settings.Bound.Port()) }
	for _, b := range h.unsortedBodies() {
		for _, addrs := range peersOf(b.View(), nil, h.Key()) {
			if slices.ContainsFunc(addrs, elsewhere) {
				return true
			}
		}
	}
	// A peer that only dials out has no address but the one that it came from.
	for _, link := range h.Links() {
		if link.Seen != "" && elsewhere(hostdir.WithPort(link.Seen, 0)) {
			return true
		}
	}
	return false
}

// distant reports whether a peer's address is on another machine than the one that has these
// addresses and listens on this port. One that is this very host's has been handed on, or is the
// loopback address of a peer that had no other.
func distant(addr string, ips []netip.Addr, port uint16) bool {
	at, err := netip.ParseAddrPort(addr)
	if err != nil { // It is a name, which no DNS may be there to resolve.
		return !strings.HasPrefix(addr, "localhost:")
	}
	return !at.Addr().IsLoopback() && !slices.Contains(ips, at.Addr()) || at.Port() == port
}
