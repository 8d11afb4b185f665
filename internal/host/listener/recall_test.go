package listener

import (
	"bytes"
	"errors"
	"net"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// The reset runs beside the writer, so the test keeps what would be written to a socket that is still open.
func TestAnOverdueCommandIsNeverWritten(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	door, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(err)
	defer door.Close()
	for _, behind := range []int{1, sharedPayloadBytes} {
		dialled, err := net.DialTCP("tcp", nil, door.Addr().(*net.TCPAddr))
		must(err)
		socket, err := nonblock.Wrap(dialled)
		must(err)
		var written bytes.Buffer
		w := writer{conn: &conn{socket: &nonblock.Cork{Conn: socket}, out: &written}}
		err = w.obeyAll([]brokerlink.Order{
			{Kind: brokerlink.Deliver, Due: 1, Message: brokerlink.Message{Topic: "lock", Payload: []byte("unlock")}.Encode()},
			{Kind: brokerlink.Deliver, Message: brokerlink.Message{Topic: "picture", Payload: make([]byte, behind)}.Encode()},
		})
		if !errors.Is(err, errOverdue) || written.Len() > 0 {
			t.Errorf("in front of %d bytes, it wrote %q: %v", behind, written.String(), err)
		}
		if !w.hasStalled() {
			t.Errorf("in front of %d bytes, its loss at QoS 0 is not reported", behind)
		}
	}
}
