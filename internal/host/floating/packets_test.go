package floating

import (
	"bytes"
	"net/netip"
	"testing"
)

func FuzzARPKeepsItsMeaning(f *testing.F) {
	ip := netip.MustParseAddr("192.0.2.50")
	f.Add(arp{reply: true, from: [6]byte{2, 0, 0, 0, 0, 1}, sender: ip, target: ip}.encode())
	f.Add(arp{sender: netip.IPv4Unspecified(), target: ip}.encode()[:27])
	f.Fuzz(func(t *testing.T, data []byte) {
		if packet, ok := decodeARP(data); ok && !bytes.HasPrefix(data, packet.encode()) {
			t.Errorf("%x was read as %+v", data, packet)
		}
	})
}
