package edge

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

const (
	// An effect that claims ahead claims only enough work to stay busy:
	// what it can do while savesAhead claims are saved, and within one lease.
	savesAhead = 4
	// However fast the device, the window is nearWindow, or enough for farRate values a second if that is more.
	nearWindow = 128
	farRate    = 2000
	// The window grows at most so many times in a round, since a few fast actions may be luck.
	growth = 16
)

// actRetry paces new attempts at an action.
var actRetry = pauses{100 * time.Millisecond, 10 * time.Second}

// effect drives one tenure of an effect. Each value of the outbox goes from waiting, through a
// round of actions, to outcomes, and is forgotten once the ledger has confirmed that.
//
// Claims and acknowledgements travel while actions run, each one at a time: two claims in
// flight could be saved in either order, and the lower would then undo the higher.
type effect struct {
	tenure

	following lane
	outbox    body.Subscription
	// next is the first value that has not been delivered here.
	next    uint64
	waiting []task
	polls   polls
	// leave tells the device that the tenure is over.
	leave func()

	claiming lane
	// asked is the furthest that the ledger may believe claimed. The lease covers values up to granted.
	asked, granted uint64
	lease          lease
	// renewal is busy until half the lease is gone. A round keeps its lease, as it may be connecting.
	renewal lane
	// window is how many values to have claimed and not yet acted on.
	window int

	// round is set while actions run, and resting is busy while none may.
	round   *round
	cancel  func()
	resting lane
	// done is the last value that needs no more attempts.
	done uint64
	// obstacle is why the last attempt failed, until that value is done. Each claim carries it.
	obstacle *record.Obstacle
	// unheeded is set if the obstacle is no fault, so that claims leave it out.
	unheeded bool
	// tried is the last value on which an attempt, here or in an earlier tenure, may have taken effect and is to be repeated.
	tried uint64
	// overran is a value whose action outlasted the lease. It is 0 again once the ledger shows that no successor had begun.
	overran uint64
	// suspected is the last value whose slow action has led to a probe.
	suspected uint64

	// early is the round's while one runs. Its values, up to furthest, must stay claimed, or a successor would repeat them.
	early    map[uint64]outcome
	furthest uint64

	outcomes []outcome
	acking   lane
	// acked counts the outcomes in the Ack that is under way. A repeat must be the same Ack.
	acked int

	// No action begins before restUntil, by the Env's clock. rest tells the ledger.
	restUntil time.Duration
	rest      record.Rest

	// unseen has the time of the last report of each possible loss.
	unseen map[string]time.Duration

	hasClaimed bool
	stage      stage
	// hung is set if an action has outlasted both its tenure and its timeout, and released once none is left.
	hung, released bool
	// resumption is set if the tenure began under an earlier Member.
	resumption *resumption
	// passed lists the early outcomes that have joined the others, for a late report.
	passed []uint64
}

// task is a value in the outbox.
type task struct {
	// epoch is that of the step that handed the value, and born is its birth.
	seq, epoch uint64
	first      record.Attempt
	born       view.Noted
	value      []byte
	// poll is nil unless the value is a poll, and skip is set if its round is to pass it over.
	poll *newestPoll
	skip bool
	// release is set on the last value of a chunk, and makes room for another.
	release func()
}

func newEffect(t tenure) *effect {
	f := &effect{tenure: t, next: 1, window: 1, early: map[uint64]outcome{}, unseen: map[string]time.Duration{}}
	if t.Wait {
		f.resting.pause(t.edges, cmp.Or(t.Lease, timing.FirstLease), f)
	}
	return f
}

func (f *effect) advance() {
	switch {
	case f.edges.stopped:
		return
	case f.ended:
		f.conclude()
	default:
		f.attend()
		f.follow()
		f.acknowledge()
		f.act()
		f.claim()
	}
	f.edges.checkDrained()
}

// end lets an action that has begun finish, since interrupting it would put it in doubt.
func (f *effect) end() {
	if f.round != nil && !f.ended {
		f.round.halt.Store(true)
		f.awaitAction()
	}
	f.ended = true
	if f.leave != nil {
		f.leave()
	}
	if f.outbox != nil {
		f.outbox.Close()
		f.outbox = nil
	}
}

func (f *effect) idle() bool {
	if f.ended {
		return f.finished()
	}
	return f.round == nil && len(f.outcomes) == 0 && f.asked <= f.done && !f.claiming.busy
}

func (f *effect) finished() bool { return f.stage == accounted && f.round == nil }

func (f *effect) abort() {
	f.end()
	if f.round != nil {
		f.cancel()
	}
	f.closeDevice(f.instance.Effect)
}

// follow subscribes to the outbox. After a failure it first works off what it has, so that one
// subscription's worth of values is all that is ever in memory.
func (f *effect) follow() {
	if f.outbox != nil || f.following.busy || len(f.waiting) > 0 || f.round != nil {
		return
	}
	request := body.Follow{Component: f.shape.Name, Outbox: true, Reader: f.ID, Next: f.next, Type: f.shape.Outbox}
	f.outbox = f.edges.Member.Follow(request, f.delivered, func(err *body.Error) {
		f.outbox = nil
		f.refused(&f.following, err)
	})
}

func (f *effect) delivered(chunk record.Chunk) {
	outbox := f.outbox
	if outbox == nil {
		return
	}
	f.following.succeeded()
	seq, births := chunk.First, make([]view.Noted, 0, chunk.Count)
	for count, origin := range chunk.Runs() {
		births = append(births, slices.Repeat([]view.Noted{origin.Birth.Noted}, count)...)
	}
	for value := range wire.Each(chunk.Values) {
		t := task{seq: seq, epoch: chunk.Epoch, first: chunk.FirstAttempt(seq), born: births[seq-chunk.First], value: value}
		if seq == chunk.Last() {
			t.release = func() {
				if f.outbox == outbox {
					outbox.Done(len(chunk.Values))
				}
			}
		}
		t.poll = f.notePoll(t)
		f.waiting = append(f.waiting, t)
		seq++
	}
	f.next = seq
	f.advance()
}

// refused handles a request that failed.
func (f *effect) refused(l *lane, err *body.Error) {
	if err.Code == body.Closed {
		f.end()
	} else {
		l.failed(f.edges, requestRetry, f)
	}
	f.advance()
}

// claim makes the ledger's record match what this host means to do next: it extends the claim,
// renews it, or gives it back.
func (f *effect) claim() {
	if f.claiming.busy {
		return
	}
	seq, sent := max(f.ambition(), f.furthest), f.edges.Env.Now()
	switch {
	case seq < f.asked && seq <= f.done:
		f.granted = seq
	case seq <= f.done:
		return
	case seq <= f.granted && f.round == nil && sent < f.lease.expires:
		return
	case seq <= f.granted && f.round != nil && sent < f.lease.renewAt:
		if !f.renewal.busy {
			f.renewal.pause(f.edges, f.lease.renewAt-sent, f)
		}
		return
	default:
		seq = max(seq, f.granted)
	}
	f.claiming.busy, f.hasClaimed, f.asked = true, true, max(f.asked, seq)
	claim := &record.Claim{Component: f.shape.Name, Tenure: f.ID, Seq: seq, Lease: f.lease.ask(sent, f.acting(sent)), Obstacle: f.hindrance(sent), Rest: f.rest}
	if f.shape.Repeatable {
		claim.Tried = new(f.tried)
	}
	claim.Resumable = f.edges.Lasting != nil
	f.lease.sent(claim.Lease)
	overran := f.overran
	f.edges.Member.Submit(record.Command{Claim: claim}, func(result record.Result, err *body.Error) {
		if err != nil {
			f.refused(&f.claiming, err)
			return
		}
		if f.overran == overran {
			f.overran = 0
		}
		if f.claiming.succeeded(); f.ended {
			return
		}
		f.asked, f.granted = seq, seq
		f.lease.grant(sent, f.edges.Env.Now(), claim.Lease)
		if f.round != nil {
			f.round.renewed.Store(int64(f.lease.expires))
		}
		f.passOver(result.Cursor)
		f.inherit(result.Duty)
		f.advance()
	})
}

// acting is for how long the present round has run.
func (f *effect) acting(now time.Duration) time.Duration {
	if f.round == nil {
		return 0
	}
	return now - f.round.began
}

// passOver lets go of the values up to seq: done here, confirmed by an earlier tenure, or given up.
func (f *effect) passOver(seq uint64) {
	f.done = max(f.done, seq)
	for len(f.waiting) > 0 && f.waiting[0].seq <= f.done {
		f.waiting[0].finish()
		f.waiting = f.waiting[1:]
	}
	if f.obstacle != nil && f.obstacle.Seq <= f.done {
		f.obstacle, f.resting.retry = nil, backoff{}
	}
}

// claimsAhead reports whether a tenure claims values while it acts on earlier ones. A host that is lost leaves all its
// claims in doubt, and nobody carries those out, so by default it claims only what it will begin at once.
func (t *tenure) claimsAhead() bool {
	claimer, ok := t.instance.Effect.(component.AheadClaimer)
	return t.shape.Repeatable || ok && claimer.ClaimsAhead()
}

// ambition is the last value that should be claimed now.
func (f *effect) ambition() uint64 {
	seq, room, oldest := f.done, f.window, uint64(0)
	if len(f.waiting) > 0 {
		oldest = f.waiting[0].seq
	}
	if f.round != nil {
		tasks := f.round.tasks
		seq, room, oldest = tasks[len(tasks)-1].seq, room-len(tasks), tasks[0].seq
	}
	ahead := f.claimsAhead()
	if f.resting.busy || !f.wanted() || f.round != nil && !ahead {
		return seq
	}
	if len(f.outcomes) > 0 {
		oldest = f.outcomes[0].seq
	}
	for _, t := range f.waiting {
		if room <= 0 || t.seq >= oldest+uint64(2*f.widestWindow()) {
			break
		}
		if seq = t.seq; ahead || f.willAct(t) {
			room--
		}
	}
	return seq
}

// willAct reports whether a value that is claimed now can be expected to get its action. Those that cannot share a claim.
// With a save for each, values could expire faster than they were reported, and no fresh one would ever have its turn.
func (f *effect) willAct(t task) bool {
	v := f.edges.view
	if t.isSuperseded() && !f.polls.isOwed(t) || f.ancestorMayHaveDone(v, t) {
		return false
	}
	return f.expiredAt(t, &v.Clock, f.edges.Member.Time().Add(2*f.lease.saving)) == nil
}

// widestWindow is how many values may be claimed ahead on the present link.
func (f *effect) widestWindow() int {
	return int(min(max(nearWindow, f.lease.saving*farRate/time.Second), record.MaxClaim/2))
}

// act starts a round. One that claims ahead takes up to half the window, so that the other half is claimed meanwhile.
func (f *effect) act() {
	now := f.edges.Env.Now()
	if f.round != nil || f.resting.busy || !f.wanted() || now >= f.lease.expires {
		return
	}
	count, most := 0, len(f.waiting)
	if f.claimsAhead() || f.obstacle != nil {
		most = min(most, (f.window+1)/2)
	}
	for count < most && f.waiting[count].seq <= f.granted {
		f.waiting[count].skip = f.skips(f.waiting[count])
		count++
	}
	if count == 0 {
		return
	}
	r := &round{
		tenure: f.tenure, tasks: f.waiting[:count:count], early: f.early, clock: f.edges.Env.Now, expires: f.lease.expires,
		view: f.edges.view, tried: f.tried,
		restUntil: f.restUntil, began: now, bodyTime: f.edges.Member.Time(), bodyClock: f.edges.Member.View().Clock,
	}
	r.acting.site = f.site
	r.renewed.Store(int64(f.lease.expires))
	f.round, f.waiting = r, f.waiting[count:]
	f.cancel = cmp.Or(f.edges.Lasting, f.edges.Devices).Go(r.perform, f.acted)
}

func (f *effect) acted() {
	r := f.round
	f.round = nil
	if f.edges.stopped {
		return
	}
	f.reportUnseen(r)
	count := len(r.outcomes)
	for _, t := range r.tasks[:count] {
		t.finish()
		f.polls.noteTurn(t)
		f.done = max(f.done, t.seq)
	}
	if count < len(r.tasks) {
		f.waiting = slices.Concat(r.tasks[count:], f.waiting)
	}
	f.outcomes = append(f.outcomes, r.outcomes...)
	f.tried, f.overran = max(f.tried, r.tried), cmp.Or(f.overran, r.overran)
	if count > 0 {
		f.resting.succeeded()
		f.window = f.windowAfter(count, r.took)
	}
	if wait := r.restUntil - f.edges.Env.Now(); r.restUntil > f.restUntil {
		f.restUntil, f.rest = r.restUntil, record.Rest{Until: f.edges.Member.Time().Add(wait).UnixNano(), Epoch: f.edges.Member.View().Plan.Epoch, Config: f.shape.Config}
	}
	if r.obstacle != nil {
		f.polls.noteTurn(r.tasks[count])
		if f.resting.retry.last == 0 {
			f.log("an action will be tried again", "seq", r.tasks[count].seq, "reason", clipped(r.obstacle))
		}
		f.window, f.obstacle = 1, &record.Obstacle{Seq: r.tasks[count].seq, Cause: clipped(r.obstacle)}
		f.unheeded = errors.Is(r.obstacle, component.ErrUnheeded)
		f.resting.failed(f.edges, actRetry, f)
		f.edges.suspect(f.shape.Name)
	}
	for seq, o := range f.early {
		if seq <= f.done {
			delete(f.early, seq)
		} else if !o.kept {
			f.furthest = max(f.furthest, seq)
		}
	}
	f.passOver(f.done) // The owner may have given a value up during the attempt.
	f.advance()
}

// windowAfter is the window that follows a round in which so many actions took so long.
func (f *effect) windowAfter(count int, took time.Duration) int {
	width := f.width()
	if !f.claimsAhead() {
		return width
	}
	fits := min(savesAhead*f.lease.saving, f.lease.needed()) * time.Duration(count) / max(took, 1)
	window := int(max(1, min(fits, time.Duration(min(growth*f.window, f.widestWindow())))))
	if width > 1 {
		return max(window, 2*width)
	}
	return window
}

func (t task) finish() {
	if t.release != nil {
		t.release()
	}
}
