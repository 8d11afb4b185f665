package onhosts

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

// serveYoung is a broker that has run for 59 s and has no subscribers.
func serveYoung(conn net.Conn, published func(payload string)) {
	defer conn.Close()
	for {
		read, err := packets.ReadPacket(conn)
		if err != nil {
			return
		}
		none := &packets.Properties{}
		switch p := read.Content.(type) { // A failed write shows at the next read.
		case *packets.Connect:
			_, _ = (&packets.Connack{Properties: none}).WriteTo(conn)
		case *packets.Pingreq:
			_, _ = (&packets.Pingresp{}).WriteTo(conn)
		case *packets.Subscribe:
			_, _ = (&packets.Suback{PacketID: p.PacketID, Reasons: []byte{0}, Properties: none}).WriteTo(conn)
			_, _ = (&packets.Publish{Topic: "$SYS/broker/uptime", Payload: []byte("59 seconds"), Retain: true, Properties: none}).WriteTo(conn)
		case *packets.Unsubscribe:
			_, _ = (&packets.Unsuback{PacketID: p.PacketID, Reasons: []byte{0}, Properties: none}).WriteTo(conn)
		case *packets.Publish:
			published(string(p.Payload))
			_, _ = (&packets.Puback{PacketID: p.PacketID, ReasonCode: packets.PubackNoMatchingSubscribers, Properties: none}).WriteTo(conn)
		}
	}
}

// See journal/bugs/mqtt-out-misses-restart.md.
func TestTheWaitForSubscribersCountsFromTheBrokersStart(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	waiting, arrived := context.WithCancel(t.Context())
	defer arrived()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serveYoung(conn, func(payload string) {
				if payload == "2" {
					arrived()
				}
			})
		}
	}()
	h := up(t, 1, lampOutput, "mqtt://"+listener.Addr().String(), "")
	h.hostOf("lamp")
	h.send(1, 2)
	select {
	case <-waiting.Done():
	case <-time.After(30 * time.Second):
		t.Error("the second value still waits behind the unheard first")
	}
}
