package host

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/core/admission"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/host/hooktally"
	"github.com/hearthnet/bodyline/internal/host/store"
)

// ErrStopped means that a Body's member is not running, or stopped before it could do as asked.
var ErrStopped = errors.New("this host's member is not running")

// Body is a host's membership of one Body. It outlasts the Members that come and go beneath it,
// and is safe for concurrent use.
type Body struct {
	host   *Host
	worker *worker
	id     ident.Body
	share  uint64
	logger *slog.Logger
	// admission is empty on the Body's founder.
	admission admission.Chain
	allowance atomic.Pointer[allow.Allowance]
	// servesMQTT is set once it has a listener for devices here.
	servesMQTT atomic.Bool
	reviewing  sync.Mutex
	// further is the membership's.
	further atomic.Pointer[map[string]replica.Position]
	// needs is the Body's version, once a Member has found it too new for this build. Only the supervisor uses it.
	needs version.Number
	usage
	logged logRation
	estate runningActions
	// refusals reads its file at the first call.
	refusals func() *hooktally.Book

	ctx    context.Context
	cancel context.CancelFunc
	// retired is closed when the supervisor has finished.
	retired chan struct{}
	hurry   chan struct{}
	// started is called once the transport knows whom to let in.
	started func()

	// life is the newest MemberRun, which may be starting or over.
	memberRun atomic.Pointer[MemberRun]
	state     atomic.Pointer[bodyState]
	// Lab conditions can freeze a Body, and soon afterwards mute it.
	frozen, muted atomic.Bool
}

// bodyState is what a Body shows at one moment. Only its worker replaces it.
type bodyState struct {
	view    *view.View
	program *body.Program
	// running is nil between Lives.
	running  *MemberRun
	replaced chan struct{}
}

func newBody(h *Host, w *worker, m membership) *Body {
	b := &Body{
		host: h, worker: w, id: m.View.Body, share: m.Share, admission: m.Admission,
		logger:  h.logger.With("body", m.View.Body.Short()),
		retired: make(chan struct{}), hurry: make(chan struct{}, 1),
	}
	b.ctx, b.cancel = context.WithCancel(h.ctx)
	b.refusals = sync.OnceValue(b.openRefusals)
	b.state.Store(&bodyState{view: m.View, replaced: make(chan struct{})})
	b.further.Store(&m.Further)
	h.noteVersion(m.View.Version)
	b.Review()
	b.frozen.Store(h.lab != nil && h.lab.stops(b.id))
	return b
}

// ID returns the Body's identity.
func (b *Body) ID() ident.Body { return b.id }

// View returns the newest view that the host knows. It is never nil.
func (b *Body) View() *view.View { return b.state.Load().view }

// Program returns the newest program that the host has built, or nil.
func (b *Body) Program() *body.Program { return b.state.Load().program }

// Current returns the running Member's MemberRun, or nil.
func (b *Body) Current() *MemberRun { return b.state.Load().running }

// Changed returns a channel that is closed at the next change of View, Program or Current.
// Take it before reading them.
func (b *Body) Changed() <-chan struct{} { return b.state.Load().replaced }

// Await waits until a Member is running.
func (b *Body) Await(ctx context.Context) (*MemberRun, error) {
	for {
		state := b.state.Load()
		if state.running != nil {
			return state.running, nil
		}
		select {
		case <-state.replaced:
		case <-b.ctx.Done():
			return nil, ErrStopped
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Call is MemberRun.Call on the current MemberRun. It returns ErrStopped if there is none.
func (b *Body) Call(ctx context.Context, f func(*body.Member)) error {
	l := b.Current()
	if l == nil {
		return ErrStopped
	}
	return l.Call(ctx, f)
}

// SaveView returns once the host's folder has all that View has shown, but for the plan.
func (b *Body) SaveView() error { return b.host.saver.flushBody(b.id) }

func (b *Body) save(view *view.View) {
	b.host.saver.note(membership{View: view, Share: b.share, Admission: b.admission, Further: *b.further.Load()})
}

// noteFurther keeps what a recovery must know, since by then the other survivors may be stopped.
func (b *Body) noteFurther(seen map[string]replica.Position) {
	before := *b.further.Load()
	further := map[string]replica.Position{}
	maps.Copy(further, before)
	if maps.Copy(further, seen); !maps.Equal(further, before) {
		b.further.Store(&further)
		b.save(b.View())
	}
}

func (b *Body) publish(view *view.View, program *body.Program, running *MemberRun) {
	if worthSaving(b.View(), view) {
		b.save(view)
		b.host.noteVersion(view.Version)
	}
	old := b.state.Swap(&bodyState{view: view, program: program, running: running, replaced: make(chan struct{})})
	close(old.replaced)
	if running != nil && b.keeps(old.view) != b.keeps(view) {
		running.post(running.declare)
	}
	if b.memoryAllowance() > 0 && (hasModules(program) || hasModules(old.program)) {
		b.host.budget.review()
	}
}

// supervise keeps a Member running until the Body is forgotten or the host stops.
func (b *Body) supervise() {
	defer close(b.retired)
	defer func() { b.Refusals().Close() }()
	defer b.estate.abandon()
	defer b.takeSeat()()
	var retry backoff
	for b.ctx.Err() == nil {
		var m *mount
		if b.host.keepsLog(b.View()) {
			if m = b.host.storage.acquire(b.ctx); m == nil {
				return
			}
		}
		cause := b.live(b.keepOverruled(m))
		b.started() // even if it could not
		b.dropIfRemoved(m)
		if errors.Is(cause, store.ErrNoRoom) {
			b.host.measureDisk() // or the next Member would try the same write
		}
		if tooNew, is := errors.AsType[version.TooNew](cause); is {
			b.needs = tooNew.Needed
		} else if !errors.Is(cause, errRemount) { // the storage paces its own retries
			b.pauseAfter(cause, &retry)
		}
	}
}

// errRemount ends a MemberRun whose storage has come or gone.
var errRemount = errors.New("the member's storage changed")

// live runs one MemberRun, on m unless that is nil, and returns why it ended.
func (b *Body) live(m *mount) error {
	var unmounted <-chan struct{}
	if m != nil {
		unmounted = m.gone
	}
	l := newMemberRun(b, m)
	b.memberRun.Store(l)
	b.worker.schedule(l)
	select {
	case <-l.done:
	case <-unmounted:
		l.end(errRemount)
	case <-b.ctx.Done():
		l.end(ErrStopped)
	}
	<-l.done
	// The next Member must not find its predecessor still writing.
	l.background.Wait()
	b.host.budget.promises.set(b.share, 0)
	return errors.Join(*l.cause.Load(), m.disown(b.share, *l.cause.Load()))
}

// backoff spaces out attempts at something that keeps failing. The first retry is at once,
// and a long spell without failure earns that again.
type backoff struct {
	pause time.Duration
	last  time.Time
}

func (b *backoff) wait(ctx context.Context) {
	if time.Since(b.last) > 30*time.Second {
		b.pause = 0
	} else {
		b.pause = min(max(2*b.pause, 100*time.Millisecond), 8*time.Second)
		within(ctx.Done(), b.pause/2+rand.N(b.pause/2))
	}
	b.last = time.Now()
}

// Host is the host that the Body runs on.
func (b *Body) Host() *Host { return b.host }
