package lab

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/history"
)

// LossReport sums up the losses of one kind.
type LossReport struct {
	Kind Loss `json:"kind"`
	// Recovery runs from the loss until every output that can flow again has delivered a value
	// sent after it. A server that announces its leaving still works for a while, so for that
	// kind Pause says more.
	Recovery Spread `json:"recovery"`
	// Net is Recovery without each output's wait for an input, and InputWait is the difference.
	Net       Spread `json:"net"`
	InputWait Spread `json:"input_wait"`
	// Pause is the slowest delivery around the loss, and ReturnPause around the server's return.
	Pause       Spread  `json:"pause"`
	ReturnPause Spread  `json:"return_pause"`
	Trials      []Trial `json:"trials"`
}

// Spread is the middle and the end of a set of times.
type Spread struct {
	Median Millis `json:"median_ms"`
	Worst  Millis `json:"worst_ms"`
}

// SpreadOf sums up times. The median of an even number is the greater of the two.
func SpreadOf(times []Millis) Spread {
	if len(times) == 0 {
		return Spread{}
	}
	times = slices.Sorted(slices.Values(times))
	return Spread{times[len(times)/2], times[len(times)-1]}
}

// Trial is one loss and return.
type Trial struct {
	Server      string `json:"server"`
	Leader      bool   `json:"leader"`
	Recovery    Millis `json:"recovery_ms"`
	Net         Millis `json:"net_ms"`
	Pause       Millis `json:"pause_ms"`
	ReturnPause Millis `json:"return_pause_ms"`
	// Missing counts the deliveries that never came because their inputs were not saved.
	Missing int64 `json:"missing"`

	lostAt     time.Duration
	away, back *Window
}

// calm is the stretch of ordinary load before each loss and after each return.
const calm = 500 * time.Millisecond

func (r *benchRun) losses(ctx context.Context) error {
	if r.Losses == 0 {
		return nil
	}
	for _, kind := range r.Kinds {
		if err := r.warm(ctx); err != nil {
			return err
		}
		report := LossReport{Kind: kind}
		for i := range r.Losses {
			trial, err := r.lose(ctx, kind, i%2 == 0)
			if err != nil {
				return fmt.Errorf("%s %d of %d: %w", kind, i+1, r.Losses, err)
			}
			r.Log.Printf("%s %d of %d: %s (leader: %v), recovered in %v, or %v without the wait for an input",
				kind, i+1, r.Losses, trial.Server, trial.Leader, trial.Recovery, trial.Net)
			report.Trials = append(report.Trials, trial)
		}
		if err := r.drain(ctx); err != nil {
			return err
		}
		report.sumUp()
		r.report.Losses = append(r.report.Losses, report)
	}
	return nil
}

// victims picks the servers of one trial, in the order of their loss.
func (r *benchRun) victims(ctx context.Context, leader bool) ([]string, error) {
	first, err := r.system.Choose(ctx, leader)
	if err != nil || r.Second == 0 {
		return []string{first}, err
	}
	second, err := r.system.Choose(ctx, !leader)
	if err == nil && second == first { // choosing it moved the lead
		return r.victims(ctx, leader)
	}
	return []string{first, second}, err
}

func (r *benchRun) lose(ctx context.Context, kind Loss, leader bool) (Trial, error) {
	// Choosing may restart servers, so it comes before the rest, and again in case work moved during it.
	_, err := r.victims(ctx, leader)
	if err := errors.Join(err, Sleep(ctx, r.Rest)); err != nil {
		return Trial{}, err
	}
	names, err := r.victims(ctx, leader)
	if err != nil {
		return Trial{}, err
	}
	var live []string
	for _, server := range r.system.Servers() {
		if !slices.Contains(names, server.Name) {
			live = append(live, server.Name)
		}
	}
	t := Trial{Server: strings.Join(names, " and "), Leader: leader, away: r.load.Window(true)}
	if err := Sleep(ctx, calm); err != nil {
		return t, err
	}
	t.lostAt = Now()
	last := t.lostAt
	err = r.system.Lose(names[0], kind)
	for _, name := range names[1:] {
		err = errors.Join(err, Sleep(ctx, r.Second))
		last = Now()
		err = errors.Join(err, r.system.Lose(name, kind))
	}
	if err != nil {
		return t, err
	}
	took, net := r.recovery(ctx, last, live)
	t.Recovery, t.Net = InMillis(last-t.lostAt)+took, InMillis(last-t.lostAt)+net
	if err := Sleep(ctx, max(calm, last+r.Away-Now())); err != nil {
		return t, err
	}
	t.back = r.load.Window(false)
	if err := r.system.Restore(ctx, names...); err != nil {
		return t, err
	}
	err = Sleep(ctx, calm)
	r.load.Window(false)
	return t, err
}

// recovery waits for every Body to recover from a loss, and returns the time that the last took.
func (r *benchRun) recovery(ctx context.Context, lostAt time.Duration, live []string) (slowest, net Millis) {
	recoveries := make([]*history.Recovery, len(r.load.bodies))
	for i, body := range r.load.bodies {
		recoveries[i] = body.checker.Disturbed(lostAt, live)
	}
	for i, body := range r.load.bodies {
		slowest = max(slowest, AwaitRecovery(ctx, body.checker, recoveries[i]))
		net = max(net, InMillis(recoveries[i].Net()))
	}
	if slowest == Never {
		return Never, Never
	}
	return slowest, net
}

// AwaitRecovery waits until well past the promised time, and returns how long recovery took.
func AwaitRecovery(ctx context.Context, checker *history.Checker, recovery *history.Recovery) Millis {
	var took time.Duration
	if !Await(ctx, 4*history.RecoveryLimit, func() (done bool) {
		checker.Tick(Now())
		took, done = recovery.Took()
		return done
	}) {
		return Never
	}
	return InMillis(took)
}

func (l *LossReport) sumUp() {
	var recoveries, nets, waits, pauses, returns []Millis
	for i := range l.Trials {
		t := &l.Trials[i]
		away, back := t.away.Latency(), t.back.Latency()
		t.Pause, t.ReturnPause, t.Missing = away.Max, back.Max, away.Missing+back.Missing
		recoveries, pauses, returns = append(recoveries, t.Recovery), append(pauses, t.Pause), append(returns, t.ReturnPause)
		nets = append(nets, t.Net)
		if t.Recovery != Never {
			waits = append(waits, t.Recovery-t.Net)
		}
	}
	l.Net, l.InputWait = SpreadOf(nets), SpreadOf(waits)
	l.Recovery, l.Pause, l.ReturnPause = SpreadOf(recoveries), SpreadOf(pauses), SpreadOf(returns)
}
