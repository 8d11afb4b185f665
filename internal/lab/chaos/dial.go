package chaos

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// dial adds a variable to the program, and an output that follows it. One client keeps setting the variable to the
// next number, while every host is asked for the present value of both.
type dial struct {
	*observer
	variable, output *history.Register
}

const (
	dialName, dialledName = "dial", "dialled"
	dialSource            = "\nvariable \"" + dialName + "\" { start = 0 }\n\noutput \"" + dialledName + "\" { from = " + dialName + " }\n"
	// A deposed leader may take itself for the leader for only a fifth of a second, so both are more frequent than that.
	turnEvery, readEvery = 20 * time.Millisecond, 80 * time.Millisecond
	// readLimit is short, so that a paused host wakes to a read that began after the others had moved on.
	readLimit = time.Second
)

func newDial(o *observer) *dial {
	return &dial{o, o.checker.Register(dialName), o.checker.Register(dialledName)}
}

// begin starts the writer. A value is confirmed for the variable once it is saved, and for the output once it is delivered.
func (d *dial) begin() error {
	d.read(&reader{output: dialledName}, func(delivery bodyline.Delivery) {
		d.parse(dialledName, delivery.Value, func(n uint64) { d.variable.Confirmed(n); d.output.Confirmed(n) })
	})
	return d.count(dialName, "%d", turnEvery, d.variable.Confirmed, d.variable, d.output)
}

// count sends 1, 2, 3 and so on to an input, each in the given JSON, and tells the registers what may and may not show.
func (o *observer) count(input, format string, interval time.Duration, saved func(uint64), registers ...*history.Register) error {
	sender, err := o.entrance().Sender(o.ctx, input, bodyline.SenderOptions{RefuseWhenFull: true, OnOutcome: func(out bodyline.Outcome) {
		switch history.Outcome(out.Outcome) {
		case history.Saved:
			saved(out.N)
		case history.Refused, history.Lost:
			for _, r := range registers {
				r.Never(out.N)
			}
		}
	}})
	if err != nil {
		return fmt.Errorf("opening %s: %w", input, err)
	}
	var n uint64
	o.every(o.ctx, interval, func() {
		n++
		for _, r := range registers {
			r.Writing(n)
		}
		sender.SendJSON(fmt.Appendf(nil, format, n))
	})
	return nil
}

// ask reads both values through a client that reaches only one host, until ctx ends.
func (d *dial) ask(ctx context.Context, host string, pinned *bodyline.Client) {
	for name, register := range map[string]*history.Register{dialName: d.variable, dialledName: d.output} {
		d.every(ctx, readEvery, func() {
			ctx, cancel := context.WithTimeout(ctx, readLimit)
			defer cancel()
			showed := register.Read(host)
			if values, err := pinned.Values(ctx, name); err == nil { // an error is never a wrong answer
				d.parse(name, values.Components[0].Value, showed)
			}
		})
	}
}

// parse takes no value for the first, since an output has none until that has reached it.
func (d *dial) parse(name string, value []byte, use func(uint64)) {
	if n, err := strconv.ParseUint(cmp.Or(string(value), "0"), 10, 64); err != nil {
		d.checker.Report(history.WrongResult, "%s has %q in place of a number", name, value)
	} else {
		use(n)
	}
}
