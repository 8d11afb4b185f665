// Package waves decides which hosts take a new binary when. It does no I/O.
//
// Each host says for itself whether its Bodies can spare it. A Plan adds what no host can know: that only one host of
// a Body restarts at a time, how large a wave is, and whether the binary is to be kept. No host keeps it while any
// that could is yet to try it, so until then all can go back.
package waves

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/signed"
)

// Growth is how many times larger each wave is than the last.
const Growth = 4

// briefTrouble is too short to count, however short the soak, since a restart can cause an election.
const briefTrouble = 15 * time.Second

// Options shapes a Plan.
type Options struct {
	// Release is the new one. Without it, the Plan takes each host on trial back.
	Release string
	// First is the size of the first wave, for each platform. Each wave runs for Soak before the next.
	First int
	Soak  time.Duration
	// Patience is how long a host has to rejoin. Twice that is how long one may be silent.
	Patience time.Duration
	// Tolerate is how many hosts may fail before all go back.
	Tolerate int
	// Pause restarts a host even if a Body has no majority without it.
	Pause bool
	// Retry overlooks the failures that hosts remember from before this Plan.
	Retry bool
}

// Action is something for a host to do.
type Action int

// The actions.
const (
	Try Action = iota + 1
	Keep
	GoBack
)

// Step is an Action for the host with this index.
type Step struct {
	Host   int
	Action Action
}

type host struct {
	// last is what it last said. If that was not just now, it has been silent since hushed.
	last   api.Installation
	hushed time.Duration
	silent bool
	// trying is set while it may be on trial, and moving while it may be restarting.
	trying, moving bool
	// since is when it rejoined, or when it began or ceased to have a trouble.
	since    time.Duration
	troubled bool
	// well is when it was last seen on trial without one.
	well time.Duration
	// tried is set once it has been seen on trial, and returning once it has been told to go back.
	tried, returning bool
	// failure is why the binary failed there, and refusal why the host takes no part.
	failure, refusal string
}

// wave is the present one of a platform.
type wave struct{ size, begun int }

// Plan is one rollout, over hosts that it knows by index.
type Plan struct {
	Options
	// Doubt, while it is set, says why no host may try or keep the release. Hosts still go back.
	Doubt    string
	hosts    []host
	waves    map[string]*wave
	failures []int
	// moved is when a host last was restarting.
	moved time.Duration
}

// New makes a Plan for a number of hosts.
func New(options Options, hosts int) *Plan {
	return &Plan{Options: options, hosts: make([]host, hosts), waves: map[string]*wave{}}
}

// Add takes in one more host, which gets the next index.
func (p *Plan) Add() { p.hosts = append(p.hosts, host{}) }

// Returning reports whether all are to go back.
func (p *Plan) Returning() bool { return p.Release == "" || len(p.failures) > p.Tolerate }

// Failures lists the hosts at which the binary has failed, in that order.
func (p *Plan) Failures() []int { return p.failures }

// Declined says that a host has surely not taken its step. With a refusal, it is asked nothing more.
func (p *Plan) Declined(s Step, refusal string) {
	h := &p.hosts[s.Host]
	h.moving, h.returning, h.refusal = false, false, refusal
	if s.Action == Try {
		h.trying = false
		p.waves[h.last.Platform].begun--
	}
}

// Resume says that a host has begun a trial of the release. If it has yet to answer, an earlier Plan began that.
func (p *Plan) Resume(i int, sleeps bool) {
	if h := &p.hosts[i]; !p.Heard(i) && h.refusal == "" && !p.Retry {
		h.trying, h.last.Sleeps = true, sleeps
	}
}

// Heard reports whether a host has ever answered.
func (p *Plan) Heard(i int) bool { return p.hosts[i].last.Release != "" }

// Sleeps reports whether a host's silence is no sign of a failure.
func (p *Plan) Sleeps(i int) bool { return p.hosts[i].last.Sleeps }

// Settled reports whether the Plan needs no more news of a host.
func (p *Plan) Settled(i int) bool {
	h := &p.hosts[i]
	return h.refusal != "" || h.last.Stage == api.Steady && !h.trying && (h.failure != "" || p.Returning() || p.Has(i))
}

// Has reports whether a host runs the release, or a later one, for good.
func (p *Plan) Has(i int) bool {
	h := &p.hosts[i]
	return p.Release != "" && h.last.Stage == api.Steady && !h.trying && !signed.Newer(p.Release, h.last.Release)
}

// Trying reports whether a host may be on trial.
func (p *Plan) Trying(i int) bool { return p.hosts[i].trying }

// Tried reports whether a host has been seen on trial.
func (p *Plan) Tried(i int) bool { return p.hosts[i].tried }

// Failure says why the binary failed at a host, if it did.
func (p *Plan) Failure(i int) string { return p.hosts[i].failure }

// Refusal says why a host takes no part, if it does not.
func (p *Plan) Refusal(i int) string { return p.hosts[i].refusal }

// Hindrance says why a host cannot restart now, if it cannot.
func (p *Plan) Hindrance(i int) string {
	switch h := &p.hosts[i]; {
	case h.silent:
		return "it does not answer"
	case p.Doubt != "" && p.due(i) != GoBack:
		return p.Doubt
	case h.last.Obstacle != "" || p.Pause:
		return h.last.Obstacle
	default:
		return h.last.Pause
	}
}

// Next takes what each host says now, or nil if it is silent or Settled, and returns steps that may be taken side by
// side. If idle, there will be none until a host returns or a Body can spare one.
func (p *Plan) Next(now time.Duration, news []*api.Installation) (steps []Step, idle bool) {
	busy, waiting := map[string]bool{}, false
	for i := range p.hosts {
		if h := &p.hosts[i]; !p.Settled(i) {
			p.hear(now, i, news[i])
			if h.moving {
				occupy(busy, h)
			}
			if h.moving && (!h.tried || h.returning) { // Otherwise it restarts for reasons of its own.
				waiting = true
			}
		}
	}
	hindered := false
	for i := range p.hosts {
		h := &p.hosts[i]
		action := p.due(i)
		if action == 0 || h.silent || h.moving {
			continue
		}
		if p.Hindrance(i) != "" || slices.ContainsFunc(h.last.Bodies, func(body string) bool { return busy[body] }) {
			hindered = true
			continue
		}
		if action == Try {
			w := p.waves[h.last.Platform]
			if w == nil {
				w = &wave{size: p.First}
				p.waves[h.last.Platform] = w
			}
			if w.begun >= w.size {
				continue
			}
			w.begun++
		}
		h.trying, h.moving, h.returning = true, true, action == GoBack
		occupy(busy, h)
		steps = append(steps, Step{i, action})
	}
	if waiting || len(steps) > 0 {
		p.moved = now
		return steps, false
	}
	// A Body needs a moment after a restart, before it can spare the next host.
	settling := hindered && now-p.moved < p.Patience
	if p.Returning() {
		return nil, !settling
	}
	if !p.soaked() || p.grow() || settling {
		return nil, false
	}
	if idle = true; p.Doubt != "" {
		return nil, idle
	}
	for i := range p.hosts {
		if h := &p.hosts[i]; h.candidate() && !h.silent {
			if idle = false; !h.moving && !h.troubled && now-h.since >= p.Soak {
				steps = append(steps, Step{i, Keep})
			}
		}
	}
	return steps, idle
}

// candidate reports whether a host is on trial, and may yet keep the release.
func (h *host) candidate() bool { return h.trying && h.failure == "" && h.refusal == "" }

func occupy(busy map[string]bool, h *host) {
	for _, body := range h.last.Bodies {
		busy[body] = true
	}
}

// due returns the restart that a host has yet to make, or 0.
func (p *Plan) due(i int) Action {
	switch h := &p.hosts[i]; {
	case p.Settled(i):
	case h.trying && (p.Returning() || h.failure != ""):
		return GoBack
	case !h.trying && !p.Returning() && h.last.Stage == api.Steady:
		return Try
	}
	return 0
}

func (p *Plan) hear(now time.Duration, i int, news *api.Installation) {
	h := &p.hosts[i]
	if news == nil {
		if !h.silent {
			h.silent, h.hushed = true, now
		}
		if h.trying && now-h.hushed >= 2*p.Patience {
			if h.moving = false; !h.last.Sleeps {
				p.fail(i, "it has fallen silent")
			}
		}
		return
	}
	if troubled := news.Trouble != ""; h.silent || news.Stage != h.last.Stage || troubled != h.troubled {
		h.since, h.troubled = now, troubled
	}
	h.last, h.silent, h.moving = *news, false, news.Stage == api.Restarting
	switch news.Stage {
	case api.Steady:
		switch {
		case news.Failure == "" || h.returning:
		case h.trying:
			p.fail(i, "it went back by itself, because "+news.Failure)
		case p.Retry || p.Release == "" || !signed.Newer(p.Release, news.Release):
		case news.Failed == p.Release:
			p.fail(i, "it went back earlier, because "+news.Failure+" (--retry overlooks that)")
		case news.Failed == "":
			p.fail(i, "it went back earlier from a binary that may be this one, because "+news.Failure+" (--retry overlooks that)")
		}
		h.trying = false
	case api.Restarting:
		h.trying = true
	case api.OnTrial:
		if h.trying, h.tried = true, true; p.Release != "" && news.Release != p.Release {
			h.refusal = fmt.Sprintf("it is trying %s; finish that rollout, or undo it with --back", news.Release)
		} else if !h.troubled {
			h.well = now
		} else if now-h.since >= max(p.Soak, briefTrouble) {
			p.fail(i, news.Trouble)
		}
	}
}

func (p *Plan) fail(i int, why string) {
	h := &p.hosts[i]
	if h.failure == "" && !p.Returning() {
		p.failures = append(p.failures, i)
	}
	h.failure = cmp.Or(h.failure, why)
}

// soaked reports whether each host on trial has been seen well, a Soak or more after the last restart. They need not
// all be so at once, which among thousands never happens. A sleeper is judged when it wakes.
func (p *Plan) soaked() bool {
	for i := range p.hosts {
		if h := &p.hosts[i]; h.candidate() && h.well <= p.moved+p.Soak && (!h.silent || !h.last.Sleeps) {
			return false
		}
	}
	return true
}

// grow begins the next wave of each platform whose last is full, and reports whether there was one.
// A wave is no larger than the last unless a host of that platform is seen to run the release.
func (p *Plan) grow() (grew bool) {
	proven := map[string]bool{}
	for i := range p.hosts {
		if h := &p.hosts[i]; p.Has(i) || h.candidate() && !h.silent {
			proven[h.last.Platform] = true
		}
	}
	for platform, w := range p.waves {
		if w.begun >= w.size {
			if w.begun, grew = 0, true; proven[platform] {
				w.size *= Growth
			}
		}
	}
	return grew
}
