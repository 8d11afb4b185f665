package edge

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// request is what an http effect sent. The receiver answers once it is released.
type request struct {
	value, epoch int
	token, key   string
	release      func()
}

func receiver(t testing.TB) (url string, requests <-chan request) {
	all := make(chan request, 1000)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		released := make(chan struct{})
		got := request{token: r.Header.Get("Bodyline-Token"), key: r.Header.Get("Key"), release: func() { close(released) }}
		got.epoch, _ = strconv.Atoi(r.Header.Get("Bodyline-Epoch"))
		_ = json.NewDecoder(r.Body).Decode(&got.value)
		all <- got
		select {
		case <-released:
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	return server.URL, all
}

func expect(t *testing.T, requests <-chan request, value int) request {
	t.Helper()
	got := receive(t, requests)
	if got.value != value {
		t.Fatalf("the receiver got %d, want %d", got.value, value)
	}
	return got
}

const caller = `
input "in" { type = int }
http "call" {
  from    = in
  url     = %q
  timeout = "1m"
  %s
}`

func (h *home) awaitDoubts(seqs ...uint64) {
	h.t.Helper()
	h.eventually(fmt.Sprint("the doubts are ", seqs), func() bool {
		doubts := h.losses().Doubts
		return doubts != nil && slices.EqualFunc(doubts, seqs, func(d bodyline.Doubt, seq uint64) bool { return d.Seq == seq })
	})
}

func TestKilledEffectLeavesADoubtForTheOwner(t *testing.T) {
	t.Parallel()
	url, requests := receiver(t)
	h := up(t, 3, caller, url, "")
	h.send(1, 3)
	first := expect(t, requests, 1)
	h.signal(h.hostOf("call"), syscall.SIGKILL)
	h.awaitDoubts(1)
	second := expect(t, requests, 2)
	if second.epoch <= first.epoch || second.token == first.token {
		t.Fatalf("%+v followed %+v", second, first)
	}
	second.release()
	expect(t, requests, 3).release()
	h.on("", "", "settle", "call", "1", "retry")
	expect(t, requests, 1).release()
	h.awaitDoubts()
}

func TestPausedEffectSettlesItsOwnDoubt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	url, requests := receiver(t)
	h := up(t, 3, caller, url, "")
	h.send(1, 2)
	first := expect(t, requests, 1)
	wake := h.pause(h.hostOf("call"))
	first.release()
	h.awaitDoubts(1)
	expect(t, requests, 2).release()
	wake()
	h.awaitDoubts()
	h.send(3, 3)
	expect(t, requests, 3).release()
}

func TestAnActionThatALaterOneMayHaveOvertakenIsReported(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for _, repeatable := range []bool{false, true} {
		t.Run(fmt.Sprint("repeatable=", repeatable), func(t *testing.T) {
			t.Parallel()
			url, requests := receiver(t)
			h := up(t, 3, caller, url, fmt.Sprint("repeatable = ", repeatable))
			h.send(1, 2)
			first := expect(t, requests, 1)
			wake := h.pause(h.hostOf("call"))
			if repeatable {
				expect(t, requests, 1).release()
			}
			expect(t, requests, 2).release()
			first.release()
			wake()
			h.awaitDoubts()
			reported := func() bool {
				return slices.ContainsFunc(ask[bodyline.Status](h, "status").Troubles, func(t bodyline.Trouble) bool {
					return t.Kind == "overtaken" && t.Component == "call" && t.Seq == 1
				})
			}
			h.eventually("the late action is reported", reported)
			h.on("", "", "dismiss", "call")
			h.eventually("the report is dismissed", func() bool { return !reported() })
		})
	}
}

func TestALateAnswerIsReportedWithTheValueThatAskedForIt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	url, requests := receiver(t)
	h := up(t, 3, strings.Replace(caller, "http", "request", 1), url, `method = "POST"`)
	h.send(7, 7)
	first := expect(t, requests, 7)
	wake := h.pause(h.hostOf("call"))
	first.release()
	h.awaitDoubts(1)
	wake()
	if failure := h.recv("errors", 1)[0]; !strings.Contains(failure, `"value":{"payload":"","request":7}`) {
		t.Fatal(failure)
	}
}

func TestRepeatableEffectIsRetriedWithItsToken(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	url, requests := receiver(t)
	h := up(t, 3, caller, url, "repeatable = true")
	h.send(1, 1)
	first := expect(t, requests, 1)
	h.signal(h.hostOf("call"), syscall.SIGKILL)
	if again := expect(t, requests, 1); again.token != first.token || again.epoch <= first.epoch {
		t.Fatalf("%+v followed %+v", again, first)
	}
	h.awaitDoubts()
}

func TestStoppedHostHandsItsEffectOverWithoutDoubts(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	url, requests := receiver(t)
	h := up(t, 3, caller, url, "")
	leaving := h.hostOf("call")
	h.send(1, 500)
	for n := 1; n <= 500; n++ {
		if expect(t, requests, n).release(); n == 100 {
			h.signal(leaving, syscall.SIGTERM)
		}
	}
	h.hostOf("call")
	h.awaitDoubts()
}

func TestEffectRunsWhereItsSecretIs(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const secret = "correct-horse"
	url, requests := receiver(t)
	h := up(t, 3, caller, url, `secret_headers = { Key = "lamp" }`)
	h.awaitRefusal("call", `no secret named "lamp"`)
	h.send(1, 1)
	h.on("host2", secret, "secret", "set", "lamp")
	got := expect(t, requests, 1)
	got.release()
	equal(t, []string{got.key, h.hostOf("call")}, secret, "host2")
	if strings.Contains(h.logs()+string(h.on("", "", "history"))+string(h.on("", "", "backup", "-")), secret) {
		t.Fatal("the secret is in a log, the history or a backup")
	}
}

func TestFileEffectFollowsTheFoldersThatExist(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := up(t, 3, `
input "in" { type = int }
file "diary" {
  from = in
  path = "diary"
  line = value
}`)
	h.awaitRefusal("diary", "files")
	h.send(1, 2)
	h.on("host1", "", "offer", "--add", "files")
	h.awaitRefusal("diary", "offers no folder")
	epoch := h.status().Epoch
	time.Sleep(time.Second) // for several more probes
	equal(t, []uint64{h.status().Epoch}, epoch)

	holds := func(folder, want string) {
		h.eventually("the diary has "+want, func() bool {
			text, _ := os.ReadFile(filepath.Join(folder, "diary"))
			return string(text) == want
		})
	}
	first, second := t.TempDir(), t.TempDir()
	h.on("host1", "", "folder", "add", first)
	holds(first, "1\n2\n")
	h.on("host2", "", "folder", "add", second)
	h.on("host2", "", "offer", "--add", "files")
	must(t, os.RemoveAll(first))
	h.send(3, 4)
	holds(second, "3\n4\n")
	h.awaitDoubts()
}

func TestExecRunsOnlyWhereItIsOffered(t *testing.T) {
	t.Parallel()
	h := up(t, 3, `
input "in" { type = string }
exec "echo" {
  from    = in
  command = ["printenv", "--", "BODYLINE_HOST"]
  emit    = "${request} on ${value}"
}
output "out" { from = echo }`)
	h.awaitRefusal("echo", "exec")
	h.on("", `"ran"`, "send", "in")
	h.on("host3", "", "offer", "--add", "exec")
	equal(t, h.recv("out", 1), `"ran on host3"`)
}

func TestBusyEffectRepeatsNothingAndAccountsForEverything(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const count = 2000
	url, requests := receiver(t)
	h := up(t, 3, caller, url, "")
	h.send(1, count)
	acted := map[uint64]bool{}
	take := func(more int) {
		for ; more > 0 && !acted[count]; more-- {
			got := receive(t, requests)
			if got.release(); acted[uint64(got.value)] {
				t.Fatalf("%d was acted on twice", got.value)
			}
			acted[uint64(got.value)] = true
		}
	}
	take(300)
	wake := h.pause(h.hostOf("call"))
	take(400)
	wake()
	h.awaitWhole()
	take(300)
	h.signal(h.hostOf("call"), syscall.SIGKILL)
	take(count)

	doubted := map[uint64]bool{}
	for _, doubt := range h.losses().Doubts {
		if doubted[doubt.Seq] = true; doubt.NotDone && acted[doubt.Seq] {
			t.Errorf("%d was acted on, but its host says not", doubt.Seq)
		}
	}
	for seq := uint64(1); seq <= count; seq++ {
		if !acted[seq] && !doubted[seq] {
			t.Errorf("%d was neither acted on nor reported", seq)
		}
	}
	t.Logf("%d of %d values are in doubt", len(doubted), count)
}

func TestARemovedHostFinishesItsActionUnlessItIsLost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for _, lost := range []bool{false, true} {
		t.Run(fmt.Sprint("lost=", lost), func(t *testing.T) {
			t.Parallel()
			url, requests := receiver(t)
			h := up(t, 4, caller, url, `needs = ["net"]`)
			h.on("host4", "", "offer", "--add", "net")
			h.send(1, 2)
			first := expect(t, requests, 1)
			h.on("host2", "", "offer", "--add", "net")
			removed := make(chan error, 1)
			go func() {
				_, err := h.try("host1", "", "remove", "host4")
				removed <- err
			}()
			h.eventually("it has moved", func() bool { return h.status().Placement["call"] == "host2" })
			if h.awaitDoubts(); lost {
				h.signal("host4", syscall.SIGKILL)
				h.awaitDoubts(1)
			}
			first.release()
			expect(t, requests, 2).release()
			if must(t, receive(t, removed)); !lost {
				h.awaitDoubts()
			}
		})
	}
}
