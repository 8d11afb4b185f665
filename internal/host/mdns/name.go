package mdns

import (
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	dns "golang.org/x/net/dns/dnsmessage"
)

const (
	// nameSeconds is short, because a device that misses the news of a move goes on dialling the former host for so long.
	nameSeconds = 10
	// nameGap is the least time between two answers to a whole network.
	nameGap  = 250 * time.Millisecond
	typeNSEC = 47
)

type nameState struct {
	pointed bool
	held    netip.Addr
}

// Point has the name stand for an address or, if that is invalid or on another network, for this machine's own.
func (f *Finder) Point(held netip.Addr) {
	f.mu.Lock()
	changed := f.name != nameState{true, held}
	f.name = nameState{true, held}
	f.mu.Unlock()
	if changed {
		f.Announce()
	}
}

// Announce replaces what devices have cached for the name. They keep records that are under a second old, so it does so twice.
func (f *Finder) Announce() {
	announce := func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, n := range f.networks {
			f.answerName(n, dns.Message{}, group)
		}
	}
	announce()
	time.AfterFunc(1100*time.Millisecond, announce) // After Close, it sends nothing.
}

func (f *Finder) hearName(packet []byte, from netip.AddrPort) {
	var m dns.Message
	if m.Unpack(packet) != nil || m.Response || !slices.ContainsFunc(m.Questions, func(q dns.Question) bool { return strings.EqualFold(q.Name.String(), f.config.Name+".") }) {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	i := slices.IndexFunc(f.networks, func(n *network) bool { return n.prefix.Contains(from.Addr()) })
	switch {
	case i < 0 || !f.name.pointed:
	case int(from.Port()) != group.Port: // A plain resolver hears only what is sent to it (RFC 6762, section 6.7).
		f.answerName(f.networks[i], dns.Message{Header: dns.Header{ID: m.ID}, Questions: m.Questions}, net.UDPAddrFromAddrPort(from))
	case time.Since(f.networks[i].answeredAt) >= nameGap:
		f.networks[i].answeredAt = time.Now()
		f.answerName(f.networks[i], dns.Message{}, group)
	}
}

// answerName needs f.mu. It also says that the name has no other record, so that nobody waits for an IPv6 address.
func (f *Finder) answerName(n *network, m dns.Message, to *net.UDPAddr) {
	name, err := dns.NewName(f.config.Name + ".")
	header, addr := dns.ResourceHeader{Name: name, Class: dns.ClassINET, TTL: nameSeconds}, n.prefix.Addr()
	if to == group {
		header.Class |= flushCache
	}
	if n.prefix.Contains(f.name.held) {
		addr = f.name.held
	}
	var onlyA []byte
	for label := range strings.SplitSeq(f.config.Name, ".") {
		onlyA = append(append(onlyA, byte(len(label))), label...)
	}
	m.Response, m.Authoritative = true, true
	m.Answers = []dns.Resource{{Header: header, Body: &dns.AResource{A: addr.As4()}}}
	m.Additionals = []dns.Resource{{Header: header, Body: &dns.UnknownResource{Type: typeNSEC, Data: append(onlyA, 0, 0, 1, 0x80>>dns.TypeA)}}}
	if packet, packErr := m.Pack(); err == nil && packErr == nil {
		_ = f.sendTo(n, packet, to) // it will be asked again
	}
}
