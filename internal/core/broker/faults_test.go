package broker

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/lab/mqttmodel"
)

// device is a model client on a rig's connection.
type device struct {
	*mqttmodel.Device
	conn *conn
}

func (d *device) reconnect(h *host, receiveMaximum uint16) {
	d.conn = h.open()
	d.Connect(d.conn.send, receiveMaximum)
}

// read handles one packet, and reports whether there was one.
func (d *device) read() bool {
	if d.conn.closed || len(d.conn.orders) == 0 {
		return false
	}
	o := d.conn.orders[0]
	if d.conn.orders = d.conn.orders[1:]; o.Kind == brokerlink.Disconnect {
		d.conn.close()
	} else if err := d.Take(o); err != nil {
		d.conn.host.rig.t.Fatal(err)
	}
	return true
}

func TestNothingAcknowledgedIsLostReorderedOrDoubledUnderFaults(t *testing.T) {
	seeds := map[bool]uint64{true: 20, false: 200}[testing.Short()]
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
			var models []*mqttmodel.Device
			var devices []*device
			for i := range 4 {
				d := &device{Device: mqttmodel.New(fmt.Sprint("device", i), byte(1+i%2))}
				d.reconnect(r.hosts[i%3], 0)
				models, devices = append(models, d.Device), append(devices, d)
			}
			heal(r, devices)
			for range 4000 {
				stir(r, devices[random.IntN(len(devices))], r.hosts[random.IntN(3)], random)
			}
			heal(r, devices)
			if err := mqttmodel.Unfinished(models); err != nil {
				t.Fatal(err)
			}
			for _, d := range devices {
				r.hosts[0].connect(brokerlink.Hello{Client: d.Name, Clean: true}).close()
			}
			if r.checkEmpty(); len(r.reports) > 0 {
				t.Fatal(r.reports)
			}
		})
	}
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
		d.reconnect(h, uint16(random.IntN(4)))
	case n < 25:
		d.conn.close()
	case n < 35:
		r.tick(ListenerGrace)
	case n < 120 && d.conn.closed:
		d.reconnect(h, 0)
	case n < 120:
		d.Publish()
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
	for busy := true; busy; {
		r.settle()
		busy = false
		for _, d := range devices {
			for d.read() {
				busy = true
			}
			if d.conn.closed {
				d.reconnect(r.hosts[0], 0)
				busy = true
			}
		}
	}
}
