package edge

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

func (h *home) deploy(source string, args ...any) {
	h.t.Helper()
	path := filepath.Join(h.dir, "program.hcl")
	must(h.t, os.WriteFile(path, fmt.Appendf(nil, source, args...), 0o600))
	h.on("", "", append([]string{"deploy", path}, h.consent...)...)
}

// churn is a component that is edited, renamed and moved at random. It needs "net".
type churn struct {
	*home
	*rand.Rand
	name, former string
	// program gives the text for a name, with some more attributes.
	program func(name, more string) string
}

func newChurn(t *testing.T, program func(name, more string) string) *churn {
	c := &churn{Rand: rand.New(rand.NewPCG(1, 2)), name: "it", program: program}
	c.home = up(t, 3, "%s", program(c.name, ""))
	for host := range c.pids {
		c.on(host, "", "offer", "--add", "net")
	}
	return c
}

func (c *churn) edit() { c.deploy("%s", c.program(c.name, c.former)) }

func (c *churn) rename() {
	c.name, c.former = c.name+"s", fmt.Sprintf("renamed_from = %q", c.name)
	c.edit()
}

func (c *churn) move() {
	from := c.hostOf(c.name)
	c.on(from, "", "offer", "--drop", "net")
	c.eventually("it has moved", func() bool { return c.hostOf(c.name) != from })
	c.on(from, "", "offer", "--add", "net")
}

// shuffled makes each change twice, and calls between before each and at the end.
func (c *churn) shuffled(between func(), changes ...func()) {
	for _, i := range c.Perm(2 * len(changes)) {
		between()
		changes[i/2]()
	}
	between()
}

func counting(first, last int) (numbers []string) {
	for ; first <= last; first++ {
		numbers = append(numbers, fmt.Sprint(first))
	}
	return numbers
}

// door is a server that echoes each request slowly, and can refuse connections without breaking any.
type door struct {
	t        *testing.T
	addr     string
	listener *net.TCPListener
	busy     atomic.Int32
	mu       sync.Mutex
	took     []string
	shutting atomic.Bool
}

func (d *door) open() {
	listener, err := net.Listen("tcp", d.addr)
	must(d.t, err)
	d.t.Cleanup(func() { _ = listener.Close() })
	d.listener = listener.(*net.TCPListener)
	go func() { _ = http.Serve(listener, d) }()
}

func (d *door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if d.busy.Add(1) > 1 {
		d.t.Error("an action began before the last was answered")
	}
	text, _ := io.ReadAll(r.Body)
	time.Sleep(time.Duration(len(d.taken())%7) * 5 * time.Millisecond)
	if d.shutting.Load() { // while a request is here, no other can be on its way
		// A child that has just been forked holds the socket open, and its queue would take a request and then reset it.
		if raw, err := d.listener.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_RDWR) })
		}
		_ = d.listener.Close()
		d.shutting.Store(false)
	}
	d.mu.Lock()
	d.took = append(d.took, string(text))
	d.mu.Unlock()
	d.busy.Add(-1)
	_, _ = w.Write(text)
}

func (d *door) taken() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.took
}

func TestABusyEffectKeepsOrderAndAnswersThroughEditsMovesAndRestarts(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	addr, reservation, err := lab.ReserveAddr()
	must(t, err)
	defer reservation.Close()
	d, timeout := &door{t: t, addr: addr}, 60
	d.open()
	c := newChurn(t, func(name, more string) string {
		timeout++
		return strings.ReplaceAll(fmt.Sprintf(`input "in" { type = int }; output "out" { from = %s }
			request %[1]q {; from = in; needs = ["net"]; url = "http://%s"; method = "POST"; type = int; timeout = "%ds"; %s; }`, name, addr, timeout, more), ";", "\n")
	})
	sent := 0
	feed := func() {
		c.send(sent+1, sent+20)
		sent += 20
	}
	restart := func() {
		d.shutting.Store(true)
		feed()
		c.awaitRefusal(c.name, "refused")
		d.open()
	}
	c.shuffled(func() {
		feed()
		c.eventually("it is busy, or has left doubts", func() bool { return len(d.taken()) > sent-18 || len(c.losses().Doubts) > 0 })
		if doubts := c.losses().Doubts; len(doubts) > 0 {
			t.Fatalf("in doubt: %+v", doubts)
		}
	}, c.edit, c.rename, c.move, restart)
	equal(t, c.recv("out", sent), counting(1, sent)...)
	equal(t, d.taken(), counting(1, sent)...)
	c.awaitDoubts()
}

func TestNumberedMessagesComeOnceAndInOrderThroughEditsMovesAndStops(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	churnTopics(t, false, `"home/meter"`, `"home/meter", "hall/+"`, `"shed/door", "home/meter"`, `"garden/#", "home/meter"`)
}

func TestEachEditBetweenOverlappingTopicsLeavesAtMostOneGapThroughMovesAndStops(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	churnTopics(t, true, `"home/meter"`, `"home/+"`, `"home/#"`, `"+/meter"`)
}

// churnTopics has each edit take the next filters. If those overlap and it is cut short, it may leave one gap, which it must list.
func churnTopics(t *testing.T, overlap bool, filters ...string) {
	broker := testbroker.Start(t, "allow_duplicate_messages "+fmt.Sprint(overlap))
	edits, rollbacks, gaps := 0, 0, 0
	c := newChurn(t, func(name, more string) string {
		edits++
		url := broker.URL
		if edits%2 == 0 {
			url = strings.Replace(url, "127.0.0.1", "localhost", 1)
		}
		return strings.ReplaceAll(fmt.Sprintf(`output "out" { from = %s }
			mqtt_in %[1]q {; needs = ["net"]; broker = %q; topics = [%s]; type = int; %s; }`, name, url, filters[edits%len(filters)], more), ";", "\n")
	})
	if overlap {
		c.consent = []string{"--yes"}
	}
	c.listen(broker, "home/meter", "0", "0")
	broker.Publish("home/meter", "", true)
	var published atomic.Int32
	var done atomic.Bool
	var publisher sync.WaitGroup
	publisher.Go(func() {
		for ; !done.Load(); time.Sleep(time.Millisecond) {
			broker.Publish("home/meter", fmt.Sprint(published.Add(1)), false)
		}
	})
	stop := func() {
		done.Store(true)
		publisher.Wait()
	}
	defer stop()
	received := 0
	catchUp := func() {
		c.eventually("more are published", func() bool { return int(published.Load()) > received })
		for _, text := range c.recv("out", int(published.Load())-received) {
			n, err := strconv.Atoi(text)
			must(t, err)
			if n > received+1 {
				gaps++
			}
			if n <= received || gaps > 0 && !overlap || gaps > edits-1+rollbacks {
				t.Fatalf("%d came after %d, with %d gaps so far", n, received, gaps)
			}
			received = n
		}
	}
	undo := func() {
		c.deploy("%s", c.program("other", fmt.Sprintf("renamed_from = %q", c.name)))
		catchUp()
		c.on("", "", append([]string{"rollback"}, c.consent...)...)
		rollbacks++
	}
	restart := func() {
		host := c.hostOf(c.name)
		c.signal(host, syscall.SIGTERM)
		c.restart(host)
		c.awaitWhole()
	}
	c.shuffled(catchUp, c.edit, c.rename, c.move, undo, restart)
	listed := fmt.Sprint(c.losses().Unseen)
	if isListed := strings.Contains(listed, "by one that overlaps it"); isListed && !overlap || gaps > 0 && !isListed {
		t.Errorf("after %d gaps, the possible losses are %s", gaps, listed)
	}
	for _, trouble := range c.status().Troubles {
		if !strings.Contains(fmt.Sprint(trouble), "cannot read the payload") { // the empty message
			t.Errorf("a trouble: %+v", trouble)
		}
	}
}
