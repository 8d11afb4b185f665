package fleet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/history"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/workload"
)

// household is the owner and the user of one Body. It lives outside the hosts, so that it
// outlasts them, and reaches them only through the public client.
type household struct {
	*home
	run     *run
	program *workload.Program
	checker *history.Checker
	track   *track

	id, token string
	client    *bodyline.Client
	// formed is the status from before the load.
	formed *bodyline.Status

	// sending keeps the checker and the senders numbering values alike.
	sending sync.Mutex
	feeds   []*feed // by position in the program
	// slowest is the longest that a delivery has taken since the calm.
	slowest atomic.Int64
	// unsaved is set if a value has failed to be saved since the last sweep.
	unsaved atomic.Bool

	// mutex guards the rest.
	mutex     sync.Mutex
	witnesses map[string]*hosts.Witness
	// repairs counts the replacements under way, and repaired is when the last was done.
	repairs  int
	repaired time.Duration
}

func newHousehold(r *run, plan *home) (*household, error) {
	program, err := workload.Generate(plan.shape, r.random("program", plan.number).Uint64(), components)
	if err != nil {
		return nil, err
	}
	return &household{
		home: plan, run: r, program: program, checker: history.New(program), track: r.trackOf(plan),
		feeds: make([]*feed, len(program.Components)), witnesses: map[string]*hosts.Witness{},
	}, nil
}

// persist tries until it succeeds or ctx ends, and then returns the last error that was not ctx's.
func persist(ctx context.Context, try func() error) (last error) {
	for pause := 50 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		err := try()
		if err == nil || last == nil || ctx.Err() == nil {
			last = err
		}
		if err == nil || lab.Sleep(ctx, pause) != nil {
			return last
		}
	}
}

// form founds the Body, admits its members and deploys its program.
func (h *household) form(ctx context.Context) error {
	if err := h.found(ctx); err != nil {
		return fmt.Errorf("founding: %w", err)
	}
	for _, s := range h.members[1:] {
		if err := h.admit(ctx, s, 0); err != nil {
			return fmt.Errorf("admitting host %d: %w", s.number, err)
		}
	}
	if err := persist(ctx, func() error { return hosts.Deploy(ctx, h.client, h.program.Source()) }); err != nil {
		return err
	}
	if err := h.connect(ctx); err != nil {
		return fmt.Errorf("connecting: %w", err)
	}
	// The others' word is costly, and is had at the end.
	var err error
	h.formed, err = h.settle(ctx, 0, h.members[:1])
	return err
}

func (h *household) found(ctx context.Context) error {
	founder := h.members[0]
	membership, err := h.enrol(ctx, founder, 0, (*bodyline.Client).Found, "")
	if err != nil {
		return err
	}
	owner, err := bodyline.Connect(bodyline.Options{Dir: h.run.dirOf(founder), Body: membership.Body})
	if err != nil {
		return err
	}
	defer owner.Close()
	attempt := 0
	err = persist(ctx, func() error {
		attempt++ // one that went unanswered may have taken its name
		token, err := owner.IssueToken(ctx, fmt.Sprint("fleet", attempt), bodyline.Owner)
		if err == nil {
			h.id, h.token = membership.Body, token.Token
		}
		return err
	})
	if err == nil {
		h.client, err = bodyline.Connect(bodyline.Options{Addr: h.run.addr(founder), Token: h.token, Body: h.id, PreferLeader: true})
	}
	return err
}

type enrolling func(*bodyline.Client, context.Context, bodyline.Enrolment) (*bodyline.Membership, error)

// enrol has a site's host found or join the Body, as the owner of that host would.
func (h *household) enrol(ctx context.Context, s *site, generation int, how enrolling, code string) (*bodyline.Membership, error) {
	c, err := h.run.keys.credential(s, generation)
	if err != nil {
		return nil, err
	}
	owner, err := bodyline.Connect(bodyline.Options{Dir: c.dir, Dial: func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", h.run.addr(s))
	}})
	if err != nil {
		return nil, err
	}
	defer owner.Close()
	name := h.name(s, generation)
	h.checker.Offers(name, s.offers...)
	return how(owner, ctx, bodyline.Enrolment{Code: code, Name: name, Offers: s.offers})
}

// requestLimit bounds one attempt, since the host that it went to may be paused.
const requestLimit = 10 * time.Second

func (h *household) admit(ctx context.Context, s *site, generation int) error {
	return persist(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, requestLimit)
		defer cancel()
		invitation, err := h.client.Invite(ctx, time.Minute)
		if err == nil {
			_, err = h.enrol(ctx, s, generation, (*bodyline.Client).Join, invitation.Code)
		}
		return err
	})
}

// replace admits a site's new host, and removes its old one.
func (h *household) replace(ctx context.Context, o outage) error {
	generation := o.site.generation(o.to)
	if err := h.admit(ctx, o.site, generation); err != nil {
		return err
	}
	old := h.name(o.site, generation-1)
	return persist(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, requestLimit)
		defer cancel()
		status, err := h.client.Status(ctx)
		if err != nil || !slices.ContainsFunc(status.Members, func(m bodyline.MemberStatus) bool { return m.Name == old }) {
			return err
		}
		return h.client.Remove(ctx, old, false)
	})
}

// ask puts a member's claims before the checker, and returns its status.
func (h *household) ask(ctx context.Context, s *site, at time.Duration) (*bodyline.Status, error) {
	w, err := h.witness(s, s.generation(at))
	if err != nil {
		return nil, err
	}
	return w.Ask(ctx)
}

func (h *household) witness(s *site, generation int) (*hosts.Witness, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	name := h.name(s, generation)
	if w := h.witnesses[name]; w != nil {
		return w, nil
	}
	c, err := h.run.keys.credential(s, generation)
	if err != nil {
		return nil, err
	}
	client, err := bodyline.Connect(bodyline.Options{Addr: h.run.addr(s), Key: c.key.String(), Token: h.token, Body: h.id})
	if err != nil {
		return nil, err
	}
	h.witnesses[name] = &hosts.Witness{Client: client, Checker: h.checker, Boot: func() uint64 {
		return uint64(count(s.outages, func(o outage) bool { return o.how < paused && o.to <= h.run.now() }))
	}}
	return h.witnesses[name], nil
}

// settle waits until those asked agree that all members, as they are at the given time, are in use.
func (h *household) settle(ctx context.Context, at time.Duration, asked []*site) (first *bodyline.Status, err error) {
	err = persist(ctx, func() error {
		first = nil
		for _, s := range asked {
			status, err := h.ask(ctx, s, at)
			if err != nil {
				return fmt.Errorf("host %d: %w", s.number, err)
			}
			if first == nil {
				first = status
			}
			if flaw := hosts.Flaw(status, first.Epoch, len(h.members), offering(h.members, "storage")); flaw != "" {
				return errors.New(status.Host + " " + flaw)
			}
			if len(status.Placement) != len(h.program.Components) {
				return fmt.Errorf("%s has %d components placed", status.Host, len(status.Placement))
			}
		}
		first.Placement = nil // thousands of these are kept
		return nil
	})
	return first, err
}

// conclude waits for what is owed, has every member's word on the outcome, and sums up.
func (h *household) conclude(ctx context.Context) {
	digest := h.run.digest
	lab.Await(ctx, lab.Patience, func() bool { return h.checker.Outstanding() == 0 })
	status, err := h.settle(ctx, h.run.end(), h.members)
	if err != nil {
		h.checker.Report(history.Stuck, "it did not become whole: %v", err)
		return
	}
	plans := int64(status.Epoch - h.formed.Epoch)
	if len(h.outages) > 0 {
		digest.sample(plansInAll, plans)
		h.weighRecords(ctx)
	} else if !h.floods {
		digest.count(untouchedPlans, plans)
		digest.sampleTime(untouchedSlowest, time.Duration(h.slowest.Load()))
	}
}

// weighRecords measures what the scenario added to the continuity chain.
func (h *household) weighRecords(ctx context.Context) {
	chain, err := h.client.History(ctx)
	if err != nil {
		return
	}
	var records, bytes int64
	for _, record := range chain.Records {
		if record.Time.After(h.run.Start) {
			records, bytes = records+1, bytes+int64(len(record.Record))
		}
	}
	if kept := int64(len(chain.Records)); records < kept-1 { // otherwise some were folded away
		h.run.digest.sample(recordsAdded, records)
		h.run.digest.sample(recordBytes, bytes)
	}
}

// close gives the verdict.
func (h *household) close() {
	if h.client != nil {
		h.client.Close()
	}
	summary := h.checker.Finish()
	for i := range summary.First {
		summary.First[i].Detail = fmt.Sprintf("Body %d (%.12s): %s", h.number, h.id, summary.First[i].Detail)
	}
	h.run.digest.add(summary)
}
