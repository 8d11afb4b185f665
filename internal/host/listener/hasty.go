package listener

import (
	"bufio"
	"bytes"
	"io"
	"time"

	"github.com/mochi-mqtt/server/v2/packets"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// hastyPatience is how long after its last byte a lasting client that has hung up is served by a broker of version 4, which cannot be told its age.
const hastyPatience = 250 * time.Millisecond

// abandoned reports whether a client has given up on its CONNECT, which must then not take over from a later one.
// A client may also send its messages and hang up without waiting for an answer. That one is served, unless the broker knows of a later one.
func (c *conn) abandoned(hello *brokerlink.Hello) bool {
	gone, silence := nonblock.HungUp(c.socket)
	transient := hello.Clean && hello.Expiry == 0
	switch {
	case !gone:
		return false
	case c.isAtVersion5():
		hello.Silence = silence
	case !transient && silence > hastyPatience:
		return true
	}
	said, _ := io.ReadAll(c.in) // The kernel has it all by now, and so bounds it.
	kept, publishes := lastWords(said, c.version, transient)
	c.in = bufio.NewReader(bytes.NewReader(kept))
	return !publishes
}

// lastWords returns the packets that still count of a client that has hung up, and whether a message is among them.
// A lasting session keeps a message of QoS 2 until it is answered, and may have sent it elsewhere since.
func lastWords(said []byte, version byte, transient bool) (kept []byte, publishes bool) {
	unread := bytes.NewReader(said)
	in := bufio.NewReader(unread)
	for pk := new(packets.Packet); readPacket(in, version, maxPacketBytes, pk) == nil; {
		size := len(said) - unread.Len() - in.Buffered()
		if isMessage := pk.FixedHeader.Type == packets.Publish; !isMessage || transient || pk.FixedHeader.Qos < 2 {
			kept, publishes = append(kept, said[:size]...), publishes || isMessage
		}
		said = said[size:]
	}
	return append(kept, said...), publishes // A faulty packet is reported when its turn comes.
}
