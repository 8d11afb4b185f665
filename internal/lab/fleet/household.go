package fleet

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// household is the owner and the user of one Body. It lives outside the hosts, so that it
// outlasts them, and reaches them only through the public client.
type household struct {
	*home
	run     *run
	program *workload.Program
	checker *history.Checker
	// slots holds the class and the bin of the inputs that are due in each slot of the run.
	slots []atomic.Pointer[classedBin]

	id, token string
	client    *bodyline.Client
	// epoch is the one from before the faults.
	epoch uint64

	// sending keeps the checker and the senders numbering values alike.
	sending sync.Mutex
	traffic *lab.Traffic
	// slowest is the longest that a delivery has taken from the calm to the end of the first act.
	slowest atomic.Int64
	// unsaved is set if a value has failed to be saved since the last sweep.
	unsaved atomic.Bool

	// movedAt is when a value was last delivered.
	movedAt atomic.Int64

	// late is written only by watch, and plans and whole only by conclude.
	late  []lateRecovery
	plans []datedPlan
	whole bool

	// mutex guards the rest.
	mutex sync.Mutex
	// holders is the newest status seen, and stages is what has been foreseen from it.
	holders *bodyline.Status
	stages  []stage
	wait    rebootWait
	// begun is the latest change of the schedule that any host has begun.
	begun time.Duration
	// replacedIn has how long each finished replacement took, by when its new host came.
	replacedIn map[time.Duration]time.Duration
}

func newHousehold(r *run, plan *home) (*household, error) {
	program, err := workload.Generate(plan.shape, r.random("program", plan.number).Uint64(), components)
	if err != nil {
		return nil, err
	}
	h := &household{home: plan, run: r, program: program, checker: history.New(program), slots: make([]atomic.Pointer[classedBin], r.end()/slot+1)}
	h.replacedIn = map[time.Duration]time.Duration{}
	h.stages = []stage{{0, r.classOf(plan)}}
	if first := slices.IndexFunc(r.acts, func(a act) bool { return a.scenario.aftermath() > 0 }); first >= 0 {
		h.stages = append(h.stages, stage{r.acts[first].from, undisturbed})
	}
	h.label(0)
	return h, nil
}

// persist tries until it succeeds or ctx ends, and then returns the last error that was not ctx's.
func persist(ctx context.Context, try func() error) (last error) {
	for pause := 50 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		err := try()
		// A dial notices a deadline a moment before ctx does.
		deadline, limited := ctx.Deadline()
		if over := ctx.Err() != nil || limited && !time.Now().Before(deadline); err == nil || last == nil || !over {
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
	if err := each(h.members[1:], func(s *site) error { return h.admit(ctx, s, 0) }); err != nil {
		return fmt.Errorf("admitting a host: %w", err)
	}
	if err := persist(ctx, func() error { return hosts.Deploy(ctx, h.client, h.program.Source()) }); err != nil {
		return err
	}
	if err := h.connect(ctx); err != nil {
		return fmt.Errorf("connecting: %w", err)
	}
	// The others' word is costly, and is had at the end.
	status, err := h.settle(ctx, 0, h.members[:1])
	if err == nil {
		h.holders, h.epoch = status, status.Epoch
	}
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
	old := h.name(o.site, generation-1)
	if err := h.admit(ctx, o.site, generation); err != nil {
		return err
	}
	h.run.digest.sampleTime(admitTime, h.run.now()-o.to)
	return persist(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, requestLimit)
		defer cancel()
		status, err := h.client.Status(ctx)
		if err != nil || !slices.ContainsFunc(status.Members, func(m bodyline.MemberStatus) bool { return m.Name == old }) {
			return err
		}
		_, err = h.client.Retire(ctx, bodyline.Removal{Name: old, KeepTokens: true})
		return err
	})
}
