package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// notableStall is the least stall of an attached Body that gets an entry in the report.
const notableStall = 250 * time.Millisecond

// Attach loads, records and checks a Body that someone else runs and harms. The Body must have no
// program yet, and be whole at the start and healed by the end. One of addrs must be the issuer
// of token, an owner's; members are reached at the addresses that they advertise.
//
// It cannot know when there was a majority, so it reports stalls and does not judge them.
func Attach(ctx context.Context, addrs []string, token string, w Workload) (*Report, error) {
	random := rand.New(rand.NewPCG(w.Seed, 0x6368616f73))
	program, err := w.generate(random, []workload.Shape{workload.Reference})
	if err != nil {
		return nil, err
	}
	o := newObserver(ctx, program, history.New(program), token)
	defer o.close()
	members, err := o.adopt(addrs)
	if err != nil {
		return nil, err
	}
	if err := o.start(w.Rate, random); err != nil {
		return nil, err
	}
	report := newReport(w, program, len(members))
	w.Log.Printf("loading %v for %v", members, w.Duration)
	for end := lab.Now() + w.Duration; lab.Now() < end && ctx.Err() == nil; {
		since := lab.Now()
		if stall := o.stall(members, end+lab.Patience); stall > lab.InMillis(notableStall) {
			w.Log.Printf("some output stalled for %v", stall)
			report.Episodes = append(report.Episodes, Episode{At: (since - report.began).Seconds(), Stall: stall})
		}
	}
	o.drain()
	o.close()
	report.finish(o.checker.Finish())
	return report, context.Cause(ctx)
}

// stall returns how long it takes from now until every output has delivered a fresh value.
func (o *observer) stall(members []string, deadline time.Duration) lab.Millis {
	recovery := o.checker.Measure(lab.Now(), members)
	var took time.Duration
	_ = lab.Sleep(o.ctx, retryAfter)
	if !lab.Await(o.ctx, deadline-lab.Now(), func() (done bool) { took, done = recovery.Took(); return done }) {
		return lab.Never
	}
	return lab.InMillis(took)
}

// adopt deploys the program and watches every member. It returns their names.
func (o *observer) adopt(addrs []string) (members []string, err error) {
	client, status, err := o.reach(addrs)
	if err != nil {
		return nil, err
	}
	if len(status.Placement)+len(status.Refused) > 0 {
		return nil, errors.New("the Body already has a program: the lab needs a new Body, to check every value from the first")
	}
	var offered []string
	for _, m := range status.Members {
		o.checker.Offers(m.Name, m.Offers...)
		members, offered = append(members, m.Name), append(offered, m.Offers...)
	}
	for _, need := range o.program.Capabilities() {
		if !slices.Contains(offered, need) {
			return nil, fmt.Errorf("the program needs %s, which no member offers", need)
		}
	}
	if err := hosts.Deploy(o.ctx, client, o.program.Source()); err != nil {
		return nil, err
	}
	for _, m := range status.Members {
		if len(m.Addrs) == 0 {
			continue
		}
		// An address that the caller gave is known to be reachable from here.
		addr := m.Addrs[max(0, slices.IndexFunc(m.Addrs, func(a string) bool { return slices.Contains(addrs, a) }))]
		if _, err := o.watch(contact{m.Name, addr, m.Key}, nil); err != nil {
			return nil, fmt.Errorf("watching %s at %s: %w", m.Name, addr, err)
		}
	}
	if len(o.entrances) == 0 {
		return nil, errors.New("no member advertises an address")
	}
	return members, nil
}

func (o *observer) reach(addrs []string) (*bodyline.Client, *bodyline.Status, error) {
	var failures error
	for _, addr := range addrs {
		client, err := o.connect(contact{addr: addr}, false)
		if err != nil {
			return nil, nil, err
		}
		ctx, cancel := context.WithTimeout(o.ctx, 5*time.Second)
		status, err := client.Status(ctx)
		if cancel(); err == nil {
			return client, status, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, nil, fmt.Errorf("no address is that of the host that issued the token: %w", failures)
}
