package transport

import (
	"net"
	"testing"
)

// journal/bugs/chosen-port-lacks-udp.md
func TestAChosenPortIsFreeForDatagramsToo(t *testing.T) {
	draws := 0
	port, err := listen("127.0.0.1:0", func(network, addr string) (net.Listener, error) {
		listener, err := net.Listen(network, addr)
		if draws++; err == nil && draws <= 3 {
			// If this fails, another socket has the number, which serves as well.
			if other, err := net.ListenPacket("udp", listener.Addr().String()); err == nil {
				t.Cleanup(func() { other.Close() })
			}
		}
		return listener, err
	})
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	if port.datagrams == nil {
		t.Errorf("the port has no datagrams: %v", port.problem)
	}
}
