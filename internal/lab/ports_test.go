package lab

import (
	"net"
	"testing"
)

func TestAReservedAddressIsFreeOnlyForItsHost(t *testing.T) {
	addr, reservation, err := ReserveAddr()
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	if _, err := reserve(addr); err == nil {
		t.Error("it was reserved again while its host was down")
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	listener.Close()
}
