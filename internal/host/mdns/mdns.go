// Package mdns finds hosts on the local IPv4 networks by their keys, with multicast DNS, and answers for a Body's name.
//
// A host cannot be browsed for: it answers only a question that names its key, unless it is told to
// AnswerUnasked. An answer is no more than a hint, since the key is proved when the address is dialled.
package mdns

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

var group = &net.UDPAddr{IP: net.IPv4(224, 0, 0, 251), Port: 5353}

const (
	// keysPerQuestion keeps a packet well within any link's size.
	keysPerQuestion = 16
	// answerGap is the least time between two answers on one network.
	answerGap = time.Second
	// maxAnswers bounds the addresses believed for one key, after each time it is asked for.
	maxAnswers = 4
	// maxPacket is the most that RFC 6762 allows.
	maxPacket = 9000
)

// Config is what a Finder starts from.
type Config struct {
	// Key is the host to answer for, and Port is where it listens, or 0 if it is not to answer.
	Key  ident.Key
	Port uint16
	// Name, if set, ends in .local. The Finder then answers for that alone, once Point has been called.
	Name string
	// Only, if valid, keeps the Finder to the network on which the machine has this address.
	Only netip.Addr
	// Found is given all the addresses that have answered for a key since it was last asked for.
	Found func(key ident.Key, addrs []string)
}

// Finder asks for other hosts and answers for one. It is safe for concurrent use.
type Finder struct {
	config  Config
	conn    *ipv4.PacketConn
	stopped chan struct{}

	mu       sync.Mutex
	networks []*network
	answers  map[ident.Key][]string
	name     nameState
}

// network is one of the machine's addresses.
type network struct {
	device     net.Interface
	prefix     netip.Prefix
	answeredAt time.Time
}

// Open shares the port with any other responder. The Finder hears nothing until Survey.
func Open(config Config) (*Finder, error) {
	conn, err := listenToGroup()
	if err != nil {
		return nil, err
	}
	f := &Finder{config: config, conn: ipv4.NewPacketConn(conn), stopped: make(chan struct{})}
	if err := f.conn.SetMulticastTTL(255); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	go f.listen(conn)
	return f, nil
}

// Close stops the Finder. Found is not called afterwards.
func (f *Finder) Close() {
	f.conn.Close()
	<-f.stopped
}

// Survey follows the machine onto and off networks, and reports whether they have changed.
func (f *Finder) Survey() (changed bool) {
	found := networks(f.config.Only)
	f.mu.Lock()
	defer f.mu.Unlock()
	if slices.EqualFunc(found, f.networks, func(a, b *network) bool { return a.device.Index == b.device.Index && a.prefix == b.prefix }) {
		return false
	}
	// These fail for a device that has gone or that has two addresses, and neither matters.
	for _, n := range f.networks {
		_ = f.conn.LeaveGroup(&n.device, group)
	}
	for _, n := range found {
		_ = f.conn.JoinGroup(&n.device, group)
	}
	f.networks = found
	return true
}

func networks(only netip.Addr) (found []*network) {
	const wanted = net.FlagUp | net.FlagRunning | net.FlagMulticast
	devices, _ := net.Interfaces() // Android refuses, and then there are none.
	for _, device := range devices {
		if device.Flags&(wanted|net.FlagLoopback|net.FlagPointToPoint) != wanted {
			continue
		}
		addrs, _ := device.Addrs()
		for _, addr := range addrs {
			prefix, err := netip.ParsePrefix(addr.String())
			if err == nil && prefix.Addr().Is4() && (!only.IsValid() || prefix.Addr() == only) {
				found = append(found, &network{device: device, prefix: prefix})
			}
		}
	}
	return found
}

// Ask asks every network for these hosts, and stops listening for any others.
func (f *Finder) Ask(keys []ident.Key) (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.answers = map[ident.Key][]string{}
	for _, key := range keys {
		f.answers[key] = nil
	}
	for some := range slices.Chunk(keys, keysPerQuestion) {
		packet, packErr := question(some)
		if packErr != nil {
			return packErr
		}
		for _, n := range f.networks {
			err = errors.Join(err, f.send(n, packet))
		}
	}
	return err
}

// AnswerUnasked answers on every network, for a host that may be sought by hosts which it does not know of.
func (f *Finder) AnswerUnasked() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, n := range f.networks {
		f.answerOn(n)
	}
}

// answerOn needs f.mu.
func (f *Finder) answerOn(n *network) {
	if f.config.Port == 0 {
		return
	}
	if reply, err := answer(f.config.Key, netip.AddrPortFrom(n.prefix.Addr(), f.config.Port)); err == nil {
		_ = f.send(n, reply) // it will be asked again
	}
}

// send needs f.mu.
func (f *Finder) send(n *network, packet []byte) error { return f.sendTo(n, packet, group) }

func (f *Finder) sendTo(n *network, packet []byte, to *net.UDPAddr) error {
	if err := errors.Join(f.conn.SetMulticastInterface(&n.device), f.conn.SetWriteDeadline(time.Now().Add(time.Second))); err != nil {
		return err
	}
	_, err := f.conn.WriteTo(packet, &ipv4.ControlMessage{Src: n.prefix.Addr().AsSlice(), IfIndex: n.device.Index}, to)
	return err
}

func (f *Finder) listen(conn *net.UDPConn) {
	defer close(f.stopped)
	buffer := make([]byte, maxPacket)
	for {
		size, from, err := conn.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if f.config.Name != "" {
			f.hearName(buffer[:size], netip.AddrPortFrom(from.Addr().Unmap(), from.Port()))
		} else {
			f.hear(buffer[:size], from.Addr().Unmap())
		}
	}
}

func (f *Finder) hear(packet []byte, from netip.Addr) {
	asked, ports := parse(packet)
	f.mu.Lock()
	defer f.mu.Unlock()
	i := slices.IndexFunc(f.networks, func(n *network) bool { return n.prefix.Contains(from) })
	if i < 0 {
		return // it did not come from a local network
	}
	if n := f.networks[i]; slices.Contains(asked, f.config.Key) && time.Since(n.answeredAt) >= answerGap {
		n.answeredAt = time.Now()
		f.answerOn(n)
	}
	// The address is the sender's own, whatever its records say, so no answer points off the network.
	for key, port := range ports {
		addr := netip.AddrPortFrom(from, port).String()
		if addrs, sought := f.answers[key]; sought && len(addrs) < maxAnswers && !slices.Contains(addrs, addr) {
			f.answers[key] = append(addrs, addr)
			f.config.Found(key, slices.Clone(f.answers[key]))
		}
	}
}
