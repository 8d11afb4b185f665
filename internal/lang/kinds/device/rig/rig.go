// Package rig lets a test run one device component by hand, without a host.
package rig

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
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

const Patience = 20 * time.Second

// Rig runs the component named "it" by hand, as both its Site and its Context. It may read "in",
// which carries strings.
type Rig struct {
	component.Context
	component.Instance
	T             *testing.T
	Program       *shape.Program
	Shape         shape.Component
	ComponentName string
	// BodyName is set for one that was recovered from the test's own.
	BodyName string
	Folder   string
	Secrets  map[string]string
	State    map[string]component.Value
	Emitted  []string
	Handed   []component.Value
	// Lapsed is what an action's Lease returns.
	Lapsed  error
	Elapsed time.Duration
	// Stepped is the sum of the corrections to its time.
	Stepped time.Duration
	// OnBookmark, if set, is called by the source with each bookmark that it sets.
	OnBookmark func(text string)
}

func Compile(block string) (*shape.Program, error) { return compile(version.Newest, nil, block) }

func compile(language version.Number, files map[string][]byte, block string) (*shape.Program, error) {
	return program.Dialect{Language: language, AsWritten: true}.Compile("test.hcl", []byte("input \"in\" { type = string }\n"+strings.ReplaceAll(block, " ; ", "\n")), kinds.Builtin(), program.Among(files))
}

// New takes a block in which " ; " stands for a line break.
func New(t *testing.T, block string, args ...any) *Rig {
	t.Helper()
	return build(t, version.Newest, nil, fmt.Sprintf(block, args...))
}

// Former is New for a block that was deployed before version 4.
func Former(t *testing.T, block string, args ...any) *Rig {
	t.Helper()
	return build(t, 0, nil, fmt.Sprintf(block, args...))
}

// WithFiles is New for a block that names files.
func WithFiles(t *testing.T, files map[string][]byte, block string, args ...any) *Rig {
	t.Helper()
	return build(t, version.Newest, files, fmt.Sprintf(block, args...))
}

func build(t *testing.T, language version.Number, files map[string][]byte, block string) *Rig {
	t.Helper()
	p, err := compile(language, files, block)
	if err != nil {
		t.Fatal(err)
	}
	c := slices.IndexFunc(p.Components, func(c shape.Component) bool { return c.Name == "it" })
	r := &Rig{
		Instance: program.Load(p, kinds.Builtin())[c], T: t, Program: p, Shape: p.Components[c], Folder: t.TempDir(),
		Secrets: map[string]string{"key": "Bearer hunter2hunter2"}, State: map[string]component.Value{},
	}
	if r.Err != nil {
		t.Fatal(r.Err)
	}
	return r
}

func (r *Rig) Body() string      { return cmp.Or(r.BodyName, r.T.Name()) }
func (r *Rig) Host() string      { return "pi" }
func (r *Rig) Component() string { return cmp.Or(r.ComponentName, "it") }

func (r *Rig) Path(name string) (string, error) {
	if filepath.IsAbs(name) {
		return name, nil
	}
	return filepath.Join(r.Folder, name), nil
}

func (r *Rig) Command([]string) error { return nil }

func (r *Rig) Dial(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func (r *Rig) Secret(name string) (string, error) {
	if secret, ok := r.Secrets[name]; ok {
		return secret, nil
	}
	return "", errors.New("no such secret")
}

func (r *Rig) Now() time.Time                      { return time.Unix(0, 0).Add(r.Elapsed + r.Stepped) }
func (r *Rig) Hand(v component.Value)              { r.Handed = append(r.Handed, v) }
func (r *Rig) Store(key string, v component.Value) { r.State[key] = v }

func (r *Rig) Evaluator() *expr.Evaluator { return new(expr.Evaluator) }

func (r *Rig) Stamp(at time.Time) component.Stamp {
	return component.Stamp{Nanos: at.Add(-r.Stepped).UnixNano(), Epoch: 1}
}

func (r *Rig) When(stamp component.Stamp) time.Time { return time.Unix(0, stamp.Nanos).Add(r.Stepped) }

func (r *Rig) Load(key string) (component.Value, bool) {
	v, ok := r.State[key]
	return v, ok
}

func (r *Rig) Emit(port int, v component.Value) {
	r.Emitted = append(r.Emitted, string(r.Ports[port].AppendJSON(nil, v)))
}

func (r *Rig) Probe() error {
	if prober, ok := r.Source.(component.Prober); ok {
		return prober.Probe(r)
	}
	return r.Effect.(component.Prober).Probe(r)
}

// Act passes a value through an effect, and returns the first error.
func (r *Rig) Act(text string) error {
	v, err := r.From[0].ParseText(text)
	if err == nil {
		err = r.Processor.Process(r, 0, v)
	}
	if err != nil {
		return err
	}
	return r.CarryOut()
}

// CarryOut acts on the last order, and reads its answers.
func (r *Rig) CarryOut() error {
	results, err := r.Effect.Act(r.T.Context(), r, component.Action{
		Value: r.Handed[len(r.Handed)-1], Token: "t0k", Epoch: 3, Seq: uint64(len(r.Handed)), Lease: func() error { return r.Lapsed },
	})
	flusher := r.Effect.(interface {
		Flush(context.Context, component.Site, func() error) error
	})
	if lost := flusher.Flush(r.T.Context(), r, func() error { return r.Lapsed }); err == nil {
		err = lost
	}
	for _, result := range results {
		err = errors.Join(err, r.Inbox.Check(result), r.Processor.Process(r, component.Inbox, result))
	}
	return err
}

// Fate names what an error from act says about the action.
func Fate(err error) string {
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

func (r *Rig) Expect(text, want string) error {
	r.T.Helper()
	err := r.Act(text)
	if Fate(err) != want {
		r.T.Fatalf("%.40q: %s (%v), want %s", text, Fate(err), err, want)
	}
	return err
}

func Receive[T any](t *testing.T, c <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-c:
	case <-time.After(Patience):
		t.Fatal("nothing arrived")
	}
	return v
}

func Equal(t *testing.T, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func Mentions(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
		t.Fatalf("got error %v, want one with %q and no secret", err, want)
	}
}

var must = testkit.Must

func (r *Rig) Lines(name string) []string {
	data, err := os.ReadFile(filepath.Join(r.Folder, name))
	must(r.T, err)
	return strings.Split(strings.TrimSuffix(string(data), "\n"), "\n")
}

func (r *Rig) Eventually(what string, holds func() bool) {
	r.T.Helper()
	testkit.Poller(10*time.Millisecond, Patience)(r.T, what, holds)
}

func (r *Rig) Report(cause string) { r.Emitted = append(r.Emitted, "error: "+cause) }

func (r *Rig) Delete(key string) { delete(r.State, key) }

// Edited returns the rig that follows r after a deploy.
func (r *Rig) Edited(block string, args ...any) *Rig {
	return r.EditedAt(version.Newest, block, args...)
}

// EditedAt is Edited for a deploy in some language.
func (r *Rig) EditedAt(language version.Number, block string, args ...any) *Rig {
	next := build(r.T, language, nil, fmt.Sprintf(block, args...))
	next.State, next.Emitted, next.Handed, next.Folder = r.State, r.Emitted, r.Handed, r.Folder
	return next
}

// Hear gives an input's Processor a message in JSON.
func (r *Rig) Hear(format string, args ...any) {
	v, err := r.Inbox.ParseJSON(fmt.Appendf(nil, format, args...))
	must(r.T, err)
	must(r.T, r.Processor.Process(r, component.Inbox, v))
}

// Waits hands a value, as text or else as JSON, to a block, and returns the rig of the block that a deploy has put in its place.
func Waits(t *testing.T, text, before, after string) *Rig {
	r := New(t, "%s", before)
	v, err := r.From[0].ParseText(text)
	if err != nil {
		v, err = r.From[0].ParseJSON([]byte(text))
	}
	must(t, err)
	must(t, r.Processor.Process(r, 0, v))
	return r.Edited("%s", after)
}

// Taken returns what a block saves for one reading, or for its answer to "hall".
func Taken(t *testing.T, block string) component.Value {
	r := New(t, "%s", block)
	if r.Source != nil {
		must(t, os.WriteFile(filepath.Join(r.Folder, "a"), []byte("/a"), 0o600))
		return Receive(t, r.Start().Readings).Value
	}
	v, err := r.From[0].ParseText("hall")
	must(t, err)
	must(t, r.Processor.Process(r, 0, v))
	results, err := r.Effect.Act(t.Context(), r, component.Action{Value: r.Handed[0], Lease: func() error { return nil }})
	must(t, err)
	return results[0]
}
