package lab

import (
	"net"
	"net/netip"
	"testing"
)

func TestAReservedAddressIsFreeOnlyForItsHost(t *testing.T) {
	addr, reservation, err := ReserveAddr()
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	if _, err := reserve(int(netip.MustParseAddrPort(addr).Port())); err == nil {
		t.Error("it was reserved again while its host was down")
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	listener.Close()
	datagrams, err := net.ListenPacket("udp", addr)
	if err != nil {
		t.Fatal(err)
	}
	datagrams.Close()
}

func TestRangesThatAreReservedTogetherDoNotOverlap(t *testing.T) {
	const count = 10
	taken := map[uint16]bool{}
	for range 80 {
		first, reservation, err := ReserveAddrs(count)
		if err != nil {
			t.Fatal(err)
		}
		defer reservation.Close()
		for port := range uint16(count) {
			if port += netip.MustParseAddrPort(first).Port(); taken[port] {
				t.Fatalf("port %d is given twice", port)
			}
			taken[port] = true
		}
	}
}
