package device_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

const patience = 20 * time.Second

// rig runs the component named "it" by hand, as both its Site and its Context. It may read "in",
// which carries strings.
type rig struct {
	component.Context
	component.Instance
	t     *testing.T
	shape shape.Component
	name  string
	// body is set for one that was recovered from the test's own.
	body    string
	folder  string
	secrets map[string]string
	state   map[string]component.Value
	emitted []string
	handed  []component.Value
	// lapsed is what an action's Lease returns.
	lapsed  error
	elapsed time.Duration
	// stepped is the sum of the corrections to its time.
	stepped time.Duration
}

func compile(block string) (*shape.Program, error) {
	return program.Compile("test.hcl", []byte("input \"in\" { type = string }\n"+strings.ReplaceAll(block, " ; ", "\n")), kinds.Builtin(), nil)
}

// newRig takes a block in which " ; " stands for a line break.
func newRig(t *testing.T, block string, args ...any) *rig {
	t.Helper()
	p, err := compile(fmt.Sprintf(block, args...))
	if err != nil {
		t.Fatal(err)
	}
	c := slices.IndexFunc(p.Components, func(c shape.Component) bool { return c.Name == "it" })
	r := &rig{
		Instance: program.Load(p, kinds.Builtin())[c], t: t, shape: p.Components[c], folder: t.TempDir(),
		secrets: map[string]string{"key": "Bearer hunter2hunter2"}, state: map[string]component.Value{},
	}
	if r.Err != nil {
		t.Fatal(r.Err)
	}
	return r
}

func (r *rig) Body() string      { return cmp.Or(r.body, r.t.Name()) }
func (r *rig) Host() string      { return "pi" }
func (r *rig) Component() string { return cmp.Or(r.name, "it") }

func (r *rig) Path(name string) (string, error) {
	if filepath.IsAbs(name) {
		return name, nil
	}
	return filepath.Join(r.folder, name), nil
}

func (r *rig) Command([]string) error { return nil }

func (r *rig) Dial(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func (r *rig) Secret(name string) (string, error) {
	if secret, ok := r.secrets[name]; ok {
		return secret, nil
	}
	return "", errors.New("no such secret")
}

func (r *rig) Now() time.Time                      { return time.Unix(0, 0).Add(r.elapsed + r.stepped) }
func (r *rig) Hand(v component.Value)              { r.handed = append(r.handed, v) }
func (r *rig) Store(key string, v component.Value) { r.state[key] = v }

func (r *rig) Stamp(at time.Time) component.Stamp {
	return component.Stamp{Nanos: at.Add(-r.stepped).UnixNano(), Epoch: 1}
}

func (r *rig) When(stamp component.Stamp) time.Time { return time.Unix(0, stamp.Nanos).Add(r.stepped) }

func (r *rig) Load(key string) (component.Value, bool) {
	v, ok := r.state[key]
	return v, ok
}

func (r *rig) Emit(port int, v component.Value) {
	r.emitted = append(r.emitted, string(r.Ports[port].AppendJSON(nil, v)))
}

func (r *rig) probe() error {
	if prober, ok := r.Source.(component.Prober); ok {
		return prober.Probe(r)
	}
	return r.Effect.(component.Prober).Probe(r)
}

// act passes a value through an effect, and returns the first error.
func (r *rig) act(text string) error {
	v, err := r.From[0].ParseText(text)
	if err == nil {
		err = r.Processor.Process(r, 0, v)
	}
	if err != nil {
		return err
	}
	return r.carryOut()
}

// carryOut acts on the last order, and reads its answers.
func (r *rig) carryOut() error {
	results, err := r.Effect.Act(r.t.Context(), r, component.Action{
		Value: r.handed[len(r.handed)-1], Token: "t0k", Epoch: 3, Seq: uint64(len(r.handed)), Lease: func() error { return r.lapsed },
	})
	flusher := r.Effect.(interface {
		Flush(context.Context, component.Site, func() error) error
	})
	if lost := flusher.Flush(r.t.Context(), r, func() error { return r.lapsed }); err == nil {
		err = lost
	}
	for _, result := range results {
		err = errors.Join(err, r.Inbox.Check(result), r.Processor.Process(r, component.Inbox, result))
	}
	return err
}

// fate names what an error from act says about the action.
func fate(err error) string {
	switch {
	case err == nil:
		return "done"
	case errors.Is(err, component.ErrNotDone):
		return "not done"
	case errors.Is(err, component.ErrFailed):
		return "failed"
	default:
		return "unsure"
	}
}

func (r *rig) expect(text, want string) error {
	r.t.Helper()
	err := r.act(text)
	if fate(err) != want {
		r.t.Fatalf("%.40q: %s (%v), want %s", text, fate(err), err, want)
	}
	return err
}

// run is one call of a source's Run.
type run struct {
	*rig
	readings chan reading
	ended    chan error
	stop     func()
}

type reading struct {
	value   component.Value
	settled func(bool)
}

func (r *rig) start() *run {
	ctx, cancel := context.WithCancel(r.t.Context())
	s, returned := &run{rig: r, readings: make(chan reading, 1000), ended: make(chan error, 1)}, make(chan struct{})
	go func() {
		defer close(returned)
		s.ended <- r.Source.Run(ctx, r, func(v component.Value, settled func(bool)) {
			select {
			case s.readings <- reading{v, settled}:
			case <-ctx.Done():
			}
		})
	}()
	s.stop = func() {
		cancel()
		<-returned
	}
	r.t.Cleanup(s.stop)
	return s
}

// take processes the next reading, and returns its callback and the Processor's error.
func (s *run) take() (func(bool), error) {
	s.t.Helper()
	next := receive(s.t, s.readings)
	if err := s.Inbox.Check(next.value); err != nil {
		s.t.Fatal(err)
	}
	return next.settled, s.Processor.Process(s.rig, component.Inbox, next.value)
}

// save takes and settles readings.
func (s *run) save(count int) {
	s.t.Helper()
	for range count {
		settled, err := s.take()
		if err != nil {
			s.emitted = append(s.emitted, "error")
		}
		if settled != nil {
			settled(true)
		}
	}
}

func receive[T any](t *testing.T, c <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-c:
	case <-time.After(patience):
		t.Fatal("nothing arrived")
	}
	return v
}

func equal(t *testing.T, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func mentions(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
		t.Fatalf("got error %v, want one with %q and no secret", err, want)
	}
}

var must = testkit.Must

func (r *rig) lines(name string) []string {
	data, err := os.ReadFile(filepath.Join(r.folder, name))
	must(r.t, err)
	return strings.Split(strings.TrimSuffix(string(data), "\n"), "\n")
}

func (r *rig) eventually(what string, holds func() bool) {
	r.t.Helper()
	testkit.Poller(10*time.Millisecond, patience)(r.t, what, holds)
}

// interrupt runs the source until it has offered some readings, and saves all that it offers before it returns.
func (r *rig) interrupt(after int) {
	ctx, cancel := context.WithCancel(r.t.Context())
	defer cancel()
	var mu sync.Mutex
	over := false
	_ = r.Source.Run(ctx, r, func(v component.Value, settled func(bool)) {
		mu.Lock()
		defer mu.Unlock()
		if over {
			return
		}
		if after--; after == 0 {
			cancel()
		}
		if err := r.Processor.Process(r, component.Inbox, v); err == nil && settled != nil {
			settled(true)
		}
	})
	mu.Lock()
	defer mu.Unlock()
	over = true
}
