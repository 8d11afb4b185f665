package broker

import (
	"testing"
	"time"
)

// journal/bugs/broker-outage-spares-session.md
func TestAPowerCutCountsTowardsASessionsExpiry(t *testing.T) {
	r, lock := newRig(t), hello{Client: "lock", Expiry: 10}
	r.hosts[1].client(lock, filter{Text: "door", QoS: 1})
	r.hosts[1].vanish()
	r.client(hello{Client: "phone"}).publish(message{Topic: "door", QoS: 1}, "unlock")
	r.settle()
	r.tick(80 * time.Second)
	r.elect()
	r.client(lock, filter{Text: "door", QoS: 1}).expect()
}

// journal/bugs/broker-outage-keeps-old-command.md
func TestAnOldCommandIsDroppedThoughItsHostHasYetToReadTheGoodbye(t *testing.T) {
	r := newRig(t)
	lock, phone := r.client(hello{Client: "lock"}, filter{Text: "door"}), r.client(hello{Client: "phone"})
	phone.publish(message{Topic: "door"}, "unlock")
	phone.hungUp = true
	r.hosts[0].link.Poll(r.facts.Now)
	r.tick(80 * time.Second)
	r.elect()
	r.settle()
	phone.leave()
	lock.expect()
}

func TestAMessagesWaitAtItsHostCountsTowardsItsOwnExpiry(t *testing.T) {
	r := newRig(t)
	lock, phone := r.client(hello{Client: "lock"}, filter{Text: "door"}), r.client(hello{Client: "phone"})
	phone.publish(message{Topic: "door", Lifetime: 5}, "unlock")
	phone.publish(message{Topic: "door", Lifetime: 60}, "ring")
	r.hosts[0].link.Poll(r.facts.Now)
	r.tick(10 * time.Second)
	phone.publish(message{Topic: "door", Lifetime: 5}, "lock")
	r.elect()
	r.hosts[0].sendUp() // A wave that is lost must not leave its ages behind.
	r.elect()
	lock.expect("door=ring q0 for 50s", "door=lock q0 for 5s")
}

func TestASessionOutlastsAShortOutageAfterALongSilence(t *testing.T) {
	for _, holdsAJob := range []bool{false, true} {
		r, worker := newRig(t), hello{Client: "worker", Expiry: 10}
		r.hosts[1].client(worker, filter{Text: "job", QoS: 1})
		source, want := r.client(hello{Client: "source"}), []string{"job=second q1"}
		if holdsAJob {
			source.publish(message{Topic: "job", QoS: 1}, "first")
			want = []string{"job=first q1", "job=second q1"}
		}
		for range 100 {
			r.wait(time.Second)
		}
		r.hosts[1].vanish()
		r.tick(8 * time.Second)
		r.elect()
		source.publish(message{Topic: "job", QoS: 1}, "second")
		r.settle()
		r.client(worker).expect(want...)
	}
}

func TestAnOutageThatAConnectionOutlastsIsNoPartOfItsExpiry(t *testing.T) {
	r, lock := newRig(t), hello{Client: "lock", Expiry: 10}
	first := r.hosts[1].client(lock, filter{Text: "door", QoS: 1})
	r.client(hello{Client: "phone"}).publish(message{Topic: "door", QoS: 1}, "unlock")
	r.settle()
	r.tick(80 * time.Second)
	r.elect()
	r.hosts[1].away = true
	r.wait(time.Second)
	r.hosts[1].away = false
	first.close()
	r.wait(time.Second)
	r.client(lock).expect("door=unlock q1")
}
