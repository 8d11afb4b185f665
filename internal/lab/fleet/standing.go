package fleet

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline"
)

// Churn and Sleep leave hardly a Body untouched, so there an input is classed by how its Body stood when it was due.
const (
	majorityUp = "with a majority up"
	// Those are classed further, by what last befell the Body within the aftermath.
	undisturbed   = majorityUp + ", undisturbed"
	afterLoss     = majorityUp + ", after a loss"
	afterReturn   = majorityUp + ", after a host's return"
	afterSplit    = majorityUp + ", after a split's end"
	afterMajority = majorityUp + ", after the majority's return"
	afterDevice   = majorityUp + ", after a sensor's or a display's return"
	// healthy sums up those of them in which nothing had to wait for a majority or a device.
	healthy = "healthy"

	noMajority    = "without a majority"
	noDevice      = "without a sensor or a display"
	awaitingImage = "waiting after a reboot"
)

const (
	// slot is how finely inputs are classed.
	slot = 100 * time.Millisecond
	// A Body is asked for its holders lookAhead before each change. The inputs of the last inFlight
	// before a loss of the majority or of a device are classed with what follows, since they wait it out.
	lookAhead, inFlight = 1500 * time.Millisecond, 300 * time.Millisecond
)

// aftermath is how long a change decides the class of inputs, or 0 in a scenario that does not class them so.
func (s Scenario) aftermath() time.Duration {
	return map[Scenario]time.Duration{Churn: 7 * time.Second, Sleep: wakeTime}[s]
}

func isUp(class string) bool { return strings.HasPrefix(class, majorityUp) }

func isHealthy(class string) bool {
	return isUp(class) && class != afterMajority && class != afterDevice
}

// stage gives the class of a Body's inputs from some time on.
type stage struct {
	from  time.Duration
	class string
}

type classedBin struct {
	*bin
	class string
}

func (h *household) slotAt(due time.Duration) *classedBin {
	return h.slots[min(int(due/slot), len(h.slots)-1)].Load()
}

// label gives bins to the slots after a time, in which nothing has been sent yet.
func (h *household) label(after time.Duration) {
	for i, s := range h.stages {
		to := len(h.slots)
		if i+1 < len(h.stages) {
			to = min(to, int(h.stages[i+1].from/slot))
		}
		if (isUp(s.class) || s.class == noDevice) && h.wait.under.Load() {
			s.class = awaitingImage
		}
		t := h.run.digest.track(s.class)
		last := &classedBin{}
		for at := int(max(s.from, after) / slot); at < to; at++ {
			if b := t.at(time.Duration(at) * slot); b != last.bin {
				last = &classedBin{b, s.class}
			}
			h.slots[at].Store(last)
		}
	}
}

// lookOut learns the holders shortly before each change, and classes the inputs that will follow it.
func (h *household) lookOut(ctx context.Context) {
	for _, at := range changes(h.outages) {
		if h.run.await(ctx, at-lookAhead) != nil {
			return
		}
		asking, cancel := context.WithTimeout(ctx, at-inFlight-2*slot-h.run.now())
		status, err := h.client.Status(asking)
		cancel()
		if err == nil {
			h.learn(status)
		}
		if h.run.actAt(at).scenario.aftermath() > 0 {
			h.classify(at)
		}
	}
}

func (h *household) learn(status *bodyline.Status) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if status.Epoch >= h.holders.Epoch {
		h.holders = &bodyline.Status{Epoch: status.Epoch, Holders: status.Holders, Outgoing: status.Outgoing}
	}
}

func (h *household) classify(at time.Duration) {
	live := h.majority(at, h.away(at, at))
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.stages = slices.DeleteFunc(h.stages, func(s stage) bool { return s.from > at })
	last := h.stages[len(h.stages)-1]
	next := stage{at, afterReturn}
	switch {
	case live == nil:
		next = stage{at - inFlight, noMajority}
	case offering(live, "sensor") == 0 || offering(live, "display") == 0:
		next = stage{at - inFlight, noDevice}
	case last.class == noMajority || last.class == afterMajority:
		next.class = afterMajority
	case last.class == noDevice || last.class == afterDevice:
		next.class = afterDevice
	case slices.ContainsFunc(h.outages, func(o outage) bool { return o.from == at }):
		next.class = afterLoss
	case slices.ContainsFunc(h.outages, func(o outage) bool { return o.to == at && o.how == severed }):
		next.class = afterSplit
	}
	next.from = max(next.from, last.from)
	if h.stages = append(h.stages, next); isUp(next.class) {
		h.stages = append(h.stages, stage{at + h.run.actAt(at).scenario.aftermath(), undisturbed})
	}
	h.label(h.run.now() + slot)
}

// away lists the members that are not running at some time from one moment to another.
func (h *home) away(from, to time.Duration) (sites []*site) {
	for _, o := range h.outages {
		if o.from <= to && o.to > from && o.how != severed && !slices.Contains(sites, o.site) {
			sites = append(sites, o.site)
		}
	}
	return sites
}

// majority returns the members that reach a majority of the holders last seen, if some others are away.
func (h *household) majority(at time.Duration, away []*site) []*site {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	near, far := h.sides(at, away)
	for _, side := range [][]*site{near, far} {
		if names := h.names(side, at); isMajority(names, h.holders.Holders) && isMajority(names, h.holders.Outgoing) {
			return side
		}
	}
	return nil
}

// sides parts the members that are not away by the split of the moment. Without one, all are far.
func (h *home) sides(at time.Duration, away []*site) (near, far []*site) {
	for _, s := range h.members {
		switch {
		case slices.Contains(away, s):
		case slices.ContainsFunc(h.outages, func(o outage) bool { return o.site == s && o.how == severed && o.covers(at) }):
			near = append(near, s)
		default:
			far = append(far, s)
		}
	}
	return near, far
}

func (h *home) names(sites []*site, at time.Duration) (names []string) {
	for _, s := range sites {
		names = append(names, h.name(s, s.generation(at)))
	}
	return names
}
