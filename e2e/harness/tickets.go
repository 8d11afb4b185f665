package harness

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
)

type Ticket struct {
	Seats, Ticket int
	Error         struct{ Code, Reason string }
}

// CurlCall gives the status 0 if no answer came.
func (c Caller) CurlCall(key string, seats int) (status int, got Ticket) {
	return c.CurlCallWithin("30s", key, seats)
}

func (c Caller) CurlCallWithin(timeout, key string, seats int) (status int, got Ticket) {
	out, _ := exec.CommandContext(c.T.Context(), "curl", "-sk", "--noproxy", "*", "--pinnedpubkey", c.Host.Pin, "-w", "%{http_code}", "-H", "Authorization: Bearer "+c.Token,
		"-H", "Idempotency-Key: "+key, "https://"+c.Host.Addrs[0]+"/v1/call/order?timeout="+timeout, "--data-binary", fmt.Sprintf(`{"seats":%d}`, seats)).Output()
	if text, code, whole := strings.Cut(string(out), "\n"); whole && json.Unmarshal([]byte(text), &got) == nil {
		status, _ = strconv.Atoi(code)
	}
	return status, got
}

func NeedCurl(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("this needs curl")
	}
}

// SellThroughAKill kills the host that both takes the calls and runs the component that counts them.
func SellThroughAKill(t *testing.T, program, counter string) {
	NeedCurl(t)
	a := NewDevice(t, "a").Found("storage,exec")
	b, c := NewDevice(t, "b").Join(a, "storage,exec"), NewDevice(t, "c").Join(a, "storage,exec")
	a.HeldBy("a", "b", "c")
	a.Deploy(program)
	switch a.Await("it is placed", func(s bodyline.Status) bool { return s.Placement[counter] != "" }).Placement[counter] {
	case "b":
		a, b = b, a
	case "c":
		a, c = c, a
	}
	first := a.Confined("app", "--input", "order", "--output", "tickets")
	members := []Caller{first, first, first}
	members[1].Host, members[2].Host = b.Confined("b").Host, c.Confined("c").Host

	const callers, each = 8, 12
	var answered atomic.Int32
	var calling sync.WaitGroup
	var sold [callers * each]int
	deadline := time.Now().Add(Patience)
	for n := range callers {
		calling.Go(func() {
			at := 0
			call := func(seats int) Ticket {
				for ; time.Now().Before(deadline); at++ {
					if status, got := members[at%3].CurlCall(fmt.Sprint("key", seats), seats); status != 0 && status < 500 {
						return got
					}
				}
				return Ticket{}
			}
			for i := n * each; i < (n+1)*each; i++ {
				got := call(i + 1)
				if sold[i] = got.Ticket; got.Seats != i+1 {
					t.Errorf("the call for %d seats gave %+v", i+1, got)
				}
				answered.Add(1)
			}
			at++
			if again := call(n*each + 1); again.Ticket != sold[n*each] {
				t.Errorf("a call gave the ticket %d, and its repeat %+v", sold[n*each], again)
			}
		})
	}
	for answered.Load() < callers*each/3 {
		time.Sleep(time.Millisecond)
	}
	a.Kill()
	calling.Wait()
	seen := map[int]bool{}
	for _, number := range sold {
		if number < 1 || number > len(sold) || seen[number] {
			t.Fatalf("each ticket should be sold once: %v", sold)
		}
		seen[number] = true
	}
}
