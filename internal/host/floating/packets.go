package floating

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
)

// arp is a packet of RFC 826, for IPv4 over Ethernet.
type arp struct {
	reply          bool
	from, to       [6]byte
	sender, target netip.Addr
}

// An ARP packet is arpHead, the low byte of its operation, and four addresses.
var arpHead = []byte{0, 1, 8, 0, 6, 4, 0}

const arpSenderAt, arpTargetAt, arpBytes = 14, 24, 28

func (a arp) encode() []byte {
	operation := byte(1)
	if a.reply {
		operation = 2
	}
	return slices.Concat(arpHead, []byte{operation}, a.from[:], a.sender.AsSlice(), a.to[:], a.target.AsSlice())
}

func decodeARP(data []byte) (a arp, ok bool) {
	if len(data) < arpBytes || !slices.Equal(data[:7], arpHead) || data[7] != 1 && data[7] != 2 {
		return a, false
	}
	return arp{
		reply: data[7] == 2, from: [6]byte(data[8:]), to: [6]byte(data[18:]),
		sender: netip.AddrFrom4([4]byte(data[arpSenderAt:])), target: netip.AddrFrom4([4]byte(data[arpTargetAt:])),
	}, true
}

// tickleNumbers are half the sequence space apart. A machine that tracks connections, as for its containers, drops a
// packet if either of its two numbers is ahead of the true one, so exactly one pair of these gets through.
var tickleNumbers = [...]uint32{0, 1 << 31}

// tickle returns a TCP acknowledgement with numbers that fit no connection. The device corrects it with an
// acknowledgement of its own, which tells this host's kernel the one number with which it can reset the connection.
func tickle(from, to netip.AddrPort, sequence, acknowledged uint32) []byte {
	const headerWords, ack = 5, 0x10
	segment := make([]byte, 4*headerWords)
	binary.BigEndian.PutUint16(segment, from.Port())
	binary.BigEndian.PutUint16(segment[2:], to.Port())
	binary.BigEndian.PutUint32(segment[4:], sequence)
	binary.BigEndian.PutUint32(segment[8:], acknowledged)
	segment[12], segment[13], segment[14] = headerWords<<4, ack, 4
	var sum uint32
	for word := range slices.Chunk(slices.Concat(from.Addr().AsSlice(), to.Addr().AsSlice(), []byte{0, 6, 0, 4 * headerWords}, segment), 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
	}
	sum = sum>>16 + sum&0xffff
	binary.BigEndian.PutUint16(segment[16:], ^uint16(sum+sum>>16))
	return segment
}

func hardwareText(mac [6]byte) string { return net.HardwareAddr(mac[:]).String() }
