package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Claim is what one host said about the Body at one moment. Parts left zero are not checked.
type Claim struct {
	Host string
	// Boot differs after each restart, which may take the host's knowledge back.
	Boot     uint64
	Body     string
	Majority bool
	// Head is the hash of the continuity record at Height.
	Height uint64
	Head   string

	Epoch uint64
	// Holders are those of the epoch, and Outgoing the set that they are replacing, if any.
	Holders, Outgoing []string
	// Live names the members that the plan was made for, and any others that the record of faults shows to be running.
	// Undisturbed names those that no fault can have kept from answering the leader.
	Live, Undisturbed []string
	// Placement gives a host, and Refused a reason, by component. Both are empty if the host
	// does not know the plan. Components that are not in the generated program are ignored.
	Placement map[string]string
	Refused   map[string]string
	// Relays names the displays whose hosts only keep their values for a screen.
	Relays []string
}

// How many plans and records are remembered, counted back from the newest.
const (
	keptPlans   = 512
	keptRecords = 4096
)

type claims struct {
	body    string
	offers  map[string][]string
	latest  map[string]progress
	records map[uint64]string
	holders map[uint64]string // by epoch
	// plans holds the host of each component by position, or nothing if it was refused.
	plans map[uint64][]string
	// writers holds who wrote deliveries in the epochs whose plans no host has shown yet.
	writers map[uint64]map[int]string
	screens
}

type progress struct{ boot, epoch uint64 }

func newClaims() claims {
	return claims{
		offers: map[string][]string{}, latest: map[string]progress{}, records: map[uint64]string{}, holders: map[uint64]string{},
		plans: map[uint64][]string{}, writers: map[uint64]map[int]string{},
		screens: screens{paired: map[string][]string{}, displays: map[string]*display{}},
	}
}

// Offers records what a host really offers. Every host must be declared before it joins.
func (c *Checker) Offers(host string, offers ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.claims.offers[host] = offers
}

// Claimed records a host's claim, which was asked for at this time. One host's claims come in order.
func (c *Checker) Claimed(claim Claim, asked time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.summary.Claims++
	known := &c.claims
	if known.body == "" {
		known.body = claim.Body
	} else if claim.Body != "" && claim.Body != known.body {
		c.violate(Fork, "%s is in Body %s, not %s", claim.Host, claim.Body, known.body)
	}
	if before := known.latest[claim.Host]; before.boot == claim.Boot && claim.Epoch < before.epoch {
		c.violate(EpochBack, "%s went from epoch %d to %d", claim.Host, before.epoch, claim.Epoch)
	}
	known.latest[claim.Host] = progress{claim.Boot, claim.Epoch}
	if claim.Majority && c.cut.settled(claim.Host, asked) {
		c.breakCut(claim.Host, "%s claims a majority %v after it was left without one", claim.Host, asked-c.cut.since)
	}
	if claim.Head != "" {
		c.record(claim.Host, claim.Height, claim.Head)
	}
	c.holders(&claim)
	c.plan(&claim)
}

func (c *Checker) holders(claim *Claim) {
	if len(claim.Holders) == 0 {
		return
	}
	if len(claim.Holders)%2 == 0 {
		c.violate(WrongHolders, "%s lists the holders %v, which leaves one out", claim.Host, claim.Holders)
	}
	holders := fmt.Sprint(claim.Holders, " replacing ", claim.Outgoing)
	if known, ok := c.claims.holders[claim.Epoch]; !ok {
		remember(c.claims.holders, claim.Epoch, holders, keptPlans)
	} else if known != holders {
		c.violate(WrongHolders, "%s has holders %s in epoch %d, where another had %s", claim.Host, holders, claim.Epoch, known)
	}
}

// Record notes that a host's continuity chain has this hash at this height.
func (c *Checker) Record(host string, height uint64, hash string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.record(host, height, hash)
}

func (c *Checker) record(host string, height uint64, hash string) {
	if known, ok := c.claims.records[height]; !ok {
		remember(c.claims.records, height, hash, keptRecords)
	} else if known != hash {
		c.violate(Fork, "%s has record %s at height %d, where another had %s", host, hash, height, known)
	}
}

func (c *Checker) plan(claim *Claim) {
	// A plan that names nothing of the program was made before it was deployed, or is not known.
	first := c.program.Components[0].Name
	if claim.Placement[first] == "" && claim.Refused[first] == "" {
		return
	}
	hosts := make([]string, len(c.program.Components))
	for at, component := range c.program.Components {
		hosts[at] = claim.Placement[component.Name]
	}
	if known, ok := c.claims.plans[claim.Epoch]; ok {
		if !slices.Equal(known, hosts) {
			c.violate(Fork, "%s has a second plan for epoch %d", claim.Host, claim.Epoch)
		}
		return
	}
	c.summary.Plans++
	c.placedDisplays(claim)
	remember(c.claims.plans, claim.Epoch, hosts, keptPlans)
	for at, host := range hosts {
		name, needs := c.program.Components[at].Name, c.program.Components[at].Needs
		if host == "" {
			c.refusal(claim, name, needs)
		} else if !c.able(host, needs) {
			c.violate(Needs, "epoch %d puts %s, which needs %v, on %s, which offers %v",
				claim.Epoch, name, needs, host, c.claims.offers[host])
		}
	}
	writers := c.claims.writers[claim.Epoch]
	delete(c.claims.writers, claim.Epoch)
	for _, at := range slices.Sorted(maps.Keys(writers)) {
		c.wrote(claim.Epoch, at, writers[at])
	}
}

// refusal holds "no live member offers X" and "the leader has no answer from Y" against the truth. A host may
// withdraw an offer for reasons that only it can see, so any other reason need only be given.
func (c *Checker) refusal(claim *Claim, name string, needs []string) {
	reason := claim.Refused[name]
	lacking, blamesOffers := strings.CutPrefix(reason, "no live member offers ")
	lacking, excuse, _ := strings.Cut(lacking, " ")
	_, silent, _ := strings.Cut(reason, "the leader has no answer from ")
	silent, _, _ = strings.Cut(silent, " (")
	switch {
	case slices.ContainsFunc(strings.Split(silent, ", "), func(host string) bool { return slices.Contains(claim.Undisturbed, host) }):
		c.violate(FalseRefusal, "epoch %d refuses %s because %s, though no fault kept it away", claim.Epoch, name, reason)
	case reason == "":
		c.violate(FalseRefusal, "epoch %d neither places nor refuses %s", claim.Epoch, name)
	case !blamesOffers || strings.Contains(excuse, "withdrew it") || strings.Contains(excuse, "is leaving"):
	case !slices.Contains(needs, lacking):
		c.violate(FalseRefusal, "epoch %d refuses %s, which needs %v, because %s", claim.Epoch, name, needs, reason)
	default:
		live := slices.AppendSeq(slices.Clone(claim.Live), maps.Values(claim.Placement))
		if slices.ContainsFunc(live, func(host string) bool { return c.able(host, []string{lacking}) }) {
			c.violate(FalseRefusal, "epoch %d refuses %s because %s, but one does", claim.Epoch, name, reason)
		}
	}
}

func (c *Checker) able(host string, needs []string) bool {
	return covers(c.claims.offers[host], needs)
}

// wrote checks that host ran the output at this position in this epoch, now or once the plan is known.
func (c *Checker) wrote(epoch uint64, at int, host string) {
	expected, compare := "", false
	if plan, ok := c.claims.plans[epoch]; ok {
		expected, compare = plan[at], true
	} else {
		writers := c.claims.writers[epoch]
		if writers == nil {
			writers = map[int]string{}
			remember(c.claims.writers, epoch, writers, keptPlans)
		}
		expected, compare = writers[at]
		writers[at] = host
	}
	if compare && host != expected {
		c.violate(WrongHost, "%s delivered from %s in epoch %d, when it was on %q", c.program.Components[at].Name, host, epoch, expected)
	}
}

// remember adds an entry, and now and then drops those more than keep before it.
func remember[V any](entries map[uint64]V, key uint64, value V, keep uint64) {
	entries[key] = value
	if uint64(len(entries)) > 2*keep {
		maps.DeleteFunc(entries, func(old uint64, _ V) bool { return old+keep < key })
	}
}
