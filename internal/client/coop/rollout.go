package coop

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/ident"
)

// waveGrowth is how many times larger each wave is than the last.
const waveGrowth = 4

// Rollout deploys one program in waves.
type Rollout struct {
	Job
	Request protocol.DeployRequest
	// First is the size of the first wave. Each is watched for Soak before the next.
	First int
	Soak  time.Duration
	// DespiteTrouble includes Bodies that are in trouble already, and goes on whatever happens.
	DespiteTrouble bool
}

// Deploy stops as soon as a deploy fails, or a Body that runs the program is in trouble. So a rollout
// that has stopped stays stopped until that is dealt with.
func (o *Operator) Deploy(ctx context.Context, r Rollout) error {
	found, bodies, err := o.begin(ctx, r.Job, protocol.Contact{})
	if err != nil {
		return err
	}
	if len(bodies) == 0 {
		return errors.New("no Body is selected")
	}
	text, t := protocol.TextDigest(r.Request.Source, r.Request.Files), r.count(len(bodies))
	var waiting, changed []Body
	for _, b := range bodies {
		// The program may be why a Body cannot say what it runs.
		if silent := !b.current() || b.Text == "" && b.Program != ""; b.Text == text || silent && found.before.Texts[b.Body] == text {
			changed = append(changed, b)
		}
		switch {
		case !b.current():
			t.report(b, Unreached, b.Problem())
		case b.Text == text:
			t.report(b, Unchanged, "")
		case b.Problem() != "" && !r.DespiteTrouble:
			t.report(b, Skipped, "it is in trouble already: "+b.Problem())
		default:
			waiting = append(waiting, b)
		}
	}
	for size := r.First; ; size *= waveGrowth {
		if trouble := r.check(bodies, changed); len(waiting) == 0 {
			return errors.Join(trouble, t.verdict())
		} else if trouble != nil {
			return fmt.Errorf("stopped with %d Bodies to go, because %w", len(waiting), trouble)
		}
		wave := waiting[:min(size, len(waiting))]
		waiting, changed = waiting[len(wave):], append(changed, wave...)
		if err := o.note(func(known *inventory) {
			for _, b := range wave {
				known.Texts[b.Body] = text
			}
		}); err != nil {
			return err
		}
		t.each(ctx, wave, func(ctx context.Context, b Body) (string, error) {
			c := o.connect(b, ident.Key{})
			defer c.Close()
			_, err := c.Deploy(ctx, r.Request)
			return "", err
		})
		if t.counts[Failed] > 0 && !r.DespiteTrouble {
			return fmt.Errorf("stopped with %d Bodies to go, because a deploy failed", len(waiting))
		}
		select {
		case <-time.After(r.Soak):
		case <-ctx.Done():
		}
		if bodies, err = o.Survey(ctx, r.Selection); err != nil {
			return err
		}
	}
}

// check finds a Body that is in trouble now, among those that were given the program.
func (r Rollout) check(now, changed []Body) error {
	for _, b := range now {
		if b.Problem() != "" && !r.DespiteTrouble && slices.ContainsFunc(changed, func(c Body) bool { return c.Body == b.Body }) {
			return fmt.Errorf("%s was given the program and is in trouble: %s", b.Name(), b.Problem())
		}
	}
	return nil
}
