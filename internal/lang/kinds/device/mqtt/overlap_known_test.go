package mqtt_test

import (
	"bytes"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// passEach shows each packet to see, before it passes that on.
func passEach(to io.Writer, from io.Reader, see func(*packets.ControlPacket)) {
	for {
		var raw bytes.Buffer
		packet, err := packets.ReadPacket(io.TeeReader(from, &raw))
		if err != nil {
			return
		}
		see(packet)
		_, _ = raw.WriteTo(to) // The next read meets any error.
	}
}

// See journal/bugs/overlapping-edit-misses-messages.md.
func TestAnEditBetweenOverlappingTopicsMissesNothingAtMosquitto(t *testing.T) {
	if t.Parallel(); known.Bug(t, "a message that both topics match is lost") {
		return
	}
	broker := testbroker.Start(t)
	// The broker routes a message between the end of the old filter and the start of the new.
	var editing atomic.Bool
	ended := make(chan struct{}, 1)
	answers := relay(t, broker, func(to io.Writer, from io.Reader) {
		passEach(to, from, func(p *packets.ControlPacket) {
			if p.Type == packets.UNSUBACK && editing.Swap(false) {
				ended <- struct{}{}
			}
		})
	})
	door, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer door.Close()
	go func() {
		for near, err := door.Accept(); err == nil; near, err = door.Accept() {
			far, err := net.Dial("tcp", strings.TrimPrefix(answers, "mqtt://"))
			if err != nil {
				return
			}
			go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
			go func() {
				defer far.Close()
				ending := false
				passEach(far, near, func(p *packets.ControlPacket) {
					if ending {
						<-ended
						broker.Publish("b/c", "1", false)
					}
					u, is := p.Content.(*packets.Unsubscribe)
					if ending = is && slices.Equal(u.Topics, []string{"b/c"}); ending {
						editing.Store(true)
					}
				})
			}()
		}
	}()
	url := "mqtt://" + door.Addr().String()
	s := listen(t, broker, url, `"b/c"`)
	s.Stop()
	s = s.Edited(intInput, url, `"a", "b/+"`).Start()
	saveUntilMarked(s, `"Filters":["a","b/+"]`)
	broker.Publish("b/d", "2", true)
	if s.SaveUntil("2"); !slices.Contains(s.Emitted, "1") {
		t.Errorf("a message that both topics match is lost: %q", s.Emitted)
	}
}
