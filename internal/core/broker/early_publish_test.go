package broker

import (
	"fmt"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

// See journal/bugs/broker-hasty-publish.md.

// findHasty has a host come upon a connection whose client published and hung up so long ago.
func (h *host) findHasty(hello hello, ago time.Duration, payload string) {
	hello.Age = ago
	c := h.connect(hello)
	c.publish(message{Topic: "door"}, payload)
	c.leave()
	h.rig.settle()
}

func TestAConnectionThatHasHungUpDoesNotFollowItsClientsLaterOne(t *testing.T) {
	for _, door := range []hello{lasting("door"), {Client: "door", Clean: true}} {
		r := newRig(t)
		watcher, later := r.client(hello{Client: "watcher"}, filter{Text: "door"}), r.client(door)
		later.publish(message{Topic: "door"}, "shut")
		r.wait(time.Second)
		r.elect()
		r.hosts[1].findHasty(door, 2*time.Second, "open")
		later.publish(message{Topic: "door"}, "locked")
		later.leave()
		r.settle()
		r.hosts[1].findHasty(door, 2*time.Second, "open")
		watcher.expect("door=shut q0", "door=locked q0")
		r.expectReports(`client "door": `+supersededReport, `client "door": `+supersededReport)
	}
}

func TestConnectionsThatHaveHungUpCountIfTheyComeInOrder(t *testing.T) {
	r := newRig(t)
	watcher, earlier := r.client(hello{Client: "watcher"}, filter{Text: "door"}), r.client(lasting("door"))
	r.wait(time.Minute)
	earlier.close()
	r.hosts[1].findHasty(lasting("door"), 3*time.Second, "open")
	r.hosts[2].findHasty(lasting("door"), 2*time.Second, "shut")
	watcher.expect("door=open q0", "door=shut q0")
}

func TestANewLeaderKnowsOfALaterConnectionWhoseSessionHasEnded(t *testing.T) {
	r, door := newRig(t), hello{Client: "door", Clean: true}
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "door"})
	r.hosts[0].findHasty(door, 0, "shut")
	r.elect()
	r.hosts[1].findHasty(door, time.Second, "open")
	watcher.expect("door=shut q0")
}

func TestAConnectionThatIsOlderThanTheBrokersMemoryIsReported(t *testing.T) {
	r, door := newRig(t), hello{Client: "door", Clean: true}
	r.hosts[0].findHasty(door, 0, "shut")
	r.wait(2 * time.Minute)
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "door"})
	if len(r.saved[departureTable]) > 0 {
		t.Error("the ended session is still stored")
	}
	r.hosts[1].findHasty(door, 3*time.Minute, "open")
	watcher.expect()
	r.expectReports(`client "door": ` + staleReport)
}

func TestANewConnectionCountsThoughAnOutageHasDatedTheLastOneLater(t *testing.T) {
	r := newRig(t)
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "door"})
	r.hosts[0].findHasty(lasting("door"), 0, "shut")
	r.facts.Time -= int64(time.Second / 2)
	r.elect()
	r.hosts[1].findHasty(lasting("door"), time.Millisecond, "open")
	watcher.expect("door=shut q0", "door=open q0")
}

func TestAConnectThatHasWaitedOutAnElectionIsDatedAgain(t *testing.T) {
	r, door := newRig(t), lasting("door")
	r.client(hello{Client: "other"})
	door.Asked, door.Age = r.facts.Index, time.Millisecond
	r.tick(3 * time.Second)
	r.facts.Index++ // Each term begins with an entry.
	r.elect()
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "door"})
	r.hosts[1].connect(door) // Its client has given it up.
	r.settle()
	r.hosts[2].findHasty(lasting("door"), time.Second, "open")
	watcher.expect("door=open q0")
}

func TestAConnectionThatWaitedForAColdStartWithoutACalendarCounts(t *testing.T) {
	r, door := newRig(t), hello{Client: "door", Clean: true}
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "door"})
	r.hosts[1].findHasty(door, 0, "open")
	r.hosts[1].restart()
	r.facts.View.Plan.Epoch, r.facts.View.Clock.Since, r.facts.View.Clock.Unset = 1, 1, true
	r.elect()
	r.hosts[1].findHasty(door, 10*time.Second, "shut")
	watcher.expect("door=open q0", "door=shut q0")
}

func TestAConnectionFromBeforeAnUndatedOutageDoesNotFollowALaterOne(t *testing.T) {
	r, door := newRig(t), hello{Client: "door", Clean: true}
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "door"})
	r.facts.View.Plan.Epoch = 1
	r.hosts[1].findHasty(door, 0, "shut")
	r.startCold()
	r.hosts[2].findHasty(door, 10*time.Second, "open") // This host was cut off, and has stayed up.
	watcher.expect("door=shut q0")
	r.expectReports(`client "door": ` + doubtReport)
}

// startCold elects a leader after an outage that no calendar has timed.
func (r *rig) startCold() {
	v := r.facts.View
	v.Plan.Epoch++
	v.Clock.Since, v.Clock.Unset = v.Plan.Epoch, true
	r.elect()
}

func patiently(hello hello, age time.Duration) hello {
	hello.Patient, hello.Age = true, age
	return hello
}

// journal/bugs/broker-refuses-after-power-cut.md
func TestAClientThatWaitsThroughAnOutageIsServed(t *testing.T) {
	r, door := newRig(t), lasting("door")
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "door"})
	r.facts.View.Plan.Epoch = 1
	r.hosts[1].findHasty(door, 0, "shut")
	r.startCold()
	r.hosts[2].connect(patiently(door, 10*time.Second)).expect()
	r.expectReports()

	// That has not made anything else look newer than the connection from before the outage.
	r.hosts[2].findHasty(door, 9*time.Second, "open")
	r.hosts[1].findHasty(door, 11*time.Second, "open")
	watcher.expect("door=shut q0")
	r.expectReports(`client "door": `+doubtReport, `client "door": `+supersededReport)

	// Those that have waited keep their order among themselves.
	r.hosts[1].connect(patiently(door, 12*time.Second)).expect("refused 89")
	r.hosts[1].connect(patiently(door, 5*time.Second)).expect()
}

// journal/bugs/broker-outage-keeps-old-command.md
func TestALongOutageDropsOnlyTheOldMessagesOfClientsThatHaveGone(t *testing.T) {
	r := newRig(t)
	lock, phone, keypad := r.client(hello{Client: "lock"}, filter{Text: "door"}), r.client(hello{Client: "phone"}), r.client(hello{Client: "keypad"})
	phone.publish(message{Topic: "door", QoS: 1}, "unlock")
	keypad.publish(message{Topic: "door", QoS: 1}, "patient")
	r.hosts[0].link.Poll(r.facts.Now)
	r.tick(80 * time.Second)
	phone.publish(message{Topic: "door"}, "recent")
	phone.leave()
	r.elect()
	lock.expect("door=patient q0", "door=recent q0")
	r.expectReports(`client "phone": dropped 1 message from it, the last "unlock" to "door", because its host had no leader for over a minute, and it had gone`)
}

// journal/bugs/broker-refuses-latest-connection.md
func TestAConnectThatStalledOnItsWaySupersedesNoLaterOne(t *testing.T) {
	r, door := newRig(t), lasting("door")
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "door"})
	door.Earliest, door.Latest = r.facts.Now, r.facts.Now
	r.tick(time.Second)
	r.hosts[1].findHasty(door, time.Millisecond, "open")
	r.hosts[2].findHasty(lasting("door"), time.Second/2, "shut")
	watcher.expect("door=open q0", "door=shut q0")
}

func TestOnlyAClientThatWaitsGetsTheBenefitOfADoubtfulArrival(t *testing.T) {
	r, stalled, patient := newRig(t), lasting("door"), lasting("door")
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "door"})
	stalled.Earliest, stalled.Latest = r.facts.Now-time.Second, r.facts.Now // The question about its user has stalled too.
	r.hosts[1].findHasty(stalled, time.Millisecond, "shut")
	r.hosts[2].findHasty(lasting("door"), time.Second/2, "open")
	watcher.expect("door=shut q0")
	patient.Patient, patient.Age = true, 2*time.Second
	r.hosts[2].connect(patient).expect("refused 89")
	patient.Age = time.Second / 2
	r.hosts[2].connect(patient).expect()
}

func TestAConnectThatItsHostSendsAgainDoesNotSupersedeItself(t *testing.T) {
	r, door := newRig(t), lasting("door")
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "door"})
	door.Repeatable = true
	r.hosts[1].connect(door)
	r.wait(time.Second)
	r.hosts[1].restart() // Its member has started again before the answer came, and the socket is still open.
	r.hosts[1].findHasty(door, time.Second, "open")
	watcher.expect("door=open q0")
}

// journal/bugs/broker-outage-keeps-old-command.md
func TestAMessagesWaitOnItsWayToTheBrokerCountsTowardsItsExpiry(t *testing.T) {
	r := newRig(t)
	lock, phone := r.client(hello{Client: "lock"}, filter{Text: "door"}), r.client(hello{Client: "phone"})
	phone.publish(message{Topic: "door", Lifetime: 5}, "unlock")
	phone.publish(message{Topic: "door", Lifetime: 60}, "ring")
	h := phone.host
	h.link.Poll(r.facts.Now)
	h.stream.up = append(h.stream.up, h.link.AppendWave(nil, 1<<30, r.facts.Now, r.moment()))
	r.tick(3 * time.Second) // on the stream
	h.sendUp()
	r.tick(3 * time.Second) // at the leader
	lock.expect("door=ring q0 for 54s")
	r.expectReports(`client "phone": dropped 1 message from it, the last to "door", because it may have waited longer than its expiry on its way to the broker`)
}

// journal/bugs/broker-refuses-after-power-cut.md
func TestAHostsDiskCanShowThatAConnectionIsTheLaterOne(t *testing.T) {
	r, door := newRig(t), lasting("door")
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "door"})
	r.facts.View.Plan.Epoch, r.facts.Proposed = 1, brokerlink.Place{Term: 3, Index: 40}
	r.hosts[1].findHasty(door, 0, "shut")
	r.startCold()
	for _, follows := range []brokerlink.Place{{Term: 2, Index: 50}, {Term: 3, Index: 40}, {Term: 3, Index: 41}} {
		door.Follows = follows
		r.hosts[2].findHasty(door, 10*time.Second, fmt.Sprint(follows.Index))
	}
	watcher.expect("door=shut q0", "door=41 q0")
	r.expectReports(`client "door": `+doubtReport, `client "door": `+doubtReport)
}
