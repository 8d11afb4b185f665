// Package coretest stands in for the world in tests of one part of the core.
//
// Only tests import it.
package coretest

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/unpack"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// Env has a clock that moves only when told to, runs what is posted at once, and counts what is sent.
type Env struct {
	Clock time.Duration
	// Backlog is what every link has yet to take.
	Backlog int
	SentTo  map[ident.Key]int
	// Ages has the hosts that are connected.
	Ages map[ident.Key]time.Duration
	jobs []func()
}

func (e *Env) Connected(to ident.Key) (time.Duration, bool) {
	age, connected := e.Ages[to]
	return age, connected
}

// Finish runs what has been given to Go, and what that gives it.
func (e *Env) Finish() {
	for ; len(e.jobs) > 0; e.jobs = e.jobs[1:] {
		e.jobs[0]()
	}
}

func (e *Env) Now() time.Duration                       { return e.Clock }
func (e *Env) Wall() time.Time                          { return time.Unix(1_800_000_000, 0).Add(e.Clock) }
func (*Env) Random() uint64                             { return 1 << 20 }
func (e *Env) Send(to ident.Key, _ []byte, _ wire.Lane) { e.SentTo[to]++ }
func (*Env) Turn() (spent, slice time.Duration)         { return 0, time.Second }
func (*Env) RoundTrip(ident.Key) time.Duration          { return 0 }
func (*Env) Called(int)                                 {}
func (*Env) Apart(_, _ func())                          {}
func (e *Env) Unsent(ident.Key, wire.Lane) int          { return e.Backlog }
func (e *Env) Go(work, then func())                     { e.jobs = append(e.jobs, work, then) }
func (*Env) Post(f func())                              { f() }
func (*Env) Changed()                                   {}
func (*Env) Restart(error)                              {}
func (*Env) Log(string, ...any)                         {}

// Member returns a member without a disk or peers.
func Member() (*local.Facts, *peers.Set, *Env) {
	env := &Env{SentTo: map[ident.Key]int{}}
	m := &local.Facts{Env: env, Tuning: local.Tuning{}.WithDefaults()}
	m.Blobs, _ = blob.Open(blob.Config{Owner: blobOwner{env: env}, Files: blob.Files{PieceBytes: m.Tuning.PieceBytes}}) // fails only with a disk
	m.Unpack = &unpack.Set{Store: m.Blobs}
	return m, peers.NewSet(m), env
}

type blobOwner struct {
	blob.Owner
	env *Env
}

func (o blobOwner) Now() time.Duration { return o.env.Clock }
func (blobOwner) WakeAt(time.Duration) {}

// Looped takes the messages that a member has sent itself.
func Looped(set *peers.Set) (messages [][]byte) {
	set.Drain(func() bool { return true }, func(_ *peers.Peer, message []byte) { messages = append(messages, message) })
	return messages
}

// log is that of a member which never restarts, and so reads back no entries.
type log struct {
	disk.Log
	meta []byte
}

func (l *log) Load() ([]byte, []disk.Extent, error)  { return l.meta, nil, nil }
func (l *log) Append(b disk.Batch, done func(error)) { l.meta = b.Meta; done(nil) }
func (l *log) Prove() error                          { return nil }
func (l *log) Trim(uint64)                           {}

// Storage returns an empty disk for a member that never restarts.
func Storage() disk.Storage {
	return disk.Storage{Log: &log{}, State: testkit.Memory{}, Blobs: testkit.Blobs{}}
}

// Holder returns the only holder of a new Body. Its replica has not started.
func Holder(t *testing.T) (*local.Facts, *peers.Set) {
	m, set, env := Member()
	env.Clock, m.Now, m.Key = time.Hour, time.Hour, ident.Key{1}
	storage, founder := Storage(), view.Member{Name: "a", Key: m.Key, Offers: []string{view.Storage}, Newest: version.Newest}
	v, err := replica.Found(storage, m.Tuning.PieceBytes, record.Found{Nonce: 1, Founder: founder}, 1, nil, "")
	testkit.Must(t, err)
	m.SetView(v)
	m.Self = view.Host{Member: v.Members[0].ID, Boot: 1}
	m.Replica, err = replica.Open(replica.Config{Owner: owner{env: env}, Storage: storage, Boot: 1, Witnesses: &replica.Witnesses{}})
	testkit.Must(t, err)
	return m, set
}

type owner struct {
	replica.Owner
	env *Env
}

func (o owner) Now() time.Duration   { return o.env.Clock }
func (owner) Post(func())            {}
func (owner) Strain() replica.Strain { return replica.Strain{} }

// LedgerWithValues returns a ledger whose one input has been sent a value of each size.
func LedgerWithValues(t *testing.T, sizes ...int) *ledger.Ledger { return withValues(t, nil, sizes) }

// LedgerWithBacklog is LedgerWithValues, with those on its disk.
func LedgerWithBacklog(t *testing.T, sizes ...int) *ledger.Ledger {
	state := testkit.Memory{}
	saved := withValues(t, state, sizes)
	checkpoint := saved.BeginCheckpoint()
	testkit.Must(t, checkpoint.Write(state))
	saved.EndCheckpoint(checkpoint)
	return saved
}

func withValues(t *testing.T, state disk.Reader, sizes []int) *ledger.Ledger {
	saved, err := ledger.New(state, 0, record.Found{Founder: view.Member{Name: "a", Offers: []string{view.Storage}, Newest: version.Newest}}, 1)
	if err != nil {
		t.Fatal(err)
	}
	apply := func(rec []byte) (result record.Result) {
		saved.Apply(saved.Index+1, 1, wire.AppendBytes(record.BeginEntry(nil, 1, 0), rec), func(r record.Result, rejection *record.Rejection) {
			if result = r; rejection != nil {
				t.Fatal(rejection)
			}
		})
		return result
	}
	input := shape.Component{Name: "in", Kind: "input", Edge: shape.Input, Inbox: "bytes", Ports: []shape.Port{{Type: "bytes"}}}
	apply(saved.Encode(record.Command{Deploy: &record.Deploy{Program: &shape.Program{Components: []shape.Component{input}}}}))
	sender := apply(saved.Encode(record.Command{OpenSender: &record.OpenSender{Input: "in", Nonce: 1}})).Sender.ID
	for i, size := range sizes {
		values := wire.AppendBytes(nil, make([]byte, size))
		apply(record.Send{Sender: sender, TypeTag: graph.TypeTag("bytes"), First: uint64(i + 1), Count: 1, Values: values}.Append(nil))
	}
	return saved
}
