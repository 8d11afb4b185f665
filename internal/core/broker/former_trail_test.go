package broker

import (
	"bytes"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// See journal/bugs/going-back-renews-repeat.md.

// savedTrail reads the trail of the only session as the release of version 6 does, oldest first.
func (r *rig) savedTrail() (all []carried) {
	for owner, data := range r.saved[progressTable] {
		var p progress
		if err := p.decode(data); err != nil {
			r.t.Fatal(err)
		}
		for page := p.trail.pages - min(p.trail.pages, trailPages); page < p.trail.pages; page++ {
			var t trail
			reader := wire.NewReader(append([]byte{0}, r.saved[trailTable][owner+numberKey(page%trailPages)]...))
			t.read(&reader)
			all = append(all, t.tail...)
		}
		all = append(all, p.trail.tail...)
	}
	return all
}

func TestAtVersion6TheTrailHasAllThatAClientMayRepeat(t *testing.T) {
	r := newRig(t)
	r.facts.View.Version = 6
	phone := r.client(lasting("phone"))
	var want []carried
	for packet := uint16(1); packet <= brokerlink.MaxUnreleased+trailPage+3; packet++ {
		m := message{Topic: "door", QoS: 1, Payload: []byte{byte(packet)}}
		phone.send(brokerlink.Publish, packet, m.Encode())
		want = append(want, carried{receipt{packet, digestOf(&m)}, r.facts.View.Plan.Epoch, r.facts.Time / int64(time.Second)})
		if r.settle(); packet%100 == 0 {
			r.wait(time.Second)
			r.elect()
			r.settle()
		}
	}
	got := r.savedTrail()
	if want = want[trailPage:]; len(got) != len(want) {
		t.Fatalf("the trail has %d messages, and not %d", len(got), len(want))
	}
	for i, c := range got {
		if early := want[i].seconds - c.seconds; c.receipt != want[i].receipt || early < 0 || early > 1 {
			t.Fatalf("the trail has %+v in place of %+v", c, want[i])
		}
	}
}

// Without the mark, the release drops the trail at the end of a connection on which it has seen no message.
func TestAtVersion6ASessionWithATrailIsMarkedAsRepeating(t *testing.T) {
	r := newRig(t)
	r.facts.View.Version = 6
	phone := r.client(lasting("phone"))
	mark := []byte(`,"repeated":true`)
	for key, terms := range r.saved[sessionTable] { // as if the release had stored them
		r.saved[sessionTable][key] = bytes.Replace(terms, mark, nil, 1)
	}
	r.elect()
	phone.command(1, "unlock")
	r.settle()
	if terms := r.saved[sessionTable][numberKey(1)]; !bytes.Contains(terms, mark) {
		t.Errorf("its terms are %s", terms)
	}
}

func TestATrailGoesWithItsSessionOrWithVersion6(t *testing.T) {
	for name, end := range map[string]func(*rig, *conn){
		"session": func(r *rig, _ *conn) { r.client(hello{Client: "phone", Clean: true}) },
		"version": func(r *rig, phone *conn) { r.facts.View.Version = backstopSince; phone.close() },
	} {
		r := newRig(t)
		r.facts.View.Version = 6
		phone := r.client(lasting("phone"))
		for range trailPage + 1 {
			phone.command(1, "ring")
		}
		r.settle()
		before := len(r.savedTrail())
		end(r, phone)
		r.settle()
		if after := len(r.savedTrail()) + len(r.saved[trailTable]); before != trailPage+1 || after > 0 {
			t.Errorf("the trail had %d messages, and %d parts outlast the %s", before, after, name)
		}
	}
}
