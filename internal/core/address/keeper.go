package address

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/invariant"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Lifetime is how long the kernel keeps the address after each renewal. It outlasts an election, and bounds how long
// the kernel of a paused host goes on answering.
const Lifetime = 3 * time.Second

const (
	renewEvery = time.Second
	// watchEvery and the link's patience are most of the time that a silent loss takes.
	watchEvery = 125 * time.Millisecond
	// offerPatience is how long a first appointment waits for every member to have looked at the setting.
	offerPatience = time.Second
	// probes are sent in a span, which is long enough for a device that dozes on Wi-Fi. The short one serves
	// while a member has lately had the address, and so was on guard against strangers.
	probes               = 4
	longSpan, shortSpan  = 1200 * time.Millisecond, 40 * time.Millisecond
	lately, strangerWait = 2 * Lifetime, time.Second
	// freshFor is how long a majority's word may be acted on, and confirmGap spaces the requests for it.
	freshFor, confirmGap = 2 * time.Second, 20 * time.Millisecond
	// contested is how long a former owner's kernel may still answer. Its reply is given replyLag to arrive before ours.
	contested, replyLag = Lifetime + 2*time.Second, 5 * time.Millisecond
	// tidyFor is how long announcements and resets are repeated, ever more seldom, for devices that missed them.
	tidyFor = time.Minute
)

// Facts is what a member knows in one round.
type Facts struct {
	Round   *timing.Round
	Setting view.Address
	// Home is as in view.Settings.
	Home    string
	Self    view.Host
	Leaving bool
	// Remote says that the host is in another house, whose network may well have the same numbers.
	// One that is Relayed, and so needs a relay to reach a majority, may be.
	Remote, Relayed bool
	// Members has those in touch, and this one with Keeper.Offer. Majority says that they include most holders.
	Members  []Candidate
	Majority bool
	// Saved has all members as the view has them.
	Saved []view.Member
	// Leads is the term that this member leads, and Led that of the leader which it has, if that can save. Each may be 0.
	Leads, Led uint64
}

func (f *Facts) find(host view.Host) *Candidate {
	for i := range f.Members {
		if f.Members[i].Host == host {
			return &f.Members[i]
		}
	}
	return nil
}

// Duty is what a host is to do.
type Duty struct {
	// For is the setting. The host is to listen for ARP about its IP address, to have that address, and to answer for its name.
	For                   view.Address
	Listens, Holds, Names bool
	// Elsewhere says that the name stands for the address although another host has that.
	Elsewhere bool
	// Renew gives the address another Lifetime. Probe asks by ARP who has it, and Announce says that this host does.
	// Reset makes devices notice that their connections to a former owner are over, and List has it ask anew which those are.
	Renew, Probe, Announce, Reset, List bool
}

// Lasting leaves out what is done only once.
func (d Duty) Lasting() Duty {
	return Duty{For: d.For, Listens: d.Listens, Holds: d.Holds, Names: d.Names, Elsewhere: d.Elsewhere}
}

// After adds what is still of use in an earlier Duty, which the host has not got to.
func (d Duty) After(undone Duty) Duty {
	if d.For == undone.For {
		d.Probe, d.List = d.Probe || d.Listens && undone.Probe, d.List || d.Holds && undone.List
		d.Renew, d.Announce, d.Reset = d.Renew || d.Holds && undone.Renew, d.Announce || d.Holds && undone.Announce, d.Reset || d.Holds && undone.Reset
	}
	return d
}

// Network is the host's side of a Keeper.
type Network interface {
	// Do runs on the member's loop, and must not block.
	Do(Duty)
}

// Requests is what a Keeper wants of its member.
type Requests struct {
	// Confirm asks for a record to be saved, and for Confirmed to be called then.
	Confirm bool
	// Watch, unless 0, is a member to ask for a sign of life.
	Watch view.MemberID
	// Router, unless it is empty, is to be saved as this member's.
	Router string
}

// New returns a Keeper that reads the member's steady clock.
func New(now func() time.Duration) *Keeper { return &Keeper{now: now} }

// Keeper is one member's part. It is used on the member's loop.
type Keeper struct {
	now     func() time.Duration
	network Network
	fitness Fitness
	// done is the last Duty, without what is done only once.
	done                  Duty
	appointments          uint64
	confirming            bool
	askedAt, nextQuestion time.Duration
	// vouchedAt is when the last request that a majority has confirmed was made.
	vouchedAt time.Duration
	knowledge
}

// knowledge lasts for as long as the setting.
type knowledge struct {
	setting view.Address
	setAt   time.Duration
	offer   Offer
	// appointed is the last that a leader was heard to make. ports are those of the last owner, which is recent until heldUntil.
	appointed Appointment
	ports     Ports
	heldUntil time.Duration
	// hardware and houses outlast a member's loss, which is when they are needed.
	hardware, houses map[view.MemberID]string
	// houseOf gives the house of each router that has been seen.
	houseOf map[string]string
	// setIn is the house in which the owner set the address, if a member is known to be there.
	setIn string
	// home, unless it is nil, is the router that this host had when it last reached a majority without a relay.
	home      *string
	watchDue  time.Duration
	nameUntil time.Duration
	claim
	tenure
}

// claim is the work of taking the address under one appointment, or of taking it back from a rival.
type claim struct {
	under Appointment
	// open is set until the address is announced. Only a request made from began on confirms it, until confirmedUntil.
	open                  bool
	began, confirmedUntil time.Duration
	// unsent probes are left, gap apart. Once there are none, the address is free from probeDue on.
	unsent        int
	probeDue, gap time.Duration
}

// tenure is the time for which the kernel has the address.
type tenure struct {
	renewedAt, announcedAt time.Duration
	announceDue, resetDue  time.Duration
	lists                  int
}

// Attach gives the Keeper a host that can act. Without one, the member only appoints others.
func (k *Keeper) Attach(network Network) { k.network, k.done = network, Duty{} }

// Fit takes the host's latest findings.
func (k *Keeper) Fit(fitness Fitness) { k.fitness = fitness }

// Offer is what the member announces. The next Poll changes it in place.
func (k *Keeper) Offer() *Offer { return &k.offer }

// Appointed is the member that was last known to be chosen.
func (k *Keeper) Appointed() view.Host { return k.appointed.Host }

// Idle reports whether Poll would have nothing to do.
func (k *Keeper) Idle(setting view.Address) bool {
	return setting == view.Address{} && k.setting == setting
}

// Confirmed answers Requests.Confirm.
func (k *Keeper) Confirmed(saved bool) {
	if k.confirming = false; !saved {
		return
	}
	if k.vouchedAt = k.askedAt; k.open && k.askedAt >= k.began {
		k.confirmedUntil = k.askedAt + freshFor
	}
}

// Asked says that some device has asked by ARP who has the address. Many believe the last answer.
func (k *Keeper) Asked() {
	if now := k.now(); k.offer.Holds && now < k.announcedAt+contested {
		k.announceDue = min(k.announceDue, now+replyLag)
	}
}

// Claimed says that another machine has used the address as its own.
func (k *Keeper) Claimed(hardware string) {
	now := k.now()
	if k.under.Term == 0 && !k.offer.Holds {
		return
	}
	for _, list := range k.hardware {
		if slices.Contains(strings.Fields(list), hardware) {
			// Either of the two may be the stale one, so this one answers only once a majority has confirmed it.
			if k.offer.Holds && !k.open {
				k.claim = claim{under: k.under, open: true, began: now}
			}
			return
		}
	}
	k.offer.Holds, k.offer.Stranger, k.heldUntil = false, hardware, 0
	k.claim = claim{under: k.under, open: true, began: now, unsent: probes, probeDue: now + strangerWait, gap: longSpan / probes}
}

// Poll does a round's work.
func (k *Keeper) Poll(f *Facts) (wants Requests) {
	now := f.Round.Now
	if f.Setting != k.setting {
		k.knowledge = knowledge{setting: f.Setting, setAt: now, hardware: map[view.MemberID]string{}, houses: map[view.MemberID]string{}, houseOf: map[string]string{}}
	}
	k.offer.Fitness, k.offer.Leaving = k.fitness, f.Leaving
	if wants.Router = k.noteHome(f); k.isOutside(f) {
		k.offer.Fitness = unfit(f.Setting, "it is outside the home")
	} else if k.network == nil {
		k.offer.Fitness = unfit(f.Setting, "it serves no MQTT; run it with --mqtt")
	}
	if f.Setting == (view.Address{}) {
		k.offer = Offer{}
		k.perform(Duty{})
		return wants
	}
	k.noteHouses(f)
	if f.Leads != 0 && f.Majority {
		k.appoint(f)
	} else {
		k.offer.Appoints = Appointment{}
	}
	told := k.observe(f)
	ousted := !f.Majority || told != 0 && (k.appointed.Host != f.Self || k.offer.For != f.Setting)
	mine := told != 0 && told == f.Led && !ousted
	duty := k.name(f, told)

	// A leaving host lets go before it closes its connections, or their devices would come straight back to it.
	yields := f.Leaving && slices.ContainsFunc(f.Members, func(c Candidate) bool { return k.use(c.Offer) > k.use(&k.offer) })
	if k.offer.Holds && (ousted || yields || !k.offer.CanHold() || k.open && k.under.Term == 0 || f.Round.Due(k.renewedAt+Lifetime)) {
		k.offer.Holds, k.claim = false, claim{}
	}
	switch {
	case mine && !yields && k.offer.CanHold():
		wants.Confirm = k.pursue(f.Round, &duty)
	case k.under.Term != 0: // An owner waits out an election, but neither renews nor announces.
		k.claim, k.offer.Stranger = claim{}, ""
	}
	duty.Listens, duty.Holds = k.offer.Holds || k.under.Term != 0, k.offer.Holds
	k.perform(duty)

	if watched := k.watched(f); watched != 0 && f.Round.Due(k.watchDue) {
		wants.Watch, k.watchDue = watched, now+watchEvery
		f.Round.WakeAt(k.watchDue)
	}
	return wants
}

// name returns the member's duty toward the name. One that answers for it goes on through an election.
func (k *Keeper) name(f *Facts, told uint64) Duty {
	chosen := Answerer(f.Members, k.appointed.Host, f.Setting) == f.Self
	if !f.Majority || told != 0 && !chosen || !k.offer.CanName() {
		return Duty{For: f.Setting}
	}
	if told != 0 && told == f.Led {
		k.nameUntil = f.Round.Now + Lifetime
	}
	owner := f.find(k.appointed.Host)
	return Duty{For: f.Setting, Names: !f.Round.Due(k.nameUntil), Elsewhere: owner != nil && owner.Host != f.Self && owner.Offer.Holds}
}

func unfit(setting view.Address, reason string) Fitness {
	return Fitness{For: setting, Unable: reason, Nameless: reason}
}

// observe takes in the offers, and returns the term of the latest leader in touch that has made its choice known, or 0.
func (k *Keeper) observe(f *Facts) (told uint64) {
	// A former member's machine is a stranger's.
	maps.DeleteFunc(k.hardware, func(id view.MemberID, _ string) bool {
		return !slices.ContainsFunc(f.Saved, func(m view.Member) bool { return m.ID == id })
	})
	for _, c := range f.Members {
		if term := c.Offer.Appoints.Term; term > told && (term == f.Led || term >= max(k.appointed.Term, f.Led)) {
			k.appointed, told = c.Offer.Appoints, term
		}
		if c.Offer.For != f.Setting {
			continue
		}
		if c.Offer.Own {
			delete(k.hardware, c.Host.Member)
		} else if c.Offer.CanHold() && k.hardware[c.Host.Member] != c.Offer.Hardware {
			k.hardware[c.Host.Member] = c.Offer.Hardware
		}
		// An owner's own pause is time in which nobody was on guard.
		if c.Offer.Holds && (c.Host != f.Self || f.Round.Now < k.renewedAt+Lifetime) {
			k.ports, k.heldUntil = c.Offer.Ports, f.Round.Now+lately
		}
		if c.Offer.Stranger != "" {
			k.heldUntil = 0
		}
	}
	return told
}

// pursue takes or keeps the address for a member that is appointed. It reports whether to ask for a majority's word.
func (k *Keeper) pursue(r *timing.Round, duty *Duty) (confirm bool) {
	if k.under != k.appointed { // Another may have had the address in between.
		k.claim = claim{under: k.appointed, open: true, began: r.Now}
		if !k.offer.Holds {
			if k.unsent, k.gap = probes, longSpan/probes; r.Now < k.heldUntil {
				k.gap = shortSpan / probes
			}
		}
	}
	if k.unsent > 0 && r.Due(k.probeDue) {
		k.unsent, k.probeDue, duty.Probe = k.unsent-1, r.Now+k.gap, true
	}
	if k.open && r.Due(k.probeDue) && k.unsent == 0 {
		switch {
		case !k.offer.Holds && r.Now > k.probeDue+freshFor: // The probes are too old to go by.
			k.claim = claim{}
			r.WakeAt(r.Now)
		case r.Now < k.confirmedUntil:
			k.open, k.offer.Holds, k.offer.Stranger, duty.Renew = false, true, "", true
			k.tenure = tenure{renewedAt: r.Now, announcedAt: r.Now, resetDue: r.Now}
			k.announce(r, duty)
		default:
			confirm = k.ask(r)
		}
	}
	if k.offer.Holds && !k.open {
		k.keep(r, duty)
		return k.remind(r, duty)
	}
	return confirm
}

// ask reports whether to request a majority's word now.
func (k *Keeper) ask(r *timing.Round) bool {
	if k.confirming || !r.Due(k.nextQuestion) {
		return false
	}
	k.confirming, k.askedAt, k.nextQuestion = true, r.Now, r.Now+confirmGap
	return true
}

// remind repeats the announcement, each time on a majority's new word. A member that was paused or cut off hears of its
// successor only a moment after it is back, and one packet from it would turn every device to a kernel that resets them.
func (k *Keeper) remind(r *timing.Round, duty *Duty) (confirm bool) {
	since := k.announceDue - replyLag
	if r.Now-watchEvery >= since { // The member may have been away since it asked.
		since += watchEvery
	}
	if k.vouchedAt < since || r.Now > k.vouchedAt+freshFor {
		return r.Due(since) && k.ask(r)
	}
	if r.Due(k.announceDue) {
		k.announce(r, duty)
	}
	return false
}

func (k *Keeper) announce(r *timing.Round, duty *Duty) {
	pause := r.Now - k.announcedAt
	if pause < contested {
		pause = min(max(pause, 20*time.Millisecond), 250*time.Millisecond)
	}
	duty.Announce, k.announceDue = true, k.again(r, pause)
	r.WakeAt(k.announceDue - replyLag)
}

// again is when to repeat something after a pause, if that is still of use.
func (k *Keeper) again(r *timing.Round, pause time.Duration) time.Duration {
	if r.Now-k.announcedAt > tidyFor {
		return timing.Never
	}
	return r.Now + pause
}

func (k *Keeper) keep(r *timing.Round, duty *Duty) {
	if r.Due(k.renewedAt + renewEvery) {
		k.renewedAt, duty.Renew = r.Now, true
	}
	if age := r.Now - k.announcedAt; r.Due(k.resetDue) {
		// The second round makes up for a lost packet. Linux answers one tickle in 500 ms, so a lost answer needs the third.
		// The clients on a paused owner's machine hear none until its kernel has let the address go.
		pause := age
		if k.lists == 0 {
			pause = 100 * time.Millisecond
		} else if age < contested {
			pause = 500 * time.Millisecond
		}
		duty.Reset, k.resetDue = true, k.again(r, pause)
		// A list costs the leader a reading of all sessions. The second has whatever a former owner took in the meantime.
		if k.lists == 0 || k.lists == 1 && age >= Lifetime {
			duty.List, k.lists = true, k.lists+1
		}
	}
	r.WakeAt(min(k.renewedAt+renewEvery, k.resetDue))
}

func (k *Keeper) perform(duty Duty) {
	invariant.Check(duty.Holds || !duty.Renew && !duty.Announce && !duty.Reset, "only an owner speaks for the address")
	if duty != k.done && k.network != nil {
		k.network.Do(duty)
	}
	k.done = duty.Lasting()
}
