package coop

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
)

// A host that is alone in its Body, or has no majority, can tell nobody of its trial. So the command tells every host in reach
// of one trial that is under way, before that begins. A majority of holders must have taken that word, and must have
// answered a run before it goes on, so a run from any folder knows that a rollout has begun.
// See journal/bugs/resumed-upgrade-forgets-failure.md.

// hearsay is what the command knows of the word at one host.
type hearsay struct {
	word string
	// unsure is set while the host may not have that word.
	unsure bool
	// deaf is set once the host's release has refused one.
	deaf bool
	// last is what it last said.
	last *api.Installation
	// tried is the release that the host itself was last seen to try, which a run with --back has no other way to know.
	tried string
}

func (h *hearsay) hear(news *api.Installation) {
	if h.last != nil && h.last.Release != news.Release {
		h.deaf = false
	}
	h.word, h.unsure, h.last = news.Word, false, news
	if news.Stage == api.OnTrial {
		h.tried = news.Release
	}
}

// leaveWord brings the word of each host up to date. One that is silent goes without.
func (r *upgrading) leaveWord(ctx context.Context) {
	trials, over := r.tags()
	word := r.chooseWord(trials)
	var telling errgroup.Group
	telling.SetLimit(hostsAtOnce)
	for i := range r.targets {
		h := &r.targets[i].hearsay
		if !r.inReach(i) || h.deaf || h.word == word || word == "" && !over[h.word] {
			continue
		}
		h.word = word // The next poll corrects that.
		r.visit(ctx, &telling, i, func(ctx context.Context, c *client.Client) {
			err := c.LeaveWord(ctx, api.Word{Trial: word})
			reason, _ := refusal(err)
			h.unsure, h.deaf = err != nil, reason != ""
		})
	}
	_ = telling.Wait()
}

// knowsOfTrial reports whether a host would show a later run that a trial is under way.
func (r *upgrading) knowsOfTrial(i int) bool {
	h := &r.targets[i].hearsay
	return r.plan.Trying(i) || !h.unsure && h.word == r.word
}

// lacksMajority says so unless a majority of the holders pass a test.
func (r *upgrading) lacksMajority(passes func(i int) bool, what string) string {
	holders, passed := 0, 0
	for i, t := range r.targets {
		if t.holds {
			if holders++; passes(i) {
				passed++
			}
		}
	}
	if r.Minority || holders == 0 || 2*passed > holders {
		return ""
	}
	return fmt.Sprintf("only %d of %d holders %s, so a failed trial could go unnoticed; bring more in reach, or give --minority", passed, holders, what)
}

func (r *upgrading) inReach(i int) bool {
	return r.news[i] != nil || r.plan.Heard(i) && r.plan.Settled(i)
}

// tags lists the trials whose hosts' silence would count as a failure, and those that are known not to be under way.
func (r *upgrading) tags() (trials []string, over map[string]bool) {
	over = map[string]bool{}
	for i, t := range r.targets {
		tag := api.TrialTag(t.Key, cmp.Or(r.Release, t.tried))
		switch trying := r.plan.Trying(i); {
		case trying && r.Release != "" && r.plan.Refusal(i) == "" && !r.plan.Sleeps(i):
			trials = append(trials, tag)
		case !trying && r.plan.Heard(i):
			over[tag] = true
		}
	}
	return trials, over
}

// chooseWord stays with one trial for as long as it lasts, so that most rounds have nothing to tell.
func (r *upgrading) chooseWord(trials []string) string {
	if !slices.Contains(trials, r.word) {
		r.word = ""
		if len(trials) > 0 {
			r.word = trials[0]
		}
	}
	return r.word
}
