package pipeline

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

func TestRefusalsBeyondTheWindowShareOneBatch(t *testing.T) {
	p := New(Options{Timeout: time.Hour, Window: 1, BatchBytes: 100, Now: func() time.Duration { return 0 }}, record.Sender{ID: 7}, value.IntType, 0)
	for range 100 {
		p.Add([]byte{2}, nil, nil)
	}
	if len(p.batches) != 2 {
		t.Fatalf("%d batches are queued", len(p.batches))
	}
}

func TestRunsSayOfEachValueWhatItsReceiptDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		v := verdict{forgotten: random.Uint64N(30)}
		for at := random.Uint64N(10) + 1; at < 30; at += 2 + random.Uint64N(10) {
			last := at + random.Uint64N(4)
			v.lost, at = append(v.lost, record.Range{First: at, Last: last}), last
		}
		n := 1 + random.Uint64N(20)
		for _, run := range v.appendRuns(nil, n, 25) {
			for ; n <= run.Last; n++ {
				want := Saved
				if slices.ContainsFunc(v.lost, func(r record.Range) bool { return r.First <= n && n <= r.Last }) {
					want = Lost
				} else if n <= v.forgotten {
					want = Unknown
				}
				if n < run.First || run.Outcome != want {
					t.Fatalf("by %+v, value %d is %s, not in %+v", v, n, want, run)
				}
			}
		}
		if n != 26 {
			t.Fatalf("by %+v, the runs end before %d", v, n)
		}
	}
}

// launches is a Link that notes the attempts.
type launches []uint64

func (l *launches) Launch(attempt uint64, _ record.Send, _ bool) { *l = append(*l, attempt) }
func (l *launches) Reopen()                                      {}

func TestAValueLargerThanTheLeastCreditStillGoesAfterARefusal(t *testing.T) {
	options := Options{Timeout: time.Hour, Window: 1 << 20, BatchBytes: 100, RefuseWhenFull: true, Now: func() time.Duration { return time.Second }}
	p, link := New(options, record.Sender{ID: 7}, value.IntType, 0), new(launches)
	for n := range 3 {
		p.Add(make([]byte, 10*credit.LeastGrant), nil, nil)
		if p.Transmit(link); len(*link) != n+1 {
			t.Fatalf("value %d was never sent: %+v", n+1, p.Take(nil))
		}
		p.Answer((*link)[n], &service.Receipt{Err: service.Overload("busy", 0), Credit: credit.Exactly(credit.LeastGrant)})
		p.Take(nil)
	}
}

// flood offers a sender that cannot wait so many values in each step, of which its host saves half its credit in each that is not
// stalled. It returns how many were refused, and the most steps that a value of the last half waited to be launched.
func flood(offered, granted int, stalled func(step int) bool) (refusals, longest int) {
	const steps, gap = 400, 20 * time.Millisecond
	var step int
	options := Options{Timeout: time.Hour, Window: 1 << 30, BatchBytes: 1 << 20, RefuseWhenFull: true, Now: func() time.Duration { return time.Duration(step) * gap }}
	p, link := New(options, record.Sender{ID: 7}, value.IntType, 0), new(launches)
	for ; step < steps; step++ {
		for range offered {
			p.Add([]byte{2}, nil, nil)
		}
		p.Transmit(link)
		for left := granted / 2; left > 0 && len(*link) > 0 && !stalled(step); {
			at := slices.IndexFunc(p.batches, func(b *batch) bool { return b.attempt == (*link)[0] })
			if left -= p.batches[at].cost; step > steps/2 {
				longest = max(longest, step-int(p.batches[at].began/gap))
			}
			p.Answer((*link)[0], &service.Receipt{Credit: credit.Exactly(granted)})
			*link = (*link)[1:]
		}
		for _, run := range p.Take(nil) {
			if run.Outcome == Refused {
				refusals += int(run.Last - run.First + 1)
			}
		}
	}
	return refusals, longest
}

func TestAStallRefusesNothingButAFloodGrowsNoOlder(t *testing.T) {
	if refusals, _ := flood(180, 16<<10, func(step int) bool { return step >= 50 && step < 150 }); refusals > 0 {
		t.Errorf("%d values were refused after a stall of two seconds", refusals)
	}
	if refusals, longest := flood(1000, 16<<10, func(int) bool { return false }); refusals == 0 || longest > 10 {
		t.Errorf("of a flood, %d values were refused, and one waited for %d steps", refusals, longest)
	}
}

func TestValuesAddedTogetherQueueAsTheyDoSingly(t *testing.T) {
	random, together := rand.New(rand.NewPCG(1, 2)), 0
	for range 300 {
		options := Options{Timeout: time.Hour, Window: 1 << (8 + random.IntN(10)), BatchBytes: 1 << (6 + random.IntN(10)), RefuseWhenFull: true, Now: func() time.Duration { return 0 }}
		one, many := New(options, record.Sender{ID: 7}, value.IntType, 0), New(options, record.Sender{ID: 7}, value.IntType, 0)
		for range 50 {
			encoded, ends := []byte(nil), []int32{0}
			for range 1 + random.IntN(6) {
				next := slices.Repeat([]byte{byte(one.last)}, 1+random.IntN(1+random.IntN(200)))
				one.Add(next, nil, nil)
				encoded = append(encoded, next...)
				ends = append(ends, int32(len(encoded)))
			}
			taken := many.AddMore(encoded, ends)
			for together += taken; taken+1 < len(ends); taken++ {
				many.Add(encoded[ends[taken]:ends[taken+1]], nil, nil)
			}
			if !reflect.DeepEqual(one.batches, many.batches) || one.credit != many.credit || one.weight != many.weight || one.last != many.last {
				t.Fatalf("after value %d the queues differ", one.last)
			}
		}
	}
	if together == 0 {
		t.Error("no values were added together")
	}
}
