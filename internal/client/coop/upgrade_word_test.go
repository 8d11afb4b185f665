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

// loneHost answers as a host does that is alone in its Body.
type loneHost struct {
	api.Contact
	mu    sync.Mutex
	state api.Installation
	has   []byte
	off   bool
	// holds makes it a holder, and full has it keep no word.
	holds, full bool
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newLoneHost(t *testing.T, name string) *loneHost {
	private, err := transport.NewPrivateKey()
	must(t, err)
	certificate, key, err := transport.Certificate(private)
	must(t, err)
	h := &loneHost{state: api.Installation{Release: "v1.0.0", Platform: signed.Platform, Stage: api.Steady}}
	server := httptest.NewUnstartedServer(h)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	server.StartTLS()
	t.Cleanup(server.Close)
	h.Contact = api.Contact{Name: name, Key: key, Addrs: []string{server.Listener.Addr().String()}}
	return h
}

func (h *loneHost) ServeHTTP(w http.ResponseWriter, r *http.Request) {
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
	case step == strconv.Itoa(len(h.has)):
		h.has = append(h.has, content...)
	case step == "word" && !h.full:
		var word api.Word
		_ = json.Unmarshal(content, &word)
		h.state.Word = word.Trial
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

func (h *loneHost) change(edit func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	edit()
}

// upgradeAll runs the command from a folder, until it ends or stop says so. It returns each host's last outcome.
func upgradeAll(t *testing.T, dir string, stop func(Result) bool, hosts ...*loneHost) map[string]Outcome {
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

func TestAnUpgradeThatIsResumedElsewhereCountsItsOnlyTrial(t *testing.T) {
	t.Parallel()
	first, second := newLoneHost(t, "first"), newLoneHost(t, "second")
	upgradeAll(t, t.TempDir(), atFirstTrial, first, second)
	first.change(func() { first.off = true })
	if got := upgradeAll(t, t.TempDir(), nil, first, second); got["second"] != WentBack {
		t.Errorf("the outcomes are %v", got)
	}
}

func TestNoTrialBeginsIfTheHoldersThatAnswerCannotKeepWordOfIt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for full, want := range map[bool]Outcome{false: Done, true: Skipped} {
		first, second := newLoneHost(t, "first"), newLoneHost(t, "second")
		first.holds, second.holds = true, true
		second.change(func() { second.full = full })
		if got := upgradeAll(t, t.TempDir(), nil, first, second); got["first"] != want {
			t.Errorf("the outcomes are %v, and the first should be %s", got, want)
		}
	}
}

func TestWordOfATrialBlamesNoHostThatWasOffAllAlong(t *testing.T) {
	t.Parallel()
	first, second, display := newLoneHost(t, "first"), newLoneHost(t, "second"), newLoneHost(t, "display")
	display.change(func() { display.off = true })
	dir := t.TempDir()
	upgradeAll(t, dir, atFirstTrial, first, second, display)
	if got := upgradeAll(t, dir, nil, first, second, display); got["first"] != Done || got["second"] != Done {
		t.Errorf("the outcomes are %v", got)
	}
}

func TestWordOfATrialGoesOnceTheTrialsAreOver(t *testing.T) {
	t.Parallel()
	first, second := newLoneHost(t, "first"), newLoneHost(t, "second")
	second.change(func() { second.state.Obstacle = "it is busy" })
	if got := upgradeAll(t, t.TempDir(), nil, first, second); got["first"] != Done {
		t.Fatalf("the first outcomes are %v", got)
	}
	first.change(func() { first.off = true })
	second.change(func() { second.state.Obstacle = "" })
	if got := upgradeAll(t, t.TempDir(), nil, first, second); got["second"] != Done {
		t.Errorf("the outcomes are %v", got)
	}
}
