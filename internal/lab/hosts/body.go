package hosts

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// Body is one Body of a Cluster.
type Body struct {
	ID      string
	checker *history.Checker

	mutex   sync.Mutex
	members []*Member
	clients []*bodyline.Client
	spent   string
}

// Member is a host's place in a Body.
type Member struct {
	*Host
	*Witness
}

// settleLimit is how long a healed Body may take to become whole, copies of its state included.
const settleLimit = 90 * time.Second

// Members lists the current members.
func (b *Body) Members() []*Member {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.members)
}

// Member returns the member with this name, or nil.
func (b *Body) Member(name string) *Member {
	for _, m := range b.Members() {
		if m.Name == name {
			return m
		}
	}
	return nil
}

// Connect returns a client of the Body, which is closed with the Cluster.
func (b *Body) Connect(options bodyline.Options) (*bodyline.Client, error) {
	options.Body = b.ID
	client, err := bodyline.Connect(options)
	if err == nil {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.clients = append(b.clients, client)
	}
	return client, err
}

func (b *Body) found(ctx context.Context, founder *Host) error {
	running := founder.Running()
	if !running {
		if err := founder.Enrol(ctx, "init"); err != nil {
			return err
		}
		if err := founder.Start(ctx); err != nil {
			return err
		}
	}
	client, err := founder.Connect("", true)
	if err != nil {
		return err
	}
	defer client.Close()
	if running {
		var membership *bodyline.Membership
		if membership, err = client.Found(ctx, bodyline.Enrolment{Name: founder.Name, Offers: founder.Offers}); err == nil {
			b.ID = membership.Body
		}
	} else {
		var status *bodyline.Status
		if status, err = client.Status(ctx); err == nil {
			b.ID = status.Body
		}
	}
	if err != nil {
		return fmt.Errorf("founding a Body on %s: %w", founder.Name, err)
	}
	b.declare(founder)
	if err := b.add(founder); err != nil {
		return err
	}
	_, err = b.Settle(ctx)
	return err
}

func (b *Body) declare(h *Host) {
	if b.checker != nil {
		b.checker.Offers(h.Name, h.Offers...)
	}
}

// Admit makes a host a member, and starts it if it is not running.
func (b *Body) Admit(ctx context.Context, h *Host) error {
	b.declare(h)
	invitation, err := b.Client().Invite(ctx, time.Minute)
	if err != nil {
		return fmt.Errorf("inviting %s: %w", h.Name, err)
	}
	if h.Running() {
		err = joinRunning(ctx, h, invitation.Code)
	} else if err = h.Enrol(ctx, "join", invitation.Code); err == nil {
		err = h.Start(ctx)
	}
	if err != nil {
		return err
	}
	b.spent = invitation.Code
	return b.add(h)
}

// SpentInvite returns the code with which the last member joined.
func (b *Body) SpentInvite() string { return b.spent }

func joinRunning(ctx context.Context, h *Host, code string) error {
	client, err := h.Connect("", true)
	if err != nil {
		return err
	}
	defer client.Close()
	if _, err := client.Join(ctx, bodyline.Enrolment{Code: code, Name: h.Name, Offers: h.Offers}); err != nil {
		return fmt.Errorf("%s joining: %w", h.Name, err)
	}
	return nil
}

func (b *Body) add(h *Host) error {
	client, err := b.Connect(bodyline.Options{Dir: h.Dir, Dial: DialOnly(h.Addr)})
	if err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.members = append(b.members, &Member{h, &Witness{Client: client, Checker: b.checker, Boot: h.Boots}})
	return nil
}

// Forget takes a host off the list of members. It tells the Body nothing.
func (b *Body) Forget(m *Member) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.members = slices.DeleteFunc(b.members, func(other *Member) bool { return other == m })
}

// Client returns the client of the first member that is serving, which reaches no other.
func (b *Body) Client() *bodyline.Client {
	members := b.Members()
	return members[max(0, slices.IndexFunc(members, func(m *Member) bool { return m.Pid() != 0 }))].Client
}

// Deploy makes source the Body's program.
func (b *Body) Deploy(ctx context.Context, source string) error {
	return Deploy(ctx, b.Client(), source)
}

// Deploy makes source the program of the client's Body, unless that would discard something.
func Deploy(ctx context.Context, client *bodyline.Client, source string) error {
	deployment, err := client.Deploy(ctx, bodyline.DeployRequest{Filename: "workload.hcl", Source: source})
	if err == nil && !deployment.Deployed {
		err = fmt.Errorf("it would discard data of %v", deployment.Discarding())
	}
	if err != nil {
		return fmt.Errorf("deploying: %w", err)
	}
	return nil
}

// Settle waits until every member is up, in use and in the same epoch, and returns one's status.
func (b *Body) Settle(ctx context.Context) (*bodyline.Status, error) {
	return b.SettleWithin(ctx, settleLimit)
}

// SettleWithin is Settle with another limit.
func (b *Body) SettleWithin(ctx context.Context, limit time.Duration) (status *bodyline.Status, err error) {
	lab.Await(ctx, limit, func() bool {
		status, err = b.whole(ctx)
		return err == nil || errors.Is(err, errDown)
	})
	if err != nil {
		return nil, fmt.Errorf("the Body did not become whole: %w", err)
	}
	return status, nil
}

var errDown = errors.New("is not running")

func (b *Body) whole(ctx context.Context) (first *bodyline.Status, err error) {
	members := b.Members()
	storing := 0
	for _, m := range members {
		if !m.Running() {
			return nil, fmt.Errorf("%s %w: %s", m.Name, errDown, m.lastWords())
		}
		if slices.Contains(m.Offers, "storage") {
			storing++
		}
	}
	for _, m := range members {
		status, err := m.Ask(ctx)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", m.Name, err)
		}
		if first == nil {
			first = status
		}
		if flaw := Flaw(status, first.Epoch, len(members), storing); flaw != "" {
			return nil, fmt.Errorf("%s %s", m.Name, flaw)
		}
	}
	return first, nil
}

// Flaw says what keeps a status from being that of a whole Body with so many members, or is empty.
func Flaw(s *bodyline.Status, epoch uint64, members, storing int) string {
	switch {
	case !s.Majority:
		return "has no majority: " + s.Reason
	case s.Epoch != epoch:
		return fmt.Sprintf("is in epoch %d, and another in %d", s.Epoch, epoch)
	case s.Copy != nil:
		return "is copying the state"
	case len(s.Members) != members:
		return fmt.Sprintf("knows %d members, not %d", len(s.Members), members)
	case len(s.Holders)+len(s.Standbys) != max(storing, min((members-1)|1, 3)) || len(s.Holders) < 3 && members >= 3:
		return fmt.Sprintf("knows holders %v and standbys %v, of %d with storage", s.Holders, s.Standbys, storing)
	case s.Disk != "" && (slices.Contains(s.Holders, s.Host) || slices.Contains(s.Standbys, s.Host)):
		return "does not use its disk: " + s.Disk
	case !s.Settled:
		return fmt.Sprintf("is not settled, with holders %s", strings.Join(s.Holders, ", "))
	}
	for _, member := range s.Members {
		if member.Name == s.Leader && !member.Up || s.Host == s.Leader && !member.Up {
			return "does not hear " + member.Name
		}
	}
	return ""
}

func (b *Body) close() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, client := range b.clients {
		client.Close()
	}
}
