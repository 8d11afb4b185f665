package harness

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
)

// Output runs a program in the namespace.
func (n Namespace) Output(t *testing.T, stdin string, args ...string) string {
	t.Helper()
	cmd := exec.Command(n[0], slices.Concat(n[1:], args)...)
	cmd.Stdin = strings.NewReader(stdin)
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%q: %v\n%s", args, err, output)
	}
	return string(output)
}

// House is a lan behind a router that masquerades, and lets in only answers.
type House struct {
	LAN
	Network string
}

func (internet LAN) House(name, public, network string) House {
	t := internet.T
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip("routers need nft, from nftables")
	}
	router := internet.Plug(name, public)
	router.Ip(t, "link add switch type bridge", "address add "+network+".1/24 dev switch", "link set switch up")
	router.Output(t, "1", "tee", "/proc/sys/net/ipv4/ip_forward")
	router.Output(t, `table ip router {
		chain out { type nat hook postrouting priority srcnat; oifname eth0 masquerade fully-random; }
		chain through { type filter hook forward priority filter; iifname eth0 ct state != { established, related } drop; }
	}`, "nft", "-f", "-")
	// Private addresses then lead nowhere, in silence, as they do on the internet.
	router.Ip(t, "neighbour add 203.0.113.254 lladdr 02:00:00:00:00:01 dev eth0", "route add default via 203.0.113.254")
	return House{LAN{t, router.Namespace}, network}
}

func (h House) Plug(name string, number int) Machine {
	m := h.LAN.Plug(name, fmt.Sprint(h.Network, ".", number))
	m.Ip(h.T, "route add default via "+h.Network+".1")
	return m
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
