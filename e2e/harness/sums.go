package harness

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
)

const Sums = "../testdata/sums.hcl"

// Numbers is the lines from first to last.
func Numbers(first, last int) string {
	var lines strings.Builder
	for n := first; n <= last; n++ {
		fmt.Fprintln(&lines, n)
	}
	return lines.String()
}

// CheckSum checks a delivery of the sums program, which has been sent 1, 2, 3 and so on.
func CheckSum(t *testing.T, d bodyline.Delivery, n int) {
	t.Helper()
	if want := fmt.Sprint(n * (n + 1) / 2); d.Seq != uint64(n) || string(d.Value) != want || d.Missed != 0 {
		t.Fatalf("got number %d, %s, after missing %d; want number %d, %s", d.Seq, d.Value, d.Missed, n, want)
	}
}

func ReceiveSums(t *testing.T, dir string, first, last int) {
	t.Helper()
	deliveries := Decode[bodyline.Delivery](t, Succeed(t, "recv", "screen", "--dir", dir, "--json", "--count", fmt.Sprint(last-first+1)))
	if len(deliveries) != last-first+1 {
		t.Fatalf("got %d deliveries", len(deliveries))
	}
	for i, d := range deliveries {
		CheckSum(t, d, first+i)
	}
}

func SendNumbers(t *testing.T, dir string, first, last int) {
	t.Helper()
	Expect(t, 0, "saved", Numbers(first, last), "send", "numbers", "--dir", dir)
}

// Flow sends 1, 2, 3 and so on to the sums program, and checks that the sums are those of the values that were saved.
type Flow struct {
	t                *testing.T
	sender, receiver *Process
	sent             atomic.Int64
	stop             func()
	decided, sum     int
	Saved            uint64
	// Sums has what each saved value has led to.
	Sums []int
}

func StartFlow(t *testing.T, every time.Duration, from, to []string) *Flow {
	f := &Flow{t: t, sender: Start(t, append([]string{"send", "numbers", "--json", "--timeout", Patience.String()}, from...)...)}
	f.receiver = Start(t, append([]string{"recv", "screen", "--json"}, to...)...)
	over := make(chan struct{})
	var sending sync.WaitGroup
	sending.Go(func() {
		for tick := time.Tick(every); ; {
			select {
			case <-over:
				return
			case <-tick:
				fmt.Fprintln(f.sender.Stdin, f.sent.Add(1))
			}
		}
	})
	f.stop = sync.OnceFunc(func() { close(over); sending.Wait() })
	t.Cleanup(f.stop)
	return f
}

// next takes one value's outcome and, if it was saved, its sum. An input refuses values while its only host is out of touch.
func (f *Flow) next() (saved bool) {
	f.t.Helper()
	f.decided++
	outcome := Decode[bodyline.Outcome](f.t, f.sender.Line())[0]
	if outcome.N != uint64(f.decided) || outcome.Outcome != bodyline.Saved && outcome.Outcome != bodyline.Refused {
		f.t.Fatalf("value %d ended as %+v", f.decided, outcome)
	}
	if outcome.Outcome == bodyline.Refused {
		return false
	}
	f.Saved, f.sum = f.Saved+1, f.sum+f.decided
	f.Sums = append(f.Sums, f.sum)
	if d := Decode[bodyline.Delivery](f.t, f.receiver.Line())[0]; d.Seq != f.Saved || string(d.Value) != fmt.Sprint(f.sum) || d.Missed != 0 {
		f.t.Fatalf("got number %d, %s, after missing %d; want number %d, %d", d.Seq, d.Value, d.Missed, f.Saved, f.sum)
	}
	return true
}

// CatchUp checks every value up to one that is sent from now on and saved, and returns how long that took.
func (f *Flow) CatchUp() time.Duration {
	f.t.Helper()
	began, sent := time.Now(), int(f.sent.Load())
	for !f.next() || f.decided <= sent {
		if time.Since(began) > Patience {
			f.t.Fatal("values are still refused")
		}
	}
	return time.Since(began)
}

func (f *Flow) Finish() {
	f.t.Helper()
	for f.stop(); f.decided < int(f.sent.Load()); {
		f.next()
	}
	f.receiver.Stop() // while it can still acknowledge
}
