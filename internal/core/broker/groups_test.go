package broker

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

const jobs = "$share/workers/job"

func lasting(client string) hello { return hello{Client: client, Expiry: brokerlink.Forever} }

// journal/bugs/broker-group-member-swallows.md
func TestAGroupGivesAMessageOnlyToAMemberThatWouldKeepIt(t *testing.T) {
	r := newRig(t)
	r.client(lasting("phone"), filter{Text: jobs}).leave()
	r.client(lasting("worker"), filter{Text: jobs, QoS: 1}).leave()
	r.hosts[1].client(hello{Client: "lost"}, filter{Text: jobs})
	r.hosts[1].vanish()
	r.wait(ListenerGrace)
	r.reports = nil
	want := r.client(hello{Client: "source"}).flood("job", 5)
	r.wait(time.Hour)
	r.client(lasting("worker")).expect(want...)
	r.expectReports()
}

func TestAMemberThatAFailoverHasCutOffGathersItsGroupsMessagesAtQoS0(t *testing.T) {
	r := newRig(t)
	r.client(lasting("laptop"), filter{Text: jobs, QoS: 1}).leave()
	r.hosts[1].client(lasting("worker"), filter{Text: jobs, QoS: 1})
	source := r.client(hello{Client: "source"})
	r.hosts[1].vanish()
	for _, payload := range []string{"1", "2", "3"} {
		source.publish(message{Topic: "job"}, payload)
	}
	r.settle()
	r.client(lasting("worker")).expect("job=1 q0", "job=2 q0", "job=3 q0")
}

func TestAnAcknowledgedMessageThatNoMemberWouldKeepIsReported(t *testing.T) {
	r := newRig(t)
	r.client(lasting("phone"), filter{Text: jobs}).leave()
	source := r.client(hello{Client: "source"})
	source.publish(message{Topic: "job"}, "for those who are there")
	source.publish(message{Topic: "job", QoS: 1}, "for someone")
	r.wait(reportGap)
	r.expectReports(`client "phone": dropped 1 message for it, because it was away and had subscribed at QoS 0, and no other member of its group could take them`)
}

// journal/bugs/broker-misplaces-shares.md
func TestWhatACleanMemberGivesUpAfterAFailoverWaitsWithAnAbsentOne(t *testing.T) {
	r := newRig(t)
	r.client(lasting("worker"), filter{Text: jobs, QoS: 1}).leave()
	clean := hello{Client: "clean", Clean: true, ReceiveMaximum: 2}
	r.hosts[1].client(clean, filter{Text: jobs, QoS: 1})
	want := r.client(hello{Client: "source"}).flood("job", 5)
	r.hosts[1].vanish()
	r.client(clean)
	r.wait(resubscribePatience)
	if got := r.client(lasting("worker")).drain(); !slices.Equal(slices.Sorted(slices.Values(got)), want) { // A group has no order.
		t.Fatalf("the absent member got %q", got)
	}
}

func TestAGroupsOldCommandGoesToNoMemberThatIsBackTooLate(t *testing.T) {
	for _, order := range [][]string{{"front", "back"}, {"back", "front"}} {
		r := newRig(t)
		for _, id := range []string{"front", "back"} {
			r.hosts[1].client(hello{Client: id, Clean: true}, filter{Text: jobs})
		}
		r.hosts[1].vanish()
		r.client(hello{Client: "source"}).publish(message{Topic: "job", QoS: 1}, "unlock")
		r.settle()
		r.tick(100 * time.Second)
		r.elect()
		r.wait(10 * time.Second)
		for _, id := range order {
			r.client(hello{Client: id, Clean: true}, filter{Text: jobs}).expect()
		}
		if r.dropped("front")+r.dropped("back") != 1 {
			t.Fatalf("the reports are %q", r.reports)
		}
	}
}

// journal/bugs/broker-leaver-keeps-jobs.md
func TestAMemberThatUnsubscribesAndLeavesHandsBackItsJobs(t *testing.T) {
	for _, otherIsAway := range []bool{false, true} {
		r, jobs := newRig(t), filter{Text: "$share/g/jobs", QoS: 1}
		leaving := r.client(lasting("leaving"), jobs)
		r.client(hello{Client: "boss"}).publish(message{Topic: "jobs", QoS: 1}, "sweep")
		r.settle()
		other := r.client(lasting("other"), jobs)
		if otherIsAway {
			other.leave()
		}
		leaving.send(brokerlink.Unsubscribe, 2, wire.MustJSON([]filter{jobs}))
		leaving.leave()
		if r.settle(); otherIsAway {
			r.elect()
			r.settle()
			other = r.client(lasting("other"))
		}
		other.expect("jobs=sweep q1")
		r.client(lasting("leaving")).expect()
	}
}
