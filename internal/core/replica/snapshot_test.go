package replica

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// endlessState has as many keys as anyone reads.
type endlessState struct{ disk.Snapshot }

func (endlessState) Close() {}

func (endlessState) Scan(lo, _ []byte, visit func(key, value []byte) bool) error {
	for value := make([]byte, 4<<10); visit([]byte{lo[0], 1}, value); {
	}
	return nil
}

// snapshotLink is an Owner whose messages cross a link of some bytes a second.
type snapshotLink struct {
	Owner
	rate, carried int
	now, queue    time.Duration
	arrivals      []time.Duration
	strain        Strain
}

func (l *snapshotLink) Strain() Strain { return l.strain }

func (l *snapshotLink) Now() time.Duration { return l.now }
func (*snapshotLink) Go(work, then func()) { work(); then() }
func (*snapshotLink) Message(int) []byte   { return nil }

func (l *snapshotLink) SendTo(_ uint64, message []byte, _ bool) {
	l.carried += len(message)
	arrival := l.now
	if n := len(l.arrivals); n > 0 {
		arrival = max(arrival, l.arrivals[n-1])
	}
	arrival += time.Duration(len(message)) * time.Second / time.Duration(l.rate)
	l.arrivals, l.queue = append(l.arrivals, arrival), max(l.queue, arrival-l.now)
}

func TestACopyFillsItsLinkWithoutALongQueue(t *testing.T) {
	testkit.Long(t)
	const size, trip = 64 << 20, 2 * time.Millisecond
	state, err := ledger.New(nil, 0, record.Found{Founder: view.Member{Name: "a", Offers: []string{view.Storage}}}, 1)
	if err != nil {
		t.Fatal(err)
	}
	for _, rate := range []int{10e6, 500e6} {
		link := &snapshotLink{rate: rate}
		out := &outgoing{replicaID: 2, image: &Image{snapshot: endlessState{}}, attempt: &attempt{rest: []span{{}}, sent: 1, acked: 1}}
		r := &Replica{Config: Config{Owner: link, ChunkBytes: 1 << 20}, ledger: state, snapshots: snapshots{outgoing: []*outgoing{out}}}
		r.sendPages(out)
		for chunk := 0; link.carried < size; chunk++ {
			link.now = link.arrivals[chunk] + trip
			ack := wire.NewReader(wire.AppendBool(wire.AppendUints(nil, 0, 0, uint64(chunk+1)), true))
			r.receivePageAck(out.replicaID, &ack)
		}
		used := float64(link.carried) / link.arrivals[len(link.arrivals)-1].Seconds() / float64(rate)
		if used < 0.9 || link.queue > 150*time.Millisecond {
			t.Errorf("at %d bytes a second, the copy used %.2f of the link, with a queue of up to %v", rate, used, link.queue)
		}
	}
}

func TestACopyFromASharedHostTakesFewTripsHoweverLateItsAnswersAre(t *testing.T) {
	const size, queue = 8 << 20, 400 * time.Millisecond
	link := &snapshotLink{rate: 500e6, strain: Strain{Shared: true}}
	out := &outgoing{replicaID: 2, image: &Image{snapshot: endlessState{}}}
	r := &Replica{Config: Config{Owner: link, ChunkBytes: 1 << 20}, snapshots: snapshots{outgoing: []*outgoing{out}}}
	out.attempt = r.newAttempt()
	out.attempt.rest, out.attempt.sent, out.attempt.acked = []span{{}}, 1, 1
	r.sendPages(out)
	for chunk := 0; link.carried < size; chunk++ {
		link.now = link.arrivals[chunk] + time.Duration(min(chunk, 1))*queue // the first is lucky
		ack := wire.NewReader(wire.AppendBool(wire.AppendUints(nil, 0, out.attempt.id, uint64(chunk+1)), true))
		r.receivePageAck(out.replicaID, &ack)
	}
	if link.now > 3*queue {
		t.Errorf("the copy took %v", link.now)
	}
}
