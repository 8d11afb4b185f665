package host

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/edge"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/host/schedule"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// MemberRun is one Member, from its start to its end. Its exported methods are safe for concurrent use.
type MemberRun struct {
	body   *Body
	worker *worker
	// First is set if the Body has had no other in this process.
	First bool
	// mount is nil if the member keeps no log.
	mount    *mount
	endpoint *transport.Endpoint
	// listing orders changes to whether the endpoint is hidden.
	listing sync.Mutex

	// cause is set once the MemberRun must end, and done is closed when it has.
	cause      atomic.Pointer[error]
	done       chan struct{}
	background sync.WaitGroup
	// places has room for each of its components that may be working apart at once.
	places chan struct{}

	turns atomic.Uint64
	// opening keeps the loop off it until its Member is made.
	opening atomic.Bool

	// task is used as package schedule says, with worker.mu for the lock.
	task schedule.Task

	// The rest is used only on the loop.
	member   *body.Member
	edges    *edge.Edges
	channels map[ident.Key]*transport.Channel
	peers    map[ident.Key][]string
	// followed has the relays that the endpoint was last given.
	followed view.Settings
	// renewing is set while it tries to replace the secret for those.
	renewing bool
	offers   []string
	declines bool
	outside  bool
	changed  bool
	unable   map[string]string
	leaving  bool
	noticed  uint64
	loans    loans
	draw     credit.Draw
}

// newMemberRun may take long, and is not for the loop.
func newMemberRun(b *Body, m *mount) *MemberRun {
	l := &MemberRun{
		body: b, worker: b.worker, mount: m, First: b.memberRun.Load() == nil,
		done:     make(chan struct{}),
		places:   newBodyPlaces(),
		loans:    loans{from: b.host.budget.arrears},
		draw:     credit.Draw{From: &b.host.budget.timers},
		channels: map[ident.Key]*transport.Channel{},
	}
	l.task.Owner = l
	l.task.Start(schedule.Event{Call: l.begin})
	l.opening.Store(true)
	defer l.opening.Store(false)
	l.open()
	l.endpoint = b.host.transport.Open(b.id, (*receiver)(l))
	return l
}

// Do runs f on the Member's loop, in order of posting, unless the MemberRun ends first.
// f must not block.
func (l *MemberRun) Do(f func(*body.Member)) { l.post(func() { f(l.member) }) }

// Call is Do, and waits for f to return. After an error, f has returned or will never run.
func (l *MemberRun) Call(ctx context.Context, f func(*body.Member)) error {
	var claimed atomic.Bool
	returned := make(chan struct{})
	l.Do(func(m *body.Member) {
		if claimed.CompareAndSwap(false, true) {
			f(m)
			close(returned)
		}
	})
	select {
	case <-returned:
	case <-l.done:
	case <-ctx.Done():
		if claimed.CompareAndSwap(false, true) {
			return ctx.Err()
		}
	}
	select {
	case <-returned:
	case <-l.done:
	}
	if !isClosed(returned) {
		return ErrStopped
	}
	return nil
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// Done is closed when the MemberRun is over. Callbacks that are pending then may never be called.
func (l *MemberRun) Done() <-chan struct{} { return l.done }

func (l *MemberRun) post(f func()) { l.worker.post(l, schedule.Event{Call: f}) }

// end asks for the MemberRun to end before it handles anything more. The first cause stands.
func (l *MemberRun) end(cause error) {
	l.cause.CompareAndSwap(nil, &cause)
	l.worker.schedule(l)
}

func (l *MemberRun) ending() bool { return l.cause.Load() != nil }

// contain is deferred around a Member's code, so that a panic ends this MemberRun and no other.
func (l *MemberRun) contain() {
	if problem := recover(); problem != nil {
		l.body.logger.Error("the member failed and will restart", "panic", problem, "stack", string(debug.Stack()))
		l.end(fmt.Errorf("%w: %v", errPanic, problem))
	}
}

// open makes the Member, which replays its log. That is kept off the loop, where the members that have
// begun would wait for sixty others' replays at each step of their elections.
func (l *MemberRun) open() {
	defer l.contain()
	h, env := l.body.host, (*env)(l)
	if l.mount != nil {
		defer l.body.awaitReplay()()
	}
	if l.body.ctx.Err() != nil {
		l.end(ErrStopped)
		return
	}
	(*outages)(l).recall()
	var self view.Host
	config := body.Config{
		Key:       h.Key(),
		Opener:    h.identity.opener,
		View:      l.body.View(),
		Needs:     l.body.needs,
		Arrears:   &l.loans,
		SetsAside: true,
		Tuning:    body.Tuning{ReadableRemote: h.lab != nil && h.lab.current.Load().ReadableRemote},
		Load:      func(p *shape.Program) []component.Instance { return l.build(self, p) },
	}
	if config.Storage, config.NoStorage = l.mount.share(l.body.share); config.Storage != nil {
		config.Storage.Promise = func(bytes int64) int64 { return l.body.host.budget.promises.set(l.body.share, bytes) }
	}
	member, err := body.New(config, env)
	if err != nil {
		env.Restart(err)
		return
	}
	l.member, self = member, member.Self()
}

// begin is a MemberRun's first event.
func (l *MemberRun) begin() {
	h, env, member := l.body.host, (*env)(l), l.member
	l.leaving = h.leaving.Load()
	l.edges = edge.New(edge.Config{
		Member: member, Env: env, Devices: &edge.Goroutines{Post: env.Post, Lingering: &h.tasks}, Lasting: &edge.Goroutines{Post: l.body.estate.post},
		Resources: l.body.Resources(), AdmitLog: l.body.admitLog, Outages: (*outages)(l), Extra: h.options.Registry.Offers(),
		Unable: func(reasons map[string]string) {
			l.unable = reasons
			l.declare()
		},
	})
	l.body.estate.passTo(l)
	if l.leaving {
		l.edges.Drain(func() {})
	}
	env.Changed()
	l.declare()
	l.relist()
	l.catchUp()
	l.body.started()
}

// turn handles some events, and then gives the Member its round.
func (l *MemberRun) turn(events []schedule.Event) {
	defer l.contain()
	if l.turns.Add(1); l.member != nil {
		l.member.Prefetch()
	}
	for i := range events {
		if l.ending() {
			return
		}
		if e := &events[i]; e.Call != nil {
			e.Call()
		} else {
			l.receive(e.From.(*transport.Channel), e.Message)
		}
		l.worker.steps.Add(2)
	}
	if l.ending() || l.member == nil {
		return
	}
	due := l.member.Poll()
	if l.changed && !l.ending() {
		l.catchUp()
		due = 0
	}
	l.task.SetNeed(l.member.Mending(), l.member.CatchingUp())
	l.worker.scheduler.WakeAt(&l.task, due)
}

func (l *MemberRun) receive(c *transport.Channel, message []byte) {
	c.Done(len(message))
	l.member.Receive(c.Peer(), message)
}

// catchUp follows a change of View or Program.
func (l *MemberRun) catchUp() {
	l.changed = false
	h, view := l.body.host, l.member.View()
	if l.mount == nil && h.keepsLog(view) {
		l.end(errRemount)
		return
	}
	l.followRelays(view)
	l.reviewReach()
	if peers := peersOf(view, l.member.Former(), h.Key()); !reflect.DeepEqual(peers, l.peers) {
		l.peers = peers
		l.endpoint.SetPeers(peers)
		for key, c := range l.channels {
			l.member.PeerUp(key, c.Nonce())
			l.noteMember(c)
		}
	}
	if offers, declines := offersOf(view, h.Key()), l.body.declines(); !slices.Equal(offers, l.offers) || declines != l.declines {
		l.offers, l.declines = offers, declines
		l.declare()
	}
	l.edges.Changed()
}

// peersOf returns who is let in, and where to dial them. Former members are let in so that they
// can be told, but are not dialled, and a host that knows itself removed dials nobody.
func peersOf(view *view.View, former []ident.Key, self ident.Key) map[ident.Key][]string {
	peers := map[ident.Key][]string{}
	for _, key := range former {
		peers[key] = nil
	}
	removed := view.MemberByKey(self) == nil
	for _, m := range view.Members {
		if peers[m.Key] = slices.Concat(m.Addrs, relay.Addrs(view, m.Key)); removed {
			peers[m.Key] = nil
		}
	}
	delete(peers, self)
	return peers
}

// relist keeps the Body off the roster while it is in no state to answer.
func (l *MemberRun) relist() {
	l.listing.Lock()
	defer l.listing.Unlock()
	l.endpoint.Hide(l.worker.stuck.Load() || l.body.muted.Load())
}

// finish is a MemberRun's last act on the loop.
func (l *MemberRun) finish() {
	switch {
	case l.edges == nil:
	case l.body.ctx.Err() != nil || errors.Is(*l.cause.Load(), errPanic):
		l.contained(l.edges.Stop)
	default:
		l.contained(func() { l.body.estate.takeFrom(l) })
	}
	if l.member != nil {
		l.contained(l.member.Stop)
	}
	l.loans.release(l.loans.bytes)
	l.draw.Hold(0)
	l.endpoint.Close()
	l.body.publish(l.body.View(), l.body.Program(), nil)
	l.member, l.edges = nil, nil
	close(l.done)
}

func (l *MemberRun) contained(f func()) {
	defer l.contain()
	f()
}

var (
	errRestart = errors.New("the member asked to restart")
	errPanic   = errors.New("panic")
)
