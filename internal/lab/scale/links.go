package scale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
)

// Links is a load of large values for a Body that someone else runs, on links that they have slowed.
type Links struct {
	// Dir is the folder of the member on this machine. It should offer no storage, so that it never leads.
	Dir string
	// Mbits is what each host's link carries each way.
	Mbits float64
	// Values have from Least to Most bytes. With no Every they are sent as fast as they arrive.
	Least, Most     int
	Every, Duration time.Duration
	// Rewrite has a component change each value, which must then travel a second time.
	Rewrite bool
}

// ahead is how many large values are under way at once when they fill the links.
const ahead = 4

const linksProgram = `
input "in" {
  type  = string
  needs = ["sensor"]
}
map "pass" {
  from  = in
  needs = ["storage"]
  to    = %s
}
output "out" {
  from  = pass
  needs = ["display"]
}`

// Run deploys a path for large values and one for small, and loads both. It fails if a small value waits longer
// than recovery may take, or if the large ones get under half of what the links could carry.
func (l Links) Run(ctx context.Context, out io.Writer) error {
	var clients [2]*bodyline.Client // a connection keeps order, so the small values have their own
	for i := range clients {
		client, err := bodyline.Connect(bodyline.Options{Dir: l.Dir})
		if err != nil {
			return err
		}
		defer client.Close()
		clients[i] = client
	}
	to, crossings := "value", 1
	if l.Rewrite {
		to, crossings = `"!${value}"`, 2
	}
	if err := hosts.Deploy(ctx, clients[0], pulseProgram+fmt.Sprintf(linksProgram, to)); err != nil {
		return err
	}
	small, err := startPulse(ctx, clients[0])
	if err != nil {
		return err
	}
	began, epoch := time.Now(), small.epoch()
	flow, err := l.flow(ctx, clients[1], out)
	typical, worst, late := small.since(began)
	if err = errors.Join(err, late); err != nil {
		return err
	}
	share := float64(flow.bytes*int64(crossings)) * 8 / 1e6 / flow.took.Seconds() / l.Mbits
	fmt.Fprintf(out, "%d large values, %d MiB in %.0f s: %.0f%% of the links; the slowest took %.1f s\n", flow.count, flow.bytes>>20, flow.took.Seconds(), 100*share, flow.slowest.Seconds())
	fmt.Fprintf(out, "small values: median %v, slowest %v; %d plans\n", typical.Round(time.Millisecond), worst.Round(time.Millisecond), small.epoch()-epoch)
	if worst > history.RecoveryLimit {
		err = fmt.Errorf("a small value was held up for %v", worst)
	}
	if l.Every == 0 && share < 0.5 {
		err = errors.Join(err, errors.New("the large values got under half of the links"))
	}
	return errors.Join(err, small.stop())
}

// flowed is what arrived, counted from the first send to the last arrival.
type flowed struct {
	count         int
	bytes         int64
	took, slowest time.Duration
}

func (l Links) value(i int) []byte {
	const sizes = 4
	return text(i, l.Least+(l.Most-l.Least)*(i%sizes)/(sizes-1))
}

func (l Links) flow(ctx context.Context, client *bodyline.Client, out io.Writer) (f flowed, err error) {
	const patience = 3 * time.Minute
	ctx, cancel := context.WithTimeoutCause(ctx, l.Duration+patience, errors.New("the large values did not all arrive"))
	defer cancel()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	sender, err := client.Sender(ctx, "in", bodyline.SenderOptions{Timeout: patience, OnOutcome: func(o bodyline.Outcome) {
		if o.Outcome != bodyline.Saved {
			fail(fmt.Errorf("large value %d was %s: %s", o.N, o.Outcome, o.Reason))
		}
	}})
	if err != nil {
		return f, err
	}
	receiver, err := client.Receiver(ctx, "out", bodyline.ReceiverOptions{})
	if err != nil {
		return f, err
	}
	// One more is under way than the channel holds: that which is being waited for.
	began, sent := time.Now(), make(chan time.Time, ahead-1)
	if l.Every > 0 {
		sent = make(chan time.Time, l.Duration/l.Every+1)
	}
	var sending errgroup.Group
	sending.Go(func() error {
		defer close(sent)
		for i := 0; time.Since(began) < l.Duration; i++ {
			select {
			case sent <- time.Now():
			case <-ctx.Done():
				return nil
			}
			sender.SendJSON(l.value(i))
			time.Sleep(time.Until(began.Add(time.Duration(i+1) * l.Every)))
		}
		return sender.Close(ctx)
	})
	for at := range sent {
		want := l.value(f.count)
		if l.Rewrite {
			want = append([]byte(`"!`), want[1:]...)
		}
		d, err := receiver.Next(ctx)
		if err != nil {
			return f, errors.Join(err, context.Cause(ctx))
		} else if string(d.Value) != string(want) {
			return f, fmt.Errorf("large value %d is %.60s, not %.60s", f.count+1, d.Value, want)
		}
		receiver.Ack(d.Seq)
		f = flowed{f.count + 1, f.bytes + int64(len(want)), time.Since(began), max(f.slowest, time.Since(at))}
		fmt.Fprintf(out, "%6.1f s  value %d arrived after %.1f s\n", f.took.Seconds(), f.count, time.Since(at).Seconds())
	}
	return f, errors.Join(sending.Wait(), receiver.Close(ctx))
}
