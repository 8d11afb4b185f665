package scale

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
)

// bulkPaths is enough for every member to have a client of its own.
const bulkPaths = 5

// bulkProgram has paths that share the pulse's hosts. The first changes its values, so that they
// must travel again; the others pass them on.
func bulkProgram() string {
	var program strings.Builder
	for i := range bulkPaths {
		to := "value"
		if i == 0 {
			to = `"${value}!"`
		}
		fmt.Fprintf(&program, `
input "in%[1]d" {
  type  = string
  needs = ["sensor"]
}
map "map%[1]d" {
  from  = in%[1]d
  needs = ["storage"]
  to    = %[2]s
}
output "out%[1]d" {
  from  = map%[1]d
  needs = ["display"]
}`, i, to)
	}
	return program.String()
}

func bulkLosses(r *run)   { r.loseAmong(r.scaled(16*miB) - 1) }
func mediumLosses(r *run) { r.loseAmong(r.scaled(300 * kiB)) }

// loseAmong loses hosts while values of one size fill the network from every member. It fails if
// that ever holds up the pulse for longer than recovery may take.
func (r *run) loseAmong(size int) {
	flowing, enough := context.WithCancel(r.ctx)
	defer enough()
	var paths errgroup.Group
	began := time.Now()
	for i, h := range r.cluster.Hosts() {
		paths.Go(func() error { return r.stream(flowing, h, i, size) })
	}
	r.rest(fmt.Sprintf("%d streams of %d KiB", bulkPaths, (size+1)/kiB), 6*time.Second)
	for _, victim := range []string{"the leader", "pulse", "pulses", "pulsed"} {
		r.suffer(victim, "killed", syscall.SIGKILL)
	}
	r.suffer("the leader", "paused", syscall.SIGSTOP)
	enough()
	r.phase("all arrive", 0, "", func() error {
		err := paths.Wait()
		if _, worst, _ := r.pulse.since(began); worst > history.RecoveryLimit {
			err = errors.Join(err, fmt.Errorf("a small value was held up for %v", worst))
		}
		return err
	})
}

// suffer does without the leader, or the host of a component, until the pulse has recovered.
func (r *run) suffer(victim, how string, signal syscall.Signal) {
	var lost *hosts.Host
	name := victim
	if victim != "the leader" {
		name = "the host of " + victim
	}
	r.phase(name+" is "+how, 0, "", func() error {
		plan, err := r.client.Plan(r.ctx)
		if err != nil {
			return err
		}
		lost, err = r.find(func(s *bodyline.Status) string {
			for _, c := range plan.Components {
				if c.Name == victim {
					return c.Host
				}
			}
			return s.Leader
		})
		if err == nil {
			lost.Signal(signal)
			time.Sleep(2 * time.Second)
		}
		return err
	})
	r.phase("it returns", 0, "", func() error {
		lost.Kill()
		return errors.Join(lost.Start(r.ctx), r.settle())
	})
}

// stream sends down one path through one member, each value as the one before comes out, until ctx ends.
func (r *run) stream(ctx context.Context, h *hosts.Host, path, size int) error {
	client, err := r.body.Connect(bodyline.Options{Dir: h.Dir})
	if err != nil {
		return err
	}
	// Five of the largest values take minutes to cross a slow network.
	const patience = 10 * time.Minute
	limited, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	outcomes := make(chan bodyline.Outcome, 1)
	sender, err := client.Sender(limited, fmt.Sprint("in", path), bodyline.SenderOptions{Timeout: patience, OnOutcome: func(o bodyline.Outcome) { outcomes <- o }})
	if err != nil {
		return err
	}
	receiver, err := client.Receiver(limited, fmt.Sprint("out", path), bodyline.ReceiverOptions{})
	for i := 0; err == nil && ctx.Err() == nil; i++ {
		want := string(text(i, size))
		sender.SendJSON([]byte(want))
		if o := <-outcomes; o.Outcome != bodyline.Saved {
			return fmt.Errorf("value %d of path %d was %s: %s", o.N, path, o.Outcome, o.Reason)
		}
		if path == 0 {
			want = want[:len(want)-1] + `!"`
		}
		var d bodyline.Delivery
		if d, err = receiver.Next(limited); err == nil && string(d.Value) != want {
			err = fmt.Errorf("value %d of path %d is %.60s, not %.60s", i+1, path, d.Value, want)
		}
		receiver.Ack(d.Seq)
	}
	if err != nil {
		return err
	}
	return errors.Join(sender.Close(limited), receiver.Close(limited))
}
