package host

import (
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/host/hardware"
	"github.com/hearthnet/bodyline/internal/host/schedule"
)

const (
	// Values and state at hand may take 1/budgetShare of the machine's memory. Copies and garbage come on top.
	budgetShare = 8
	// Large values and frames use all the room that they are given, so theirs goes by a budget of at most mostPooled.
	mostPooled   = 512 << 20
	arrearsShare = 8
	// The timers of all Bodies may take 1/timersShare.
	timersShare = 2
	// A later Body's modules and calls may take 1/laterShare by default.
	laterShare = 4
	// leastCallBytes keeps ordinary calls going when modules have taken all of an allowance.
	leastCallBytes = 8 << 20
	// A host with under smallBytes to use, as on a board of under 256 MiB, lets a call build only smallCallBytes by default.
	// Its program's own pages take 40 MiB there. See journal/bugs/many-large-results-kill-host.md.
	smallBytes, smallCallBytes = 192 << 20, 4 << 20
	// A Body is busy if it has had busyBytes of events in a surveyEvery. The host looks at its disk
	// after each lookBytes of any Body's, so that no burst outruns what it knows.
	busyBytes  = 256 << 10
	lookBytes  = 1 << 20
	eventBytes = 256
)

// budget is the memory that a host shares among its Bodies.
type budget struct {
	promises promises
	bytes    int64
	// later is the allowance of a later Body, unless the operator has set one.
	later int64
	small bool
	// look asks for a survey of the disk, and of the Bodies' shares too if stale is set.
	look  chan struct{}
	stale atomic.Bool
	// arrears is the part in which all Bodies catch up on large values.
	arrears *semaphore.Weighted
	// timers is what those of all Bodies may take, beside bytes.
	timers credit.Account

	// Only the survey uses these.
	busy      int
	countedAt time.Duration
}

func machineBytes() int64 { return min(hardware.Memory(), debug.SetMemoryLimit(-1)) }

func laterBytes() int64 { return machineBytes() / laterShare }

func (b *budget) open() {
	b.bytes, b.later = machineBytes()/budgetShare, laterBytes()
	b.timers.Bytes = machineBytes() / timersShare
	b.small = machineBytes() < smallBytes
	b.look = make(chan struct{}, 1)
	b.arrears = semaphore.NewWeighted(max(b.pooled()/arrearsShare, 2*shape.MaxValueBytes))
}

func (b *budget) pooled() int64 { return min(b.bytes, mostPooled) }

// loans is what one MemberRun has of the budget's arrears, as a blob.Lender. It is used on the loop.
type loans struct {
	from  *semaphore.Weighted
	bytes int
}

func (l *loans) Lend(bytes int) bool {
	if !l.from.TryAcquire(int64(min(bytes, shape.MaxValueBytes))) {
		return false
	}
	l.bytes += min(bytes, shape.MaxValueBytes)
	return true
}

func (l *loans) Repay(bytes int) { l.release(min(bytes, shape.MaxValueBytes)) }

func (l *loans) release(bytes int) {
	l.bytes -= bytes
	l.from.Release(int64(bytes))
}

// Budget is the memory by which the host's room for clients' frames goes.
func (h *Host) Budget() int64 { return h.budget.pooled() }

// count finds how many Bodies are busy. It sees a rise at once, and a fall after a surveyEvery.
func (b *budget) count(lives []*MemberRun) {
	busy, over := 0, now()-b.countedAt >= surveyEvery*9/10
	for _, l := range lives {
		traffic := l.body.traffic.Load()
		is := traffic-l.body.counted >= busyBytes || !over && l.body.isBusy.Load()
		if l.body.isBusy.Store(is); is {
			busy++
		}
		if over {
			l.body.counted = traffic
		}
	}
	if b.busy = max(b.busy, busy); over {
		b.busy, b.countedAt = busy, now()
	}
}

// usage is a Body's part in its host's budget.
type usage struct {
	// traffic counts the bytes of all its events, and counted those before the present count.
	traffic atomic.Int64
	counted int64
	// isBusy is set while the budget counts it so.
	isBusy  atomic.Bool
	granted atomic.Pointer[portion]
}

// portion is what a Body may use of its host's memory, as worked out for one state and allowance.
type portion struct {
	of        *bodyState
	allowance int64

	memory   credit.Memory
	reserved int64
	// unable gives the reason for each module, by name, that has no room here.
	unable map[string]string
}

// use notes the events of a turn.
func (b *Body) use(events []schedule.Event) {
	var bytes int64
	for i := range events {
		bytes += eventBytes + int64(len(events[i].Message))
	}
	b.Uses(bytes)
}

// Uses notes bytes that have come in for the Body.
func (b *Body) Uses(bytes int64) {
	switch total := b.traffic.Add(bytes); {
	case total/lookBytes == (total-bytes)/lookBytes:
	case b.isBusy.Load():
		b.host.budget.reviewDisk()
	default:
		b.host.budget.review()
	}
}

func (b *budget) review() {
	b.stale.Store(true)
	b.reviewDisk()
}

func (b *budget) reviewDisk() {
	select {
	case b.look <- struct{}{}:
	default:
	}
}

// memoryAllowance is the most that the Body may use beside its commands, or 0 if it has no bound of its own.
func (b *Body) memoryAllowance() int64 {
	a := b.Allowance()
	share := a.MemoryBytes
	if share == 0 && !a.Open && !a.IsFirst() {
		share = b.host.budget.later
	}
	if !a.Open && !a.IsUnconfined() && a.Offers(allow.Exec) && len(a.Commands) > 0 {
		return share - forCommands(share)
	}
	return share
}

// forCommands is the part of a Body's share that its confined commands get.
func forCommands(share int64) int64 { return share / 2 }

// callBytes is what the allowance leaves for one call beside the modules, or 0 if there is no bound.
func (b *Body) callBytes() int64 {
	if b.host.budget.small && b.Allowance().MemoryBytes == 0 {
		return smallCallBytes
	}
	return b.besideModules()
}

// besideModules is what the allowance leaves beside the modules, or 0 if there is no bound.
func (b *Body) besideModules() int64 {
	allowance := b.memoryAllowance()
	if allowance == 0 {
		return 0
	}
	return max(allowance-b.portion().reserved, leastCallBytes)
}

// reshare works out the Body's share again, and reports whether that has changed.
func (b *Body) reshare() bool {
	old, state, allowance := b.portion(), b.state.Load(), b.memoryAllowance()
	var next portion
	if state != old.of || allowance != old.allowance {
		next.reserved, next.unable = fitModules(state, b.host.Key(), allowance)
	} else {
		next = old
	}
	next.of, next.allowance, next.memory = state, allowance, credit.Share(b.host.budget.bytes, b.host.budget.busy, allowance, next.reserved)
	b.granted.Store(&next)
	return next.memory != old.memory || next.reserved != old.reserved || !maps.Equal(next.unable, old.unable)
}

// portion goes by the host's budget alone until the first survey, since a host that has just started may have the most to do.
func (b *Body) portion() portion {
	if granted := b.granted.Load(); granted != nil {
		return *granted
	}
	return portion{memory: credit.Share(b.host.budget.bytes, 1, 0, 0)}
}

func hasModules(program *body.Program) bool {
	return program != nil && slices.ContainsFunc(program.Instances, func(i component.Instance) bool { return i.MemoryBytes > 0 })
}

// fitModules returns the memory of the modules that are placed here, and says which do not fit the allowance beside those.
func fitModules(state *bodyState, self ident.Key, allowance int64) (reserved int64, unable map[string]string) {
	program, member := state.program, state.view.MemberByKey(self)
	if program == nil || member == nil || allowance == 0 {
		return 0, nil
	}
	unable = map[string]string{}
	for _, here := range [...]bool{true, false} {
		for c, instance := range program.Instances {
			host, placed := state.view.Plan.HostOf(c)
			switch {
			case instance.MemoryBytes == 0 || here != (placed && host.Member == member.ID && state.view.Plan.Program == program.Hash):
			case reserved+instance.MemoryBytes > allowance:
				unable[program.Components[c].Name] = fmt.Sprintf("its memory_mib does not fit in the %d MiB that this host allows the Body", allowance>>20)
			case here:
				reserved += instance.MemoryBytes
			}
		}
	}
	return reserved, unable
}
