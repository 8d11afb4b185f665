package upgrade

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

const (
	announcePatience = 3 * time.Second
	// mostDither parts two hosts that have announced at the same moment, so that their next tries do not meet too.
	mostDither = 300 * time.Millisecond
)

// mayRestart takes the host's turn to restart, perhaps for trying a release, and returns how its Bodies look.
//
// It announces the restart in each log, and only then looks for the last time. Of two holders that do so at once,
// the later one in the log therefore sees the other.
func (in *Installer) mayRestart(ctx context.Context, trying string, pause bool) (map[string]Outlook, error) {
	if _, err := exec.LookPath(in.process.installed); err != nil {
		return nil, fmt.Errorf("it could not start again, since its installed binary is gone: %w", err)
	}
	if _, err := in.spared(ctx, pause); err != nil {
		return nil, err
	}
	// A binary on trial that can save nothing must still go back.
	if err := in.announce(ctx, true, trying); err != nil && !pause && in.stage != api.OnTrial {
		return nil, api.Errorf(body.Busy, "it could not announce its restart in one of its Bodies")
	}
	outlooks, err := in.spared(ctx, pause)
	if err != nil {
		_ = in.withdraw(context.WithoutCancel(ctx)) // Installation tries again.
		time.Sleep(rand.N(mostDither))
	}
	return outlooks, err
}

func (in *Installer) spared(ctx context.Context, pause bool) (map[string]Outlook, error) {
	found, outlooks, err := in.assess(ctx)
	if err == nil && (found.Obstacle != "" || found.Pause != "" && !pause) {
		err = api.Errorf(body.Busy, "%s", cmp.Or(found.Obstacle, found.Pause))
	}
	return outlooks, err
}

// keepWithdrawing runs until the host stops. An announcement can be saved after its command has given up, and a withdrawal can find no majority.
func (in *Installer) keepWithdrawing(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(announcePatience) {
		in.mu.Lock()
		if !in.leaving {
			_ = in.withdraw(ctx)
		}
		in.mu.Unlock()
	}
}

// withdraw takes back whatever this host has announced that no longer holds.
func (in *Installer) withdraw(ctx context.Context) error {
	if in.stage == api.Steady {
		return in.announce(ctx, false, "")
	}
	return in.announce(ctx, false, in.process.release)
}

// announce says in each Body with other members whether this host is about to restart, and which release it is trying.
// It fails only for a Body that the host holds.
func (in *Installer) announce(ctx context.Context, restarting bool, trying string) error {
	ctx, cancel := context.WithTimeout(ctx, announcePatience)
	defer cancel()
	var saving errgroup.Group
	for _, b := range in.host.Bodies() {
		v := b.View()
		self := v.MemberByKey(in.host.Key())
		if self == nil || len(v.Members) == 1 {
			continue
		}
		update, holds := record.Update{Name: self.Name}, v.Needed().Votes(self.ReplicaID)
		// A remote holder may say only that it restarts, and a sleeper's silence would be no fault of its trial.
		if self.Trying != trying && !self.Remote && (trying == "" || !self.Sleeper) {
			update.Trying = &trying
		}
		if update.Trying != nil || restarting && holds || !restarting && v.Restarts(self) {
			saving.Go(func() error {
				if err := announceIn(ctx, b, update, restarting); holds {
					return err
				}
				return nil
			})
		}
	}
	return saving.Wait()
}

// announceIn returns once this member's View has the record, and so all before it.
func announceIn(ctx context.Context, b *host.Body, update record.Update, restarting bool) error {
	status, err := access.MemberStatus(ctx, b)
	if err != nil || !status.Majority && (!restarting || !(sight{Status: status}).takesPart()) {
		return err
	}
	// Nobody counts on a remote holder that is behind, and it might not see its own record for minutes.
	if self := status.View.Member(status.Self.Member); restarting && self != nil && self.Remote && slices.Contains(status.Unfit, self.ID) {
		return nil
	}
	var boot uint64
	if update.Restarting = &boot; restarting {
		boot = status.Self.Boot
	}
	// The host speaks for itself, since its caller may own only another of its Bodies.
	_, err = access.OnLoop(ctx, b, func(m *body.Member, done func(record.Result, *body.Error)) {
		m.Submit(record.Command{Update: &update}, done)
	})
	if err != nil {
		return err
	}
	return access.Until(ctx, b, func() bool {
		self := b.View().MemberByName(update.Name)
		return self == nil || self.Restarting == boot && (update.Trying == nil || self.Trying == *update.Trying)
	})
}
