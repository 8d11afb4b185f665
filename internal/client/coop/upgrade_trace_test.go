package coop

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/coop/waves"
	"github.com/hearthnet/bodyline/internal/client/signed"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/host/transport"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/resumed-upgrade-forgets-failure.md.

var newBinary = []byte(strings.Repeat("the new binary\n", 10))

// earlierHost answers as a host of 3b4e5495 does that is alone in its Body.
type earlierHost struct {
	api.Contact
	mu    sync.Mutex
	state api.Installation
	has   []byte
	off   bool
	// holds makes it a holder, and full has it take no piece of a binary.
	holds, full bool
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newEarlierHost(t *testing.T, name string) *earlierHost {
	private, err := transport.NewPrivateKey()
	must(t, err)
	certificate, key, err := transport.Certificate(private)
	must(t, err)
	h := &earlierHost{state: api.Installation{Release: "v1.0.0", Platform: signed.Platform, Stage: api.Steady}}
	server := httptest.NewUnstartedServer(h)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	server.StartTLS()
	t.Cleanup(server.Close)
	h.Contact = api.Contact{Name: name, Key: key, Addrs: []string{server.Listener.Addr().String()}}
	return h
}

func (h *earlierHost) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h.mu.Lock()
	defer h.mu.Unlock()
	content, _ := io.ReadAll(r.Body)
	var answer any = struct{}{}
	refuse := func(failure *api.Error) {
		w.WriteHeader(http.StatusBadRequest)
		answer = api.Problem{Error: failure}
	}
	switch step := filepath.Base(r.URL.Path); {
	case h.off:
		refuse(&api.Error{Code: service.Unavailable, Reason: "it is off"})
	case step == "upgrade":
		answer = h.state
	case step == "offer":
		answer = api.Received{Bytes: int64(len(h.has))}
	case step == strconv.Itoa(len(h.has)) && !h.full:
		h.has = append(h.has, content...)
	case step == "trial" && bytes.Equal(h.has, newBinary):
		h.state.Release, h.state.Stage = "v1.1.0", api.OnTrial
	case step == "verdict" && bytes.Contains(content, []byte(`"keep":true`)):
		h.state.Stage = api.Steady
	case step == "verdict":
		h.state.Release, h.state.Stage, h.has = "v1.0.0", api.Steady, nil
	default:
		refuse(&api.Error{Code: service.Rejected, Reason: "the API has no " + r.URL.Path})
	}
	_ = json.NewEncoder(w).Encode(answer)
}

func (h *earlierHost) change(edit func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	edit()
}

// upgradeEarlier runs the command from a folder, until it ends or stop says so. It returns each host's last outcome.
func upgradeEarlier(t *testing.T, dir string, stop func(Result) bool, hosts ...*earlierHost) map[string]Outcome {
	path := filepath.Join(t.TempDir(), "bodyline")
	must(t, os.WriteFile(path, newBinary, 0o600))
	b, err := signed.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), path, "v1.1.0", signed.Platform)
	must(t, err)
	signature, err := json.Marshal(b)
	must(t, err)
	must(t, os.WriteFile(path+signed.Suffix, signature, 0o600))
	var targets []target
	for _, h := range hosts {
		targets = append(targets, target{Contact: h.Contact, holds: h.holds})
	}
	ctx, interrupt := context.WithTimeout(t.Context(), time.Minute)
	defer interrupt()
	outcomes := map[string]Outcome{}
	u := Upgrade{Paths: []string{path}, Dir: dir, Options: waves.Options{First: 1, Patience: 100 * time.Millisecond}}
	u.Timeout, u.Progress = time.Minute, func(r Result) {
		if outcomes[r.Name] = r.Outcome; stop != nil && stop(r) {
			interrupt()
		}
	}
	t.Log(u.run(ctx, nil, targets, func(context.Context) ([]target, error) { return nil, nil }))
	return outcomes
}

func atFirstTrial(r Result) bool { return r.Outcome == Trying }

func TestAnUpgradeThatIsResumedElsewhereCountsItsOnlyTrialBesideHostsThatTakeNoWord(t *testing.T) {
	t.Parallel()
	first, second := newEarlierHost(t, "first"), newEarlierHost(t, "second")
	upgradeEarlier(t, t.TempDir(), atFirstTrial, first, second)
	first.change(func() { first.off = true })
	if got := upgradeEarlier(t, t.TempDir(), nil, first, second); got["second"] != WentBack {
		t.Errorf("the outcomes are %v", got)
	}
}

func TestNoTrialBeginsIfTheHoldersThatAnswerCannotKeepWordOfIt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for full, want := range map[bool]Outcome{false: Done, true: Skipped} {
		first, second := newEarlierHost(t, "first"), newEarlierHost(t, "second")
		first.holds, second.holds = true, true
		second.change(func() { second.full = full })
		if got := upgradeEarlier(t, t.TempDir(), nil, first, second); got["first"] != want {
			t.Errorf("the outcomes are %v, and the first should be %s", got, want)
		}
	}
}

func TestATraceBlamesNoHostThatWasOffAllAlong(t *testing.T) {
	t.Parallel()
	first, second, display := newEarlierHost(t, "first"), newEarlierHost(t, "second"), newEarlierHost(t, "display")
	display.change(func() { display.off = true })
	dir := t.TempDir()
	upgradeEarlier(t, dir, atFirstTrial, first, second, display)
	if got := upgradeEarlier(t, dir, nil, first, second, display); got["first"] != Done || got["second"] != Done {
		t.Errorf("the outcomes are %v", got)
	}
}

func TestATraceGoesOnceTheTrialsAreOver(t *testing.T) {
	t.Parallel()
	first, second := newEarlierHost(t, "first"), newEarlierHost(t, "second")
	second.change(func() { second.state.Obstacle = "it is busy" })
	if got := upgradeEarlier(t, t.TempDir(), nil, first, second); got["first"] != Done {
		t.Fatalf("the first outcomes are %v", got)
	}
	first.change(func() { first.off = true })
	second.change(func() { second.state.Obstacle = "" })
	if got := upgradeEarlier(t, t.TempDir(), nil, first, second); got["second"] != Done {
		t.Errorf("the outcomes are %v", got)
	}
}
