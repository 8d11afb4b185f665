package coop

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/api"
)

// waveGrowth is how many times larger each wave is than the last.
const waveGrowth = 4

// Rollout deploys one program in waves.
type Rollout struct {
	Job
	Request api.DeployRequest
	// First is the size of the first wave. Each is watched for Soak before the next.
	First int
	Soak  time.Duration
	// DespiteTrouble includes Bodies that are in trouble already, and goes on whatever happens.
	DespiteTrouble bool
	// Adopt says that the Bodies which run this very text have it from the co-op, though not from this operator's folder.
	Adopt bool
}

// Deploy stops as soon as a deploy fails, or a Body that runs the program is in trouble. So a rollout
// that has stopped stays stopped until that is dealt with.
func (o *Operator) Deploy(ctx context.Context, r Rollout) error {
	found, bodies, err := o.begin(ctx, r.Job, api.Contact{})
	if err != nil {
		return err
	}
	if len(bodies) == 0 {
		return errors.New("no Body is selected")
	}
	text, t := api.TextDigest(r.Request.Source, r.Request.Files), r.count(len(bodies))
	// The program may be why a Body cannot say what it runs.
	changed := slices.DeleteFunc(slices.Clone(bodies), func(b Body) bool {
		silent := !b.current() || b.Text == "" && b.Program != ""
		return !b.runs(text) && (!silent || found.before.Texts[b.Body] != text)
	})
	known, err := o.adopt(r, bodies, text)
	if err != nil {
		return err
	}
	waiting := r.sift(t, known, slices.Clone(bodies), text)
	// An earlier run may have been interrupted in a wave, which is then watched from the start.
	unsoaked := slices.ContainsFunc(changed, func(b Body) bool { return found.before.Unsoaked[b.Body] })
	for size := r.First; ; size, unsoaked = size*waveGrowth, false {
		if trouble := r.check(bodies, changed); len(waiting) == 0 && (trouble != nil || !unsoaked) {
			return errors.Join(trouble, t.verdict())
		} else if trouble != nil {
			return fmt.Errorf("stopped with %d Bodies to go, because %w", len(waiting), trouble)
		}
		if !unsoaked {
			wave := waiting[:min(size, len(waiting))]
			given, err := o.give(ctx, r, t, known, wave, text)
			if err != nil {
				return err
			}
			waiting, changed = waiting[len(wave):], append(changed, given...)
		}
		if t.counts[Failed] > 0 && !r.DespiteTrouble {
			return fmt.Errorf("stopped with %d Bodies to go, because a deploy failed", len(waiting))
		}
		if bodies, err = o.soak(ctx, r, changed); err != nil {
			return err
		}
		latest := byIdentity(bodies)
		for i, was := range waiting {
			if now := latest[was.Body]; now.current() {
				waiting[i] = now
			}
		}
		waiting = r.sift(t, known, waiting, text)
	}
}

// adopt returns the inventory that a rollout goes by.
func (o *Operator) adopt(r Rollout, bodies []Body, text string) (known *inventory, err error) {
	err = o.note(func(now *inventory) {
		for _, b := range bodies {
			if r.Adopt && b.current() && b.Text == text {
				now.Own[b.Body] = []string{text}
			}
		}
		known = now
	})
	return known, err
}

// give deploys the program to one wave, and returns the Bodies that may have it.
func (o *Operator) give(ctx context.Context, r Rollout, t *tally, before *inventory, wave []Body, text string) (given []Body, err error) {
	if err := o.note(func(known *inventory) {
		for _, b := range wave {
			known.Texts[b.Body], known.Unsoaked[b.Body] = text, true
			known.noteSent(b.Body, text)
		}
	}); err != nil {
		return nil, err
	}
	var outcomes sync.Map
	t.each(ctx, wave, func(ctx context.Context, b Body) (string, error) {
		err := o.replace(ctx, before, b, r.Request)
		outcomes.Store(b.Body, err)
		return "", err
	})
	err = o.note(func(known *inventory) {
		for _, b := range wave {
			outcome, tried := outcomes.Load(b.Body)
			if tried && outcome == nil {
				known.noteRunning(b.Body, text)
			}
			if outcome == errHouseholds {
				known.Texts[b.Body], known.Own[b.Body] = b.Text, before.Own[b.Body]
			} else {
				given = append(given, b)
			}
		}
	})
	return given, err
}

// soak lets the Bodies that have the program run for a while, and then surveys all.
func (o *Operator) soak(ctx context.Context, r Rollout, changed []Body) ([]Body, error) {
	select {
	case <-time.After(r.Soak):
	case <-ctx.Done():
	}
	// Labels may have changed meanwhile, and a Body that was given the program is watched whatever its are.
	bodies, err := o.Survey(ctx, nil)
	if err != nil {
		return nil, err
	}
	return bodies, o.note(func(known *inventory) {
		for _, b := range changed {
			delete(known.Unsoaked, b.Body)
		}
	})
}

// sift reports the Bodies that are not to be given the program, and returns the others.
func (r Rollout) sift(t *tally, known *inventory, bodies []Body, text string) []Body {
	return slices.DeleteFunc(bodies, func(b Body) bool {
		switch {
		case !b.current():
			t.report(b, Unreached, b.Problem())
		case b.runs(text), b.Text == text && !known.mayReplace(b, text):
			t.report(b, Unchanged, "")
		case !r.Selection.picks(b):
			t.report(b, Unchanged, "it is no longer selected")
		case b.Text != "" && !known.mayReplace(b, b.Text):
			t.report(b, Skipped, errHouseholds.Error())
		case b.Problem() != "" && !r.DespiteTrouble:
			t.report(b, Skipped, "it is in trouble already: "+b.Problem())
		default:
			return false
		}
		return true
	})
}

// runs reports whether a deploy of this text would change nothing.
func (b Body) runs(text string) bool { return b.Text == text && !b.OlderLanguage }

// check finds a Body that is in trouble now, among those that were given the program.
func (r Rollout) check(now, changed []Body) error {
	given := byIdentity(changed)
	for _, b := range now {
		if _, has := given[b.Body]; has && b.Problem() != "" && !r.DespiteTrouble {
			return fmt.Errorf("%s was given the program and is in trouble: %s", b.Name(), b.Problem())
		}
	}
	return nil
}

func byIdentity(bodies []Body) map[string]Body {
	all := make(map[string]Body, len(bodies))
	for _, b := range bodies {
		all[b.Body] = b
	}
	return all
}
