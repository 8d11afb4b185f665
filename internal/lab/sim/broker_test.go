package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/mqttmodel"
)

var brokerSeeds = flag.Uint64("broker-seeds", 6, "how many seeds of each story to play with MQTT traffic")

// listener stands for a process's MQTT listener.
type listener struct {
	process   *process
	link      *brokerlink.Link
	forgotten bool
	// conns has the device of each connection, by number.
	conns []*mqttDevice
}

func (l *listener) Saved(brokerlink.Event) {}
func (l *listener) Linked(bool)            {}
func (l *listener) Forgotten()             { l.forgotten = true }

func (l *listener) Obey(order brokerlink.Order) {
	d := l.conns[order.Conn]
	if d.listener != l || d.conn != order.Conn {
		return
	}
	if d.heardAt = d.now; order.Kind == brokerlink.Disconnect {
		d.listener = nil
	} else if err := d.Take(order); err != nil {
		d.fail("mqtt: %v", err)
	}
}

// mqttHome is the devices that use a world's broker.
type mqttHome struct {
	*world
	listeners  map[*process]*listener
	publishing bool
}

// mqttDevice moves to another host when its own has ended, or has said nothing for a while.
type mqttDevice struct {
	*mqttHome
	*mqttmodel.Device
	listener *listener
	conn     uint64
	heardAt  time.Duration
}

func (d *mqttDevice) live() {
	if l := d.listener; l == nil || l.forgotten || l.process.dead || d.now-d.heardAt > 3*d.patience() {
		d.reconnect()
	} else if d.publishing {
		d.Publish()
	}
	d.after(d.between(ms, 150*ms), d.live)
}

func (d *mqttDevice) reconnect() {
	p := d.anyHost()
	if p == nil {
		return
	}
	l := d.listeners[p]
	if l == nil || l.forgotten {
		l = &listener{process: p}
		d.listeners[p] = l
		p.do(func() { l.link = p.member.LinkToBroker(l) })
	}
	conn := uint64(len(l.conns))
	d.listener, d.conn, d.heardAt, l.conns = l, conn, d.now, append(l.conns, d)
	d.Connect(func(kind brokerlink.EventKind, packet uint16, body []byte) {
		p.do(func() { l.link.Send(brokerlink.Event{Kind: kind, Conn: conn, Packet: packet, Body: body}.Append(nil)) })
	}, uint16(d.random.IntN(2)*8))
}

// withMQTT plays a story while devices publish at QoS 1 and 2, and then requires that every message arrives.
func (w *world) withMQTT(play func(*world)) {
	home := &mqttHome{world: w, listeners: map[*process]*listener{}}
	devices := []*mqttmodel.Device{mqttmodel.New("meter", 1), mqttmodel.New("lock", 2), mqttmodel.New("valve", 2)}
	settings := w.newest.Settings
	settings.MQTTAnonymous = true
	w.command(record.Command{Settings: &settings}, func(record.Result) {
		for _, d := range devices {
			(&mqttDevice{mqttHome: home, Device: d}).live()
		}
	})
	w.watchFor(time.Minute, func() bool {
		home.publishing = !slices.ContainsFunc(devices, func(d *mqttmodel.Device) bool { return !d.Subscribed() })
		return !slices.ContainsFunc(devices, func(d *mqttmodel.Device) bool { return d.Published() == 0 })
	})
	if !home.publishing {
		w.fail("mqtt: the devices could not subscribe")
	}
	play(w)
	home.publishing = false
	w.watchFor(2*time.Minute, func() bool { return mqttmodel.Unfinished(devices) == nil })
	if err := mqttmodel.Unfinished(devices); err != nil {
		w.fail("mqtt: %v", err)
	}
}

func TestMQTTTrafficKeepsItsPromises(t *testing.T) {
	for _, name := range []string{"chaos", "churn", "power-cuts", "long-pause", "failed-reads"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *brokerSeeds {
				result := runStory(Config{Seed: seed, Story: name}, func(w *world) story {
					s := w.chooseStory()
					return story{s.name, s.hosts, s.storers, func(w *world) { w.withMQTT(s.play) }}
				})
				if result.Failure != "" {
					t.Errorf("seed %d: %s", seed, result.Failure)
				}
				if testing.Short() {
					return
				}
			}
		})
	}
}
