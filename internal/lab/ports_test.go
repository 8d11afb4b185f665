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
