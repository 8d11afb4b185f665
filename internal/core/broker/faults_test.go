package broker

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/mqttmodel"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func (r *rig) Barred(string) func() bool { return nil }

func (r *rig) Report(rule history.Rule, format string, args ...any) {
	r.t.Fatal(rule, ": ", fmt.Sprintf(format, args...))
}

// device is a model client on a rig's connection.
type device struct {
	mqttmodel.Client
	conn  *conn
	ready bool
	// left has its earlier connections, which their hosts may not know to be over.
	left []*conn
}

func (d *device) reconnect(h *host) {
	if d.conn != nil {
		d.left = append(d.left, d.conn)
	}
	d.conn, d.ready = h.open(), false
	d.Connect(mqttmodel.Line{Send: d.conn.send})
}

func (d *device) act() {
	if d.ready && !d.conn.closed && !d.Act() {
		d.conn.close()
	}
}

// read handles one packet, and reports whether there was one.
func (d *device) read() bool {
	if d.conn.closed || len(d.conn.orders) == 0 {
		return false
	}
	o := d.conn.orders[0]
	if d.conn.orders = d.conn.orders[1:]; o.Kind == brokerlink.Overtaken {
		d.conn.closed = true
	} else {
		d.ready = true
		d.Take(o)
	}
	return true
}

func TestNothingAcknowledgedIsLostReorderedOrDoubledUnderFaults(t *testing.T) {
	testkit.Long(t)
	seeds := map[bool]uint64{true: 20, false: 200}[testkit.Short()]
	for seed := range 2 * seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
			roving := seed >= seeds+seeds/2
			if seed >= seeds && !roving { // These have little credit for waves.
				r.hosts[0].room, r.hosts[1].room = 1, 100
			}
			home := mqttmodel.NewHome(r, false, 1, 2, 1, 2)
			if roving {
				home.AddRovers()
			}
			var devices []*device
			for i, client := range home.Clients {
				devices = append(devices, &device{Client: client})
				devices[i].reconnect(r.hosts[i%3])
			}
			heal(r, devices)
			for range 6000 {
				stir(r, devices[random.IntN(len(devices))], r.hosts[random.IntN(3)], random)
			}
			home.Quiet = true
			for range 30 {
				r.tick(time.Second)
				heal(r, devices)
			}
			for tries := 0; ; tries++ {
				if _, err := home.Unfinished(); err == nil {
					break
				} else if heal(r, devices); tries == 3 {
					t.Fatal(err)
				}
			}
			eraseAll(r)
			if seed >= seeds { // A CONNECT can wait there for longer than QoS 0 is kept.
				r.reports = slices.DeleteFunc(r.reports, func(report string) bool { return strings.Contains(report, "stayed away for over a minute") })
			}
			if i := slices.IndexFunc(r.reports, func(report string) bool { return !mqttmodel.Excuses(report) }); i >= 0 {
				t.Fatal(r.reports[i])
			}
		})
	}
}

func eraseAll(r *rig) {
	for _, name := range slices.Collect(maps.Keys(r.broker.sessions)) {
		r.broker.Forget(name.user, name.client)
	}
	r.settle()
	eraser := r.client(hello{Client: "eraser"})
	for topic := range r.saved[retainedTable] {
		eraser.publish(message{Topic: topic, Retain: true}, "")
	}
	eraser.leave()
	r.checkEmpty()
}

// stir makes one random move.
func stir(r *rig, d *device, h *host, random *rand.Rand) {
	switch n := random.IntN(1000); {
	case n < 5:
		r.elect()
	case n < 12:
		h.cut()
	case n < 15:
		h.restart()
	case n < 22: // The old connection is left open, as after a cut.
		d.reconnect(h)
	case n < 25:
		d.conn.close()
	case n < 30:
		r.tick(ListenerGrace)
	case n < 120 && d.conn.closed:
		d.reconnect(h)
	case n < 120:
		d.act()
	case n < 250:
		r.tick(time.Millisecond)
		r.step()
	case n < 330:
		r.commit()
	case n < 480:
		h.sendUp()
	case n < 650:
		h.takeDown()
	default:
		for range 3 {
			d.read()
		}
	}
}

// heal runs without faults until every device is connected and has nothing left to read.
func heal(r *rig, devices []*device) {
	for _, d := range devices {
		for _, c := range d.left {
			c.close()
		}
		d.act()
	}
	for busy := true; busy; {
		r.settle()
		busy = false
		for _, d := range devices {
			for d.read() {
				busy = true
			}
			if d.conn.closed {
				d.reconnect(r.hosts[0])
				busy = true
			}
		}
	}
}
