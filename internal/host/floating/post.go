package floating

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/core/address"
)

var everyone = [6]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}

// staleQuestion is how long a question may have waited in the socket. After a pause, another host may have answered it.
const staleQuestion = 100 * time.Millisecond

// post is what a host keeps open from its appointment until it has given the address up.
type post struct {
	*site
	arp *arpSocket
	// sockets listen at the address for the doors that listen at one of their own.
	sockets []net.Listener
	// perch and renewedAt are nil unless the machine has the address.
	perch     *perch
	renewedAt atomic.Pointer[time.Time]
}

// openPost passes on what other machines say of the address.
func openPost(s *site, heard func(arp)) (_ *post, err error) {
	p := &post{site: s}
	if p.arp, err = openARP(s.device, s.ip); err != nil {
		return nil, err
	}
	for _, d := range s.doors {
		if d.At().Addr().IsUnspecified() || slices.ContainsFunc(s.doors, func(o door) bool { return o.At().Port() == d.At().Port() && o.At().Compare(d.At()) < 0 }) {
			continue
		}
		socket, err := listenAhead(netip.AddrPortFrom(s.ip, d.At().Port()))
		if err != nil {
			p.close()
			return nil, fmt.Errorf("it cannot listen there: %w", err)
		}
		p.sockets = append(p.sockets, socket)
		d.Join(socket)
	}
	go p.listen(heard)
	return p, nil
}

func (p *post) listen(heard func(arp)) {
	buffer := make([]byte, arpBytes)
	for {
		size, waited, err := p.arp.receive(buffer) // It fails once each time that the interface goes down.
		if errors.Is(err, os.ErrClosed) {
			return
		}
		packet, ok := decodeARP(buffer[:size])
		if !ok || slices.Contains(p.hardware, packet.from) {
			continue
		}
		// The kernel answers too, unless it is set to answer only for the interface's own addresses.
		asks := !packet.reply && packet.sender != p.ip && waited < staleQuestion
		if at := p.renewedAt.Load(); asks && at != nil && time.Since(*at) < address.Lifetime {
			p.arp.send(arp{reply: true, from: p.hardware[0], sender: p.ip, to: packet.from, target: packet.sender}, packet.from)
		}
		heard(packet)
	}
}

// probe asks who has the address, in a way that changes nobody's cache (RFC 5227).
func (p *post) probe() {
	p.arp.send(arp{from: p.hardware[0], sender: netip.IPv4Unspecified(), target: p.ip}, everyone)
}

// announce sends a request and a reply, since some devices heed only the one, and some only the other.
func (p *post) announce() {
	p.arp.send(arp{from: p.hardware[0], sender: p.ip, target: p.ip}, everyone)
	p.arp.send(arp{reply: true, from: p.hardware[0], sender: p.ip, to: p.hardware[0], target: p.ip}, everyone)
}

func (p *post) renew(perchName string) (err error) {
	if p.perch == nil {
		if p.perch, err = openPerch(perchName); err != nil {
			return err
		}
	}
	if err := p.perch.renew(p.ip, p.own); err != nil {
		return fmt.Errorf("its kernel refused the address: %w", err)
	}
	p.renewedAt.Store(new(time.Now()))
	return nil
}

func (p *post) release() {
	if p.renewedAt.Store(nil); p.perch != nil {
		p.perch.Close()
		p.perch = nil
	}
}

func (p *post) close() {
	p.release()
	for _, socket := range p.sockets {
		socket.Close()
	}
	p.arp.Close()
}
