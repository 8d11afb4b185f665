package mqtt_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

// slowBroker is a site whose broker tells its uptime every ten minutes, and drops each connection after seven.
type slowBroker struct {
	*rig.Rig
	started time.Time
	// stall is how long that uptime, and all behind it, is on its way.
	stall time.Duration
}

func (b slowBroker) Dial(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	go b.serve(far)
	return near, nil
}

func (b slowBroker) serve(conn net.Conn) {
	turn := make(chan struct{}, 1)
	send := func(p packets.Packet) {
		turn <- struct{}{}
		defer func() { <-turn }()
		if m, ok := p.(*packets.Publish); ok && !m.Retain {
			time.Sleep(b.stall)
		}
		_, _ = p.WriteTo(conn) // the next read fails too
	}
	publish := func(topic, payload string, retain bool) {
		send(&packets.Publish{Topic: topic, Payload: []byte(payload), Retain: retain, Properties: &packets.Properties{}})
	}
	for {
		read, err := packets.ReadPacket(conn)
		if err != nil {
			return
		}
		switch p := read.Content.(type) {
		case *packets.Connect:
			send(&packets.Connack{Properties: &packets.Properties{}})
		case *packets.Pingreq:
			send(&packets.Pingresp{})
		case *packets.Unsubscribe:
			send(&packets.Unsuback{PacketID: p.PacketID, Reasons: []byte{0}, Properties: &packets.Properties{}})
		case *packets.Subscribe:
			send(&packets.Suback{PacketID: p.PacketID, Reasons: []byte{p.Subscriptions[0].QoS}, Properties: &packets.Properties{}})
			switch topic := p.Subscriptions[0].Topic; topic {
			case "$SYS/broker/version":
				publish(topic, "mosquitto version 2", true)
			case "$SYS/broker/uptime":
				publish(topic, "0 seconds", true)
				defer time.AfterFunc(7*time.Minute, func() { _ = conn.Close() }).Stop()
				due := 10*time.Minute - time.Since(b.started)
				defer time.AfterFunc(due, func() {
					publish(topic, fmt.Sprintf("%.0f seconds", time.Since(b.started).Seconds()), false)
				}).Stop()
			}
		}
	}
}

func TestALiveUptimeIsAwaitedHoweverLongItTakes(t *testing.T) {
	t.Parallel()
	r := rig.New(t, intInput, "mqtt://hub.example", `"a"`)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 11*time.Minute)
		defer cancel()
		readings := make(chan component.Value, 100)
		err := r.Source.Run(ctx, slowBroker{Rig: r, started: time.Now()}, func(v component.Value, settled func(bool)) {
			if readings <- v; settled != nil {
				settled(true)
			}
		})
		for len(readings) > 0 {
			if strings.Contains(string(r.Inbox.AppendJSON(nil, <-readings)), "600 seconds") {
				return
			}
		}
		t.Fatalf("no live uptime came; the run ended with %v", err)
	})
}

// uptime gives an input the broker's uptime at some second, and for a live one how many it may have waited.
func uptime(r *rig.Rig, at, seconds int, retained bool, age int) {
	r.Elapsed = time.Duration(at) * time.Second
	r.Hear(`{"payload":"%d seconds","retained":%v,"request":%q}`, seconds, retained, base64.StdEncoding.EncodeToString([]byte("uptime message")))
	if !retained {
		r.Hear(`{"payload":"%d","request":%q}`, 1000*age, base64.StdEncoding.EncodeToString([]byte("uptime age")))
	}
}

func TestARestartThatKeepsTheSessionIsReported(t *testing.T) {
	r := rig.New(t, intInput, "mqtt://hub.example", `"a"`)
	uptime(r, 100, 40, true, 0)
	uptime(r, 101, 50, false, 0)
	r.Stepped = 2 * time.Hour
	uptime(r, 200, 140, true, 0)
	uptime(r, 201, 150, false, 0)
	rig.Equal(t, r.Emitted)
	r.Stepped = -2 * time.Hour
	uptime(r, 900, 300, false, 0)
	rig.Mentions(t, errors.New(strings.Join(r.Emitted, "")), "has restarted")
}

func TestAnUptimeThatWaitedHidesNoRestart(t *testing.T) {
	r := rig.New(t, intInput, "mqtt://hub.example", `"a"`)
	uptime(r, 100, 10, false, 0)
	uptime(r, 200, 10, false, 100) // it started again at 105
	rig.Equal(t, r.Emitted)
	uptime(r, 205, 100, false, 0)
	rig.Mentions(t, errors.New(strings.Join(r.Emitted, "")), "has restarted")
}

func TestAnUptimeThatWaitedIsNoRestart(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]struct{ onItsWay, unsaved time.Duration }{
		"on its way": {onItsWay: 8 * time.Second}, "to be saved": {unsaved: 11 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			r := rig.New(t, intInput, "mqtt://hub.example", `"a"`)
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 11*time.Minute)
				defer cancel()
				var mu sync.Mutex
				broker, came := slowBroker{Rig: r, started: time.Now(), stall: wait.onItsWay}, false
				_ = r.Source.Run(ctx, broker, func(v component.Value, settled func(bool)) {
					live := strings.Contains(string(r.Inbox.AppendJSON(nil, v)), "600 seconds")
					if live {
						time.Sleep(wait.unsaved)
					}
					mu.Lock()
					defer mu.Unlock()
					r.Elapsed, came = time.Hour+time.Since(broker.started), came || live
					if must(t, r.Processor.Process(r, component.Inbox, v)); settled != nil {
						settled(true)
					}
				})
				mu.Lock()
				defer mu.Unlock()
				if rig.Equal(t, r.Emitted); !came {
					t.Fatal("no live uptime came")
				}
			})
		})
	}
}

// See journal/bugs/mqtt-quick-second-crash.md.
func TestARestartJustAfterTheLastStartIsReported(t *testing.T) {
	r := rig.New(t, intInput, "mqtt://hub.example", `"a"`)
	uptime(r, 108, 0, true, 0) // It started at 100, and has yet to publish a second uptime.
	uptime(r, 111, 0, true, 0) // It started again at 110.
	uptime(r, 120, 10, false, 0)
	if !strings.Contains(strings.Join(r.Emitted, ""), "has restarted") {
		t.Errorf("the restart went unreported: %q", r.Emitted)
	}
}
