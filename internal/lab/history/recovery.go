package history

import (
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// RecoveryLimit is the promised time for a lost host's components to run elsewhere.
const RecoveryLimit = 5 * time.Second

// probeWindow is the last part of RecoveryLimit. An output is late only once a value meant for it,
// sent no earlier than that, has had this long, so an output that nobody sends to is not blamed.
const probeWindow = time.Second

// Recovery follows the outputs from a disturbance until each delivers a value sent after it.
type Recovery struct {
	checker *Checker
	since   time.Duration
	took    time.Duration
	limited bool
	// missed is set once an output has been reported late.
	missed bool
	// waiting holds when each output that has yet to flow becomes late, or zero if not yet known.
	waiting map[*output]time.Duration
	// grace holds what Travel has added to those, and way the part of it that a value needs with none ahead of it.
	grace, way map[*output]time.Duration
	// drained counts the older values that each has delivered meanwhile, the last of all at drainedAt.
	drained   map[*output]int
	drainedAt time.Duration
	// resumed is the time until the latest output that has delivered anything first did.
	resumed time.Duration
	// sent holds when the first value for each output was sent, and net is the longest from then until it flowed.
	sent map[*output]time.Duration
	net  time.Duration
	// flowed holds how long each output took that has flowed, and behind marks those whose every route shares a connection with stuck values.
	flowed map[*output]time.Duration
	behind map[*output]bool
	// held, unless nil, follows the outputs that must wait for another source's stuck values. It has excused set,
	// so a late one is counted, and is no violation.
	held    *Recovery
	excused bool
}

// Disturbed records that the Body changed just now, that a majority is left, and that the hosts
// in live can reach it. Every output with a route that those hosts can run must then flow within
// RecoveryLimit, unless that route must wait for one that they cannot. It replaces any earlier Recovery.
func (c *Checker) Disturbed(now time.Duration, live []string) *Recovery {
	return c.follow(now, live, true)
}

// Measure is Disturbed for a caller who cannot know that there is a majority: no limit applies.
func (c *Checker) Measure(now time.Duration, live []string) *Recovery {
	return c.follow(now, live, false)
}

func (c *Checker) newRecovery(now time.Duration, limited bool) *Recovery {
	return &Recovery{checker: c, since: now, limited: limited, waiting: map[*output]time.Duration{}, grace: map[*output]time.Duration{}, way: map[*output]time.Duration{}, sent: map[*output]time.Duration{}, drained: map[*output]int{},
		flowed: map[*output]time.Duration{}, behind: map[*output]bool{}}
}

func (c *Checker) follow(now time.Duration, live []string, limited bool) *Recovery {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r := c.newRecovery(now, limited)
	unplaceable := func(s *workload.Stage) bool {
		needs := c.program.Components[s.Component].Needs
		return !slices.ContainsFunc(live, func(host string) bool { return c.able(host, needs) })
	}
	// A lane has a copy of its route, whose first stage belongs to no other.
	stopped := map[*workload.Stage]bool{}
	for _, o := range c.outputs {
		routes := stoppedRoutes(o.oracle.Routes, unplaceable, anyConnection)
		for route := range routes {
			stopped[route.Stages[0]] = true
		}
		switch {
		case len(routes) < len(o.oracle.Routes) || !anyInputRunsWhole(o.oracle.Routes, unplaceable):
		case c.oneCursor || len(StoppedRoutes(c.program, o.oracle.Routes, unplaceable)) == len(o.oracle.Routes):
			r.followHeld(o)
		case !o.stalled:
			r.waiting[o], r.behind[o] = 0, true
		}
	}
	for _, s := range c.senders {
		s.afterLoss = s.sent() + 1
		for _, l := range s.lanes {
			if !l.output.stalled && !stopped[l.route.Stages[0]] {
				r.waiting[l.output] = 0
			}
		}
	}
	c.watch = r
	return r
}

// passesSince is the first language in which a source need not wait behind another on a shared connection.
const passesSince version.Number = 7

// Language gives that of the deployed program, which is otherwise taken to be the newest.
func (c *Checker) Language(language version.Number) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.oneCursor = language < passesSince
}

func (r *Recovery) followHeld(o *output) {
	if r.held == nil {
		r.held = r.checker.newRecovery(r.since, true)
		r.held.excused = true
	}
	if r.checker.summary.HeldBehind++; !o.stalled {
		r.held.waiting[o] = 0
	}
}

// Excuse ends the current Recovery without a verdict, because its majority is about to go.
func (c *Checker) Excuse() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.watch = nil
}

// Stalled says whether an output's reader has stopped reading, which excuses it from recovering.
func (c *Checker) Stalled(name string, stalled bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	o := c.outputAt[c.position(name)]
	o.stalled = stalled
	for r := c.watch; stalled && r != nil; r = r.held {
		delete(r.waiting, o)
	}
}

// Tick gives the time, so that an output that never recovers is noticed.
func (c *Checker) Tick(now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for r := c.watch; r != nil; r = r.held {
		for _, o := range c.outputs {
			r.judge(o, now)
		}
	}
}

// Took returns the time until the last output flowed again, and whether all have.
func (r *Recovery) Took() (time.Duration, bool) {
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	return r.took, len(r.waiting) == 0
}

// Late counts the outputs that have yet to flow, or took longer than a limit, and those of them whose every route could wait
// behind another source's stuck values.
func (r *Recovery) Late(limit time.Duration) (all, behind int) {
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	for _, o := range r.checker.outputs {
		if _, waiting := r.waiting[o]; !waiting && r.flowed[o] <= limit {
			continue
		}
		if all++; r.behind[o] {
			behind++
		}
	}
	return all, behind
}

// Resumed returns the time until the last output delivered anything, old or new, and whether all have.
func (r *Recovery) Resumed() (time.Duration, bool) {
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	for o := range r.waiting {
		if r.drained[o] == 0 {
			return r.resumed, false
		}
	}
	return r.resumed, true
}

// Missed reports whether an output was late, and when an older value last came for one that had yet to flow.
func (r *Recovery) Missed() (missed bool, progressAt time.Duration) {
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	return r.missed, max(r.since, r.drainedAt)
}

// Net is Took without each output's wait for a value that is meant for it.
func (r *Recovery) Net() time.Duration {
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	return r.net
}

// Lasted is Net, or a lower bound on it while some output has yet to flow.
func (r *Recovery) Lasted(now time.Duration) time.Duration {
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	lasted := r.net
	for o := range r.waiting {
		if sent, known := r.sent[o]; known {
			lasted = max(lasted, now-sent)
		}
	}
	return lasted
}

// Travel allows for links so slow that a value needs more than probeWindow with no fault at all, and for the values
// from before the disturbance that its output must deliver first. The caller gives that time no later than RecoveryLimit,
// for each route whose components all run then, and 0 for the others. Older values count only while they keep coming.
func (r *Recovery) Travel(way func(route *workload.Route, older int) time.Duration) {
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	var lanes []*lane
	older := maps.Clone(r.drained)
	for _, s := range r.checker.senders {
		for _, l := range s.lanes {
			if _, waiting := r.waiting[l.output]; waiting {
				lanes, older[l.output] = append(lanes, l), older[l.output]+l.older()
			}
		}
	}
	for _, l := range lanes {
		r.grace[l.output] = max(r.grace[l.output], way(&l.route, older[l.output])-probeWindow)
		r.way[l.output] = max(r.way[l.output], way(&l.route, 0)-probeWindow)
	}
}

// older counts the values from before the disturbance that have yet to come along the lane, or be filtered out.
func (l *lane) older() (count int) {
	s := l.sender
	for n := l.last + 1; n < s.afterLoss; n++ {
		if s.notes[n-s.base-1].fate()&toldNever == 0 {
			count++
		}
	}
	return count
}

// Overrun reports the outputs that have yet to flow as late, whatever Travel has allowed them.
func (r *Recovery) Overrun(now time.Duration) {
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	for _, o := range r.checker.outputs {
		if r.waiting[o] > 0 {
			r.miss(o, now)
		}
	}
}

// judged stands in for the deadline of an output that has been reported late.
const judged = -1

func (r *Recovery) judge(o *output, now time.Duration) {
	if due := r.waiting[o]; due > 0 && now > min(due+r.grace[o], max(due, r.drainedAt+probeWindow)+r.way[o]) {
		r.miss(o, now)
	}
}

func (r *Recovery) miss(o *output, now time.Duration) {
	r.waiting[o], r.missed = judged, true
	if r.excused {
		r.checker.summary.HeldLate++
		return
	}
	r.checker.violate(SlowRecovery, "%s had delivered nothing new %v after the disturbance at %v",
		o.name, (now - r.since).Round(time.Millisecond), r.since.Round(time.Millisecond))
}

func (r *Recovery) offered(s *Sender, n int64, now time.Duration) {
	if r == nil {
		return
	}
	if r.held.offered(s, n, now); len(r.waiting) == 0 || s.barredFrom != 0 {
		return
	}
	for _, l := range s.lanes {
		due, waiting := r.waiting[l.output]
		if !waiting || !l.route.Passes(n) {
			continue
		}
		if _, known := r.sent[l.output]; !known {
			r.sent[l.output] = now
		}
		if r.limited && due == 0 && now >= r.since+RecoveryLimit-probeWindow {
			r.waiting[l.output] = now + probeWindow
		}
	}
}

func (r *Recovery) delivered(l *lane, run []workload.Value, now time.Duration) {
	if r == nil {
		return
	}
	if r.held.delivered(l, run, now); len(r.waiting) == 0 {
		return
	}
	if _, waiting := r.waiting[l.output]; !waiting {
		return
	}
	if r.drained[l.output] == 0 {
		r.resumed = now - r.since
	}
	older := 0
	for older < len(run) && run[older].N < l.sender.afterLoss {
		older++
	}
	if older > 0 {
		r.drainedAt = now
		r.drained[l.output] += older
	}
	if older < len(run) {
		r.judge(l.output, now)
		delete(r.waiting, l.output)
		r.flowed[l.output] = now - r.since
		r.took, r.net = now-r.since, max(r.net, now-max(r.sent[l.output], r.since))
	}
}

// cut is a time during which some hosts, or all, have no majority.
type cut struct {
	since time.Duration
	hosts []string
	// woke holds when hosts that were paused could first learn of it.
	woke map[string]time.Duration
	// excused names the hosts for which it has been withdrawn.
	excused []string
	// broken holds its violations by kind.
	broken map[string]breach
}

// breach is one host's violations of one kind, with those of them that the summary lists.
type breach struct {
	host   string
	count  int
	listed []Violation
}

// Cut records that these hosts cannot reach a majority, or that nobody can if none are named.
// Call it once that is so. Nothing sent through them from now on may be saved until Heal.
func (c *Checker) Cut(now time.Duration, hosts ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cut = (&cut{since: now, hosts: hosts, woke: map[string]time.Duration{}, broken: map[string]breach{}}); len(hosts) == 0 {
		c.watch = nil
	}
	for _, s := range c.senders {
		c.cut.bar(s)
	}
}

// Woke gives a host that was paused its whole time to notice a Cut. It may still save nothing.
func (c *Checker) Woke(now time.Duration, host string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cut != nil {
		c.cut.woke[host] = now
	}
}

// Heal ends a Cut. Call it before the hosts can reach a majority again.
func (c *Checker) Heal() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cut = nil
	for _, s := range c.senders {
		s.barredFrom = 0
	}
}

// breakCut lists each host's violations apart, so that those which are taken back crowd out no others.
func (c *Checker) breakCut(host, format string, args ...any) {
	kind, listed := format+host, len(c.summary.First)
	c.violateAs(kind, Minority, format, args...)
	before := c.cut.broken[kind]
	c.cut.broken[kind] = breach{host, before.count + 1, append(before.listed, c.summary.First[listed:]...)}
}

// CutBroken reports whether the present Cut has a violation.
func (c *Checker) CutBroken() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.cut != nil && len(c.cut.broken) > 0
}

// WithdrawCut frees from a Cut of all hosts those that the caller has shown to have had a majority, and takes back their violations of it.
// An empty name stands for the senders that may go through any host. For all others the Cut stays as it was made.
// It reports whether there was such a Cut.
func (c *Checker) WithdrawCut(hosts ...string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cut == nil || len(c.cut.hosts) > 0 {
		return false
	}
	c.cut.excused = append(c.cut.excused, hosts...)
	for kind, b := range c.cut.broken {
		if c.cut.covers(b.host) {
			continue
		}
		delete(c.cut.broken, kind)
		c.reported[kind] -= b.count
		c.summary.Violations -= int64(b.count)
		if c.summary.count(Minority, -int64(b.count)); c.summary.ByRule[Minority] == 0 {
			delete(c.summary.ByRule, Minority)
		}
		c.summary.First = slices.DeleteFunc(c.summary.First, func(v Violation) bool { return slices.Contains(b.listed, v) })
	}
	for _, s := range c.senders {
		if !c.cut.covers(s.via) {
			s.barredFrom = 0
		}
	}
	return true
}

func (c *cut) covers(host string) bool {
	return c != nil && (len(c.hosts) == 0 || slices.Contains(c.hosts, host)) && !slices.Contains(c.excused, host)
}

func (c *cut) bar(s *Sender) {
	if s.barredFrom = 0; c.covers(s.via) {
		s.barredFrom = s.sent() + 1
	}
}

// settled reports whether host has been without a majority for long enough to know it.
func (c *cut) settled(host string, now time.Duration) bool {
	return c.covers(host) && now > max(c.since, c.woke[host])+RecoveryLimit
}
