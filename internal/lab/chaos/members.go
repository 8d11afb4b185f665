package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
)

// succeed admits a new host with the offers of an old one.
func (e *episode) succeed(old *hosts.Member) error {
	h, err := e.cluster.NewHost("", old.Offers...)
	if err != nil {
		return err
	}
	e.say("admit %s in place of %s (the leader is %s, the holders %v)", h.Name, old.Name, e.status.Leader, e.status.Holders)
	if err := e.body.Admit(e.ctx, h); err != nil {
		return err
	}
	if err := e.settle(); err != nil {
		return err
	}
	return e.watchMember(e.body.Member(h.Name), e.status)
}

// remove asks for a member's removal. The request is done once the member is gone.
func (e *episode) remove(old *hosts.Member) {
	e.unwatch[old.Name]()
	e.body.Forget(old)
	e.persist("removing "+old.Name, func(ctx context.Context) error {
		client := e.entrance()
		_, err := client.Retire(ctx, bodyline.Removal{Name: old.Name, KeepTokens: true})
		status, unanswered := client.Status(ctx)
		if unanswered != nil || slices.ContainsFunc(status.Members, func(m bodyline.MemberStatus) bool { return m.Name == old.Name }) {
			return errors.Join(errors.New("it is still a member"), err, unanswered)
		}
		return nil
	})
}

func (e *episode) discard(h *hosts.Host) error {
	e.retire(h)
	return os.RemoveAll(h.Dir)
}

// replace swaps a member for a new host. Half the time, the old one dies before it is removed.
func (e *episode) replace(old *hosts.Member) error {
	if err := e.succeed(old); err != nil {
		return err
	}
	e.vigil.expect(lab.Now(), e.without(names(e.body.Members()), old.Name))
	if e.random.IntN(2) == 0 {
		e.say("kill %s", old.Name)
		old.Kill()
	}
	e.remove(old)
	return errors.Join(e.settle(), e.discard(old.Host))
}

func (e *episode) replaceOne() error { return e.replace(e.victim()) }

func (e *episode) replaceAll() error {
	for _, old := range e.shuffled() {
		if err := e.replace(old); err != nil {
			return err
		}
	}
	return nil
}

// splitDuringReplace cuts the hosts in half while a holder hands over its replica. Nobody outside can
// know which holders then count, so the Body need only stay safe.
func (e *episode) splitDuringReplace() error {
	old := e.holders()[0]
	if err := e.succeed(old); err != nil {
		return err
	}
	all := e.shuffled()
	halves := [][]*hosts.Member{all[:len(all)/2], all[len(all)/2:]}
	e.say("split %v from %v while %s is removed", names(halves[0]), names(halves[1]), old.Name)
	e.vigil.excuse()
	e.remove(old)
	e.undo = append(e.undo, old.Heal)
	e.requests = append(e.requests, func() error { return e.discard(old.Host) })
	e.wait(e.between(0, 200*time.Millisecond) >> e.random.IntN(4))
	return sever(halves...)
}

// intruders has those who are not members, or no longer are, try to use the Body.
func (e *episode) intruders() error {
	return errors.Join(e.removedMember(), e.neighbour())
}

// removedMember removes a member while it is down, and starts it again none the wiser.
func (e *episode) removedMember() error {
	old := e.victim()
	if err := e.succeed(old); err != nil {
		return err
	}
	if err := e.lose("kill and remove", []*hosts.Member{old}, kill); err != nil {
		return err
	}
	e.remove(old)
	if err := e.settle(); err != nil {
		return err
	}
	e.undo = append(e.undo, func() error { return e.discard(old.Host) })
	e.expectDenied("a removed member", bodyline.Options{Dir: old.Dir, Body: e.body.ID})
	e.say("start the removed %s", old.Name)
	_ = old.Start(e.ctx) // it may learn of its removal and stop at once
	return nil
}

// neighbour makes another Body of a stranger and one of our hosts. Neither its token nor a
// revoked one of ours may get in, and an invite works only once.
func (e *episode) neighbour() error {
	shared := e.victim()
	stranger, err := e.cluster.NewHost(fmt.Sprintf("stranger%d", len(e.report.Episodes)), "storage")
	if err != nil {
		return err
	}
	e.say("found another Body on %s and %s", stranger.Name, shared.Name)
	other, err := e.cluster.Found(e.ctx, []*hosts.Host{stranger, shared.Host}, history.New(e.program))
	if err != nil {
		return err
	}
	e.undo = append(e.undo, func() error {
		err := other.Client().Remove(e.ctx, shared.Name, true)
		return errors.Join(err, e.discard(stranger))
	})
	foreign, err := other.Client().IssueToken(e.ctx, "neighbour", bodyline.Owner)
	if err != nil {
		return err
	}
	revoked, err := shared.Client.IssueToken(e.ctx, stranger.Name, bodyline.Owner)
	if err == nil {
		err = shared.Client.RevokeToken(e.ctx, stranger.Name)
	}
	if err != nil {
		return err
	}
	e.wait(takesEffect)
	for _, m := range []*hosts.Member{shared, e.victim()} {
		c := contactOf(m, e.status)
		e.expectDenied("another Body's token", bodyline.Options{Body: e.body.ID, Addr: c.addr, Key: c.key, Token: foreign.Token})
		e.expectDenied("a revoked token", bodyline.Options{Body: e.body.ID, Addr: c.addr, Key: c.key, Token: revoked.Token})
	}
	if stranger.Command(e.ctx, "join", e.body.SpentInvite(), "--name", stranger.Name) == nil {
		e.checker.Report(history.Intruder, "a stranger joined with an invite that had been used")
	}
	return nil
}

func (e *episode) expectDenied(who string, options bodyline.Options) {
	e.say("try to get in with %s", who)
	client, err := bodyline.Connect(options)
	if err != nil {
		return
	}
	defer client.Close()
	input := e.program.Components[e.program.Inputs[0]].Name
	for what, try := range map[string]func(context.Context) error{
		"read the status": func(ctx context.Context) error { _, err := client.Status(ctx); return err },
		"make an invite":  func(ctx context.Context) error { _, err := client.Invite(ctx, time.Second); return err },
		"open a sender": func(ctx context.Context) error {
			_, err := client.Sender(ctx, input, bodyline.SenderOptions{})
			return err
		},
	} {
		ctx, cancel := context.WithTimeout(e.ctx, 2*time.Second)
		if try(ctx) == nil {
			e.checker.Report(history.Intruder, "%s could %s", who, what)
		}
		cancel()
	}
}
