package replica

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// endlessState has as many keys as anyone reads.
type endlessState struct{ disk.Snapshot }

func (endlessState) Scan(lo, _ []byte, visit func(key, value []byte) bool) error {
	for value := make([]byte, 4<<10); visit([]byte{lo[0], 1}, value); {
	}
	return nil
}

// copyLink is an Owner whose messages cross a link of some bytes a second.
type copyLink struct {
	Owner
	rate, carried int
	now, queue    time.Duration
	arrivals      []time.Duration
}

func (l *copyLink) Now() time.Duration { return l.now }
func (*copyLink) Go(work, then func()) { work(); then() }
func (*copyLink) Message(int) []byte   { return nil }

func (l *copyLink) SendTo(_ uint64, message []byte, _ bool) {
	l.carried += len(message)
	arrival := l.now
	if n := len(l.arrivals); n > 0 {
		arrival = max(arrival, l.arrivals[n-1])
	}
	arrival += time.Duration(len(message)) * time.Second / time.Duration(l.rate)
	l.arrivals, l.queue = append(l.arrivals, arrival), max(l.queue, arrival-l.now)
}

func TestACopyFillsItsLinkWithoutALongQueue(t *testing.T) {
	const size, trip = 64 << 20, 2 * time.Millisecond
	state, err := ledger.New(nil, 0, ledger.Found{Founder: ledger.Member{Name: "a", Offers: []string{ledger.Storage}}}, 1)
	if err != nil {
		t.Fatal(err)
	}
	for _, rate := range []int{10e6, 500e6} {
		link := &copyLink{rate: rate}
		out := &outgoing{seat: 2, image: &Image{snapshot: endlessState{}}, attempt: &attempt{rest: []span{{}}, sent: 1, acked: 1}}
		r := &Replica{Config: Config{Owner: link, PageBytes: 1 << 20}, ledger: state, copier: copier{outgoing: []*outgoing{out}}}
		r.sendPages(out)
		for page := 0; link.carried < size; page++ {
			link.now = link.arrivals[page] + trip
			ack := wire.NewReader(wire.AppendBool(wire.AppendUints(nil, 0, 0, uint64(page+1)), true))
			r.receivePageAck(out.seat, &ack)
		}
		used := float64(link.carried) / link.arrivals[len(link.arrivals)-1].Seconds() / float64(rate)
		if used < 0.9 || link.queue > 150*time.Millisecond {
			t.Errorf("at %d bytes a second, the copy used %.2f of the link, with a queue of up to %v", rate, used, link.queue)
		}
	}
}
