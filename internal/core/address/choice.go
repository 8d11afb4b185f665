// Package address decides which member has the Body's one address, and what that member does to take and keep it.
//
// Members announce Offers, and the leader announces an Appointment. Only each member's router is saved, since every host serves
// alike: two owners can cost time, but never an answer. A Keeper takes facts and returns duties. See journal/address.md.
package address

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// Fitness is what a host has found out about itself.
type Fitness struct {
	// For is the setting that the rest is true of.
	For view.Address `json:"for,omitzero"`
	// Unable says why the host cannot hold the IP address, and Nameless why it cannot answer for the name.
	Unable   string `json:"unable,omitempty"`
	Nameless string `json:"nameless,omitempty"`
	// Hardware lists its MAC addresses on that network, with spaces between.
	Hardware string `json:"hardware,omitempty"`
	// Router is the MAC address of that network's default gateway, if the host knows it. It tells two houses apart.
	Router    string    `json:"router,omitempty" since:"5"`
	Isolation Isolation `json:"isolation,omitempty" since:"6"`
	// Own says that its machine has the address for itself, and so counts as a stranger.
	Own   bool  `json:"own,omitempty"`
	Ports Ports `json:"ports,omitzero"`
}

// Isolation says how little of the address's network answers a host, and so how few devices can reach it.
type Isolation int

const (
	// Apart means that only the router answers, and CutOff that neither it nor any other member does.
	Apart Isolation = iota + 1
	CutOff
)

// Ports lists, as text, those that a host would serve at the address.
type Ports struct {
	MQTT     string `json:"mqtt,omitempty"`
	Webhooks string `json:"webhooks,omitempty"`
	Page     string `json:"page,omitempty"`
}

// CanHold reports whether there is an IP address, and the host could have it.
func (f *Fitness) CanHold() bool { return f.For.IP != "" && f.Unable == "" }

// CanName reports whether there is a name, and the host could answer for it.
func (f *Fitness) CanName() bool { return f.For.Name != "" && f.Nameless == "" }

// Offer is what a member announces.
type Offer struct {
	Fitness
	// Leaving says that its host is about to sleep or stop, and Holds that it has the IP address.
	Leaving bool `json:"leaving,omitempty"`
	Holds   bool `json:"holds,omitempty"`
	// Stranger is the MAC address of another device that it has found to use the IP address.
	Stranger string `json:"stranger,omitempty"`
	// Appoints is set by a leader.
	Appoints Appointment `json:"appoints,omitzero"`
}

// Appointment is a leader's choice, which may be of nobody. No two choices are equal.
type Appointment struct {
	Term   uint64    `json:"term"`
	Number uint64    `json:"number"`
	Host   view.Host `json:"host,omitzero"`
}

// Candidate is a member that is in touch.
type Candidate struct {
	Host  view.Host
	Offer *Offer
	// Sleeps is set if it is often away, and Shaky if it was lost lately.
	Sleeps, Shaky bool
}

// noteHouses names each member's house by the first router that was seen there. A router that is new to all is taken
// for the replacement of its member's last, since the hosts of one house learn of a replacement at different times.
func (k *Keeper) noteHouses(f *Facts) {
	note := func(member view.MemberID, router string) {
		if router != "" {
			house := cmp.Or(k.houseOf[router], k.houses[member], router)
			k.houseOf[router], k.houses[member] = house, house
		}
	}
	for i := range f.Saved {
		if member := &f.Saved[i]; k.houses[member.ID] == "" {
			note(member.ID, member.Router)
		}
	}
	for _, c := range f.Members {
		if c.Offer.For == f.Setting {
			note(c.Host.Member, c.Offer.Router)
		}
	}
	k.setIn = k.houseOf[f.Home]
}

// noteHome returns this host's router if that is to be saved.
func (k *Keeper) noteHome(f *Facts) (unsaved string) {
	if !f.Majority || f.Relayed || f.Remote || k.fitness.For != f.Setting {
		return ""
	}
	if k.home == nil || *k.home != k.fitness.Router {
		k.home = new(k.fitness.Router)
	}
	if k.hasSavedRouter(f) {
		return ""
	}
	return k.fitness.Router
}

func (k *Keeper) hasSavedRouter(f *Facts) bool {
	for i := range f.Saved {
		if member := &f.Saved[i]; member.ID == f.Self.Member {
			return member.Router != "" && member.Router == k.fitness.Router
		}
	}
	return false
}

// isOutside reports whether this host has left the home. To need a relay does not show that, since a neighbour may have been lost.
// A host that has not done without one since its start is at home behind its saved router, or if it is the only one in touch that stays on, besides a remote holder.
func (k *Keeper) isOutside(f *Facts) bool {
	switch {
	case f.Remote || !f.Relayed:
		return f.Remote
	case k.home != nil:
		return *k.home != k.fitness.Router
	}
	return !k.hasSavedRouter(f) && slices.ContainsFunc(f.Members, func(c Candidate) bool { return c.Sleeps == (c.Host == f.Self) })
}

// isElsewhere reports whether more members are known to be in another house than in an offer's. Between equals,
// the home is where the owner set the address.
func (k *Keeper) isElsewhere(o *Offer) bool {
	in := func(house string) (members int) {
		for _, other := range k.houses {
			if other == house {
				members++
			}
		}
		return members
	}
	own := k.houseOf[o.Router]
	for _, house := range k.houses {
		if house != own && (own != "" && in(house) > in(own) || house == k.setIn && in(house) >= in(own)) {
			return true
		}
	}
	return false
}

// use ranks how much of the setting an offer would serve. 0 is none. A host that is isolated, or seems to be in another house,
// comes after others that stay. Neither is ruled out, since its neighbours may all be off, and a Wi-Fi repeater can
// make the home's own router look like another.
func (k *Keeper) use(o *Offer) (rank int) {
	switch {
	case o.For != k.setting:
		return 0
	case o.CanHold() && o.Leaving:
		rank = 6
	case o.CanHold():
		rank = 10
	case o.CanName() && o.Leaving:
		return 1
	case o.CanName():
		return 2
	default:
		return 0
	}
	if k.isElsewhere(o) {
		rank--
	}
	return rank - int(o.Isolation)
}

// appoint keeps the term's choice for as long as no other member would be of more use, since each move resets every device.
func (k *Keeper) appoint(f *Facts) {
	best, unheard := 0, false
	for _, c := range f.Members {
		best, unheard = max(best, k.use(c.Offer)), unheard || c.Offer.For != f.Setting
	}
	made := &k.offer.Appoints
	if now := f.find(made.Host); made.Term == f.Leads && (now == nil && best == 0 && made.Host.Member == 0 || now != nil && best > 0 && k.use(now.Offer) == best) {
		return
	}
	if unheard && !f.Round.Due(k.setAt+offerPatience) && k.appointed.Host.Member == 0 {
		return // The quickest to look at a new setting need not be the best.
	}
	k.appointments++
	*made = Appointment{Term: f.Leads, Number: k.appointments}
	if best > 0 {
		fit := slices.DeleteFunc(slices.Clone(f.Members), func(c Candidate) bool { return k.use(c.Offer) != best })
		made.Host = slices.MinFunc(fit, func(a, b Candidate) int {
			return cmp.Or(slices.Compare(k.drawbacks(f, a), k.drawbacks(f, b)), cmp.Compare(a.Host.Member, b.Host.Member))
		}).Host
	}
}

// drawbacks has a 1 for each thing that speaks against a candidate, the gravest first.
func (k *Keeper) drawbacks(f *Facts, c Candidate) []int {
	var list []int
	for _, has := range [...]bool{
		!c.Offer.Holds,
		c.Host != k.appointed.Host,
		k.ports != Ports{} && c.Offer.Ports.MQTT != k.ports.MQTT,
		c.Sleeps,
		c.Shaky,
		k.ports != Ports{} && c.Offer.Ports != k.ports,
		c.Host != f.Self, // The broker runs beside the leader, so that saves each message two hops.
	} {
		if list = append(list, 0); has {
			list[len(list)-1] = 1
		}
	}
	return list
}

// Answerer returns the candidate that answers for the name, or none. That is the appointed one, unless it cannot.
func Answerer(members []Candidate, appointed view.Host, setting view.Address) (chosen view.Host) {
	for _, c := range members {
		if c.Offer.For == setting && c.Offer.CanName() && (c.Host == appointed || chosen.Member == 0 && !c.Offer.Leaving) {
			chosen = c.Host
		}
	}
	return chosen
}

// watched returns the member that this one must keep asking for signs of life, or 0. Idle links beat too seldom
// to notice a loss in time. The leader watches the owner, and one other member watches a leader that is the owner.
func (k *Keeper) watched(f *Facts) view.MemberID {
	owner, heir := f.find(k.appointed.Host), view.MemberID(0)
	if owner == nil || !owner.Offer.Holds || owner.Host == f.Self {
		return 0
	}
	for _, c := range f.Members {
		if c.Host != owner.Host && c.Offer.CanHold() && (heir == 0 || c.Host.Member < heir) {
			heir = c.Host.Member
		}
	}
	if heir != 0 && (f.Leads != 0 || owner.Offer.Appoints.Term != 0 && heir == f.Self.Member) {
		return owner.Host.Member
	}
	return 0
}
