package model

import (
	"fmt"
	mathbits "math/bits"
	"slices"
)

// This file searches a world with all three rules for a home's night: the farewell, the new term, and sleeper flags.
// A flag decides only who holds, so it appears as a change of holders that any leader may make at any moment.
//
// Each answer of a roll call is a step, for the original's honest reboots as for the double, and an acknowledgement may
// be counted at any later time. An election is one step, and so is a change of holders. Marks are left out, but for a
// farewell's. So no peer can refute the double, as if it had restarted until its chain had forgotten everything.

// NightRule is a set of the rules that a farewell needs.
type NightRule uint

// The rules.
const (
	// LeaveRaft makes a holder take no part after its farewell.
	LeaveRaft NightRule = 1 << iota
	// AlwaysDoubt makes even a restart of the process count as a reboot after a farewell.
	AlwaysDoubt
	// OneKeeper gives a farewell to one holder only.
	OneKeeper
	// OnlyThree allows a farewell only among three holders.
	OnlyThree
	// OneHeir spends a farewell on the first boot that its keeper meets.
	OneHeir
	// ReachMark lets the keeper clear only a disk that has the farewell.
	ReachMark
	// InMemory makes the keeper lose it in a restart.
	InMemory
	// ForgetOnChange makes the keeper give it up when a change of holders enters its log.
	ForgetOnChange
	// GuardVouch refuses the owner's word while the keeper may still have the farewell.
	GuardVouch
	// SecondRound is NewTerm, for a Body that has come to have five holders.
	SecondRound
	// SitOut keeps a rebooted holder from voting in the highest term of those who answered, which its original may have won.
	SitOut

	// AllNightRules is every rule.
	AllNightRules = SitOut<<1 - 1
)

// Seats is a set of replicas, with a bit for each of A to E.
type Seats uint8

// SeatsOf returns the set with these letters.
func SeatsOf(letters string) (s Seats) {
	for _, letter := range letters {
		s |= 1 << (letter - 'A')
	}
	return s
}

func (s Seats) size() int             { return mathbits.OnesCount8(uint8(s)) }
func (s Seats) mostOf(all Seats) bool { return 2*(s&all).size() > all.size() }

// seatOf takes a machine as the world of five numbers it.
func seatOf(m int) Seats { return 1 << max(m-1, 0) }

// NightConfig is one world to search.
type NightConfig struct {
	Rules NightRule
	// Clone leaves the original running beside its double.
	Clone bool
	// The holders are First, and may change once to Next unless that is empty. A is in both.
	First, Next Seats
	// Standbys lets a machine take the log, and answer, while it does not hold.
	Standbys bool
	// These bound the search. Starts counts those of the original.
	Terms, Elections, Farewells, Starts uint8
}

const nightLength = 3

// nightLog has a byte for each entry: its term, whether the original, the double or a peer proposed it, and whether it changes the holders.
type nightLog [nightLength]uint8

const changeBit = 1

func (l nightLog) length() (n int) {
	for n < nightLength && l[n] != 0 {
		n++
	}
	return n
}

func (l nightLog) changed() bool { return (l[0]|l[1]|l[2])&changeBit != 0 }

func (l nightLog) rank() uint8 {
	if n := l.length(); n > 0 {
		return l[n-1]&0xf0 | uint8(n)
	}
	return 0
}

type nightHolder struct {
	phase phase
	term  uint8
	voted bool
	log   nightLog
	// acked has the replicas that have acknowledged a leader's log as it now is.
	acked Seats
	// knowsDouble is set once it has answered the double, and so refuses the original.
	knowsDouble bool
	// keeps has the bit of the farewell that it holds.
	keeps uint8
}

// nightBoot is what only the original and the double have.
type nightBoot struct {
	// marks has a bit for each farewell on the disk, and keeper is the machine that was given an unanswered one.
	marks, keeper uint8
	// A boot that is doubted is still current if only the original's process has restarted since it was last cleared.
	doubted, current bool
	// first and second have, by machine, one more than the rank of its log when it answered.
	first, second [fiveMachines]uint8
	// early has those whose first answers came from below newTerm, and heardOfChange says that one knew the next holders.
	early                Seats
	heardOfChange        bool
	highestTerm, newTerm uint8
}

type nightState struct {
	holders                      [fiveMachines]nightHolder
	boots                        [firstPeer]nightBoot
	imaged, doubled              bool
	elections, farewells, starts uint8
	// won has a bit for each term that a peer has won.
	won uint8
	// keeperRestarted is what lets the owner truthfully say so.
	keeperRestarted bool
	saved           nightLog
	broken          bool
}

type nightWorld struct {
	*NightConfig
	nightState
}

func (w *nightWorld) has(rule NightRule) bool { return w.Rules&rule != 0 }

func (w *nightWorld) seats(changed bool) Seats {
	if changed {
		return w.Next
	}
	return w.First
}

func (h *nightHolder) enter(term uint8) {
	if term > h.term {
		h.term, h.voted = term, false
		h.follow()
	}
}

func (h *nightHolder) follow() { h.phase, h.acked = min(h.phase, follower), 0 }

// meet reports whether two machines take each other's Raft messages.
func (w *nightWorld) meet(a, b int) bool {
	a, b = min(a, b), max(a, b)
	return b >= firstPeer && a != b && w.holders[a].phase >= follower && w.holders[b].phase >= follower && (a != fiveOriginal || !w.holders[b].knowsDouble)
}

func (w *nightWorld) append(m int, kind uint8) bool {
	self := &w.holders[m]
	n := self.log.length()
	if n < nightLength {
		self.log[n], self.acked = self.term<<4|uint8(min(m, firstPeer))<<1|kind, 0
	}
	return n < nightLength
}

// win elects m by the votes of a set of machines.
func (w *nightWorld) win(m int, term uint8, voters []int) bool {
	self, votes := &w.holders[m], seatOf(m)
	if w.elections == w.Elections {
		return false
	}
	rank, seats := self.log.rank(), w.seats(self.log.changed())
	if self.phase < follower || term <= self.term || votes&seats == 0 || !w.supports(m, rank) {
		return false
	}
	for _, v := range voters {
		voter := &w.holders[v]
		if voter.enter(term); !w.meet(m, v) || voter.term > term || voter.voted || rank < voter.log.rank() || !w.supports(v, rank) {
			return false
		}
		voter.voted, votes = true, votes|seatOf(v)
	}
	self.enter(term)
	self.phase, self.voted = leader, true
	if w.elections++; m >= firstPeer {
		w.won, w.broken = w.won|1<<term, w.broken || w.won&(1<<term) != 0
	}
	return votes.mostOf(seats) && len(voters) == seats.size()/2 && w.append(m, 0)
}

// send gives a leader's log to another machine, and notes its acknowledgement.
func (w *nightWorld) send(from, to int) bool {
	sender, receiver := &w.holders[from], &w.holders[to]
	if sender.phase != leader || !w.meet(from, to) || receiver.term > sender.term {
		return false
	}
	if !w.Standbys && seatOf(to)&(w.First|w.seats(sender.log.changed())) == 0 {
		return false
	}
	if receiver.enter(sender.term); receiver.phase == leader {
		return false
	}
	if sender.log.changed() && !receiver.log.changed() && w.has(ForgetOnChange) {
		receiver.keeps = 0
	}
	for i, e := range receiver.log { // Raft compares only terms
		w.broken = w.broken || e != sender.log[i] && e>>4 == sender.log[i]>>4
	}
	receiver.log = sender.log
	sender.acked |= seatOf(to)
	return true
}

func (w *nightWorld) commit(m int) bool {
	self := &w.holders[m]
	if self.phase != leader || !(self.acked | seatOf(m)).mostOf(w.seats(self.log.changed())) {
		return false
	}
	for i, e := range self.log[:self.log.length()] {
		w.broken = w.broken || w.saved[i] != 0 && w.saved[i] != e
		w.saved[i] = e
	}
	return true
}

// change has a leader go through a whole joint state with some machines, which must be a majority of both sets.
// Only one of the new holders ends a change, or a forgotten acknowledgement could be counted by a leader that no roll call need ask.
func (w *nightWorld) change(m int, with []int) bool {
	self := &w.holders[m]
	if w.Next&seatOf(m) == 0 || self.phase != leader || self.log.changed() || !w.append(m, changeBit) {
		return false
	}
	if w.has(ForgetOnChange) {
		self.keeps = 0
	}
	for _, other := range with {
		if !w.send(m, other) {
			return false
		}
	}
	return (self.acked | seatOf(m)).mostOf(w.First) && w.commit(m)
}

// restartPeer is only for the original's keeper. Any other restart would make nothing new possible.
func (w *nightWorld) restartPeer(peer int) bool {
	self := &w.holders[peer]
	if int(w.boots[fiveOriginal].keeper) != peer || w.doubled {
		return false
	}
	if self.follow(); w.has(InMemory) {
		self.keeps = 0
	}
	w.keeperRestarted = true
	return true
}

func (w *nightWorld) farewell(m, keeper int) bool {
	self, boot := &w.holders[m], &w.boots[m]
	seats := w.seats(self.log.changed())
	if w.farewells == w.Farewells || boot.doubted || !w.meet(m, keeper) || seats&seatOf(keeper) == 0 || seats.size() != 3 && w.has(OnlyThree) {
		return false
	}
	// The keeper has applied what is in its log, and agrees on the holders.
	if w.holders[keeper].log.changed() != self.log.changed() {
		return false
	}
	mark := uint8(1) << w.farewells
	w.farewells++
	boot.marks, boot.keeper, w.holders[keeper].keeps = boot.marks|mark, uint8(keeper), mark
	w.keeperRestarted = w.keeperRestarted && m != fiveOriginal
	for peer := firstPeer; peer < fiveMachines && !w.has(OneKeeper); peer++ {
		w.holders[peer].keeps = mark
	}
	if w.has(LeaveRaft) {
		self.phase, self.acked = off, 0
	}
	return true
}

// start boots m from its disk.
func (w *nightWorld) start(m int, rebooted bool) {
	self, boot := &w.holders[m], &w.boots[m]
	doubted := rebooted || boot.doubted || boot.keeper != 0 && w.has(AlwaysDoubt)
	*boot = nightBoot{marks: boot.marks, keeper: boot.keeper, doubted: doubted, current: doubted && !rebooted && (boot.current || !boot.doubted)}
	if self.phase, self.acked = follower, 0; boot.doubted {
		self.phase = calling
	}
}

func (w *nightWorld) startOriginal(rebooted bool) bool {
	if w.starts == w.Starts || w.doubled && !w.Clone {
		return false
	}
	w.starts++
	w.start(fiveOriginal, rebooted)
	return true
}

func (w *nightWorld) takeImage() bool {
	if w.imaged {
		return false
	}
	disk, boot := w.holders[fiveOriginal], w.boots[fiveOriginal]
	w.imaged, w.holders[fiveDouble] = true, nightHolder{term: disk.term, voted: disk.voted, log: disk.log}
	w.boots[fiveDouble] = nightBoot{marks: boot.marks, keeper: boot.keeper}
	return true
}

func (w *nightWorld) startDouble() bool {
	if !w.imaged || w.doubled {
		return false
	}
	if w.doubled = true; !w.Clone {
		w.holders[fiveOriginal], w.boots[fiveOriginal] = nightHolder{}, nightBoot{}
	}
	w.start(fiveDouble, true)
	return true
}

func (w *nightWorld) clear(m int) {
	w.boots[m] = nightBoot{marks: w.boots[m].marks}
	w.holders[m].phase = max(w.holders[m].phase, follower)
}

// vouch is the owner's true word for the original, from before there is any double.
func (w *nightWorld) vouch() bool {
	boot := &w.boots[fiveOriginal]
	seats := w.rollSeats(fiveOriginal)
	silent := boot.keeper != 0 && seats.size() == 3 && seats&seatOf(int(boot.keeper)) != 0 && boot.first[boot.keeper] == 0
	if w.doubled || !boot.doubted || w.holders[fiveOriginal].phase == off || silent && !w.keeperRestarted && w.has(GuardVouch) {
		return false
	}
	w.clear(fiveOriginal)
	return true
}

func (w *nightWorld) answer(peer, m int) bool {
	self, boot := &w.holders[peer], &w.boots[m]
	if w.holders[m].phase == off || !boot.doubted || boot.first[peer] != 0 || m == fiveOriginal && self.knowsDouble {
		return false
	}
	if !w.Standbys && !self.log.changed() && seatOf(peer)&w.rollSeats(m) == 0 {
		return false
	}
	inherits := self.keeps&boot.marks != 0 && (int(boot.keeper) == peer || !w.has(OneKeeper)) || self.keeps != 0 && !w.has(ReachMark)
	if self.knowsDouble = m == fiveDouble; w.has(OneHeir) {
		self.keeps = 0
	}
	boot.first[peer], boot.highestTerm = 1+self.log.rank(), max(boot.highestTerm, self.term)
	if boot.heardOfChange = boot.heardOfChange || self.log.changed(); boot.newTerm == 0 || self.term < boot.newTerm {
		boot.early |= seatOf(peer)
	}
	if inherits || boot.current && int(boot.keeper) == peer {
		w.clear(m)
	}
	return true
}

func (w *nightWorld) nameTerm(m int) bool {
	boot := &w.boots[m]
	if !w.has(SecondRound) || !boot.doubted || boot.newTerm != 0 || w.rollSeats(m).size() == 3 || !w.enough(m, boot.early) {
		return false
	}
	boot.newTerm = 1 + max(boot.highestTerm, w.holders[m].term)
	w.holders[m].enter(boot.newTerm)
	return boot.newTerm <= w.Terms
}

func (w *nightWorld) answerAgain(peer, m int) bool {
	self, boot := &w.holders[peer], &w.boots[m]
	if boot.newTerm == 0 || boot.first[peer] == 0 || boot.second[peer] != 0 || m == fiveOriginal && self.knowsDouble {
		return false
	}
	self.enter(boot.newTerm)
	boot.second[peer], boot.heardOfChange = 1+self.log.rank(), boot.heardOfChange || self.log.changed()
	return true
}

// rollSeats are the holders that m's roll call must cover.
func (w *nightWorld) rollSeats(m int) Seats {
	return w.seats(w.boots[m].heardOfChange || w.holders[m].log.changed())
}

func (w *nightWorld) enough(m int, answered Seats) bool { return !(^answered).mostOf(w.rollSeats(m)) }

func upTo(answers [fiveMachines]uint8, rank uint8) (answered Seats) {
	for peer, answer := range answers {
		if answer != 0 && answer-1 <= rank {
			answered |= seatOf(peer)
		}
	}
	return answered
}

// supports reports whether m may stand or vote for a log.
func (w *nightWorld) supports(m int, rank uint8) bool {
	if m >= firstPeer || !w.boots[m].doubted {
		return true
	}
	boot := &w.boots[m]
	first := upTo(boot.first, rank)
	return w.rollSeats(m)&^first == seatOf(m) || !w.has(SecondRound) && w.enough(m, first) ||
		boot.newTerm != 0 && w.enough(m, boot.early) && w.enough(m, upTo(boot.second, rank))
}

// normalise lets a rebooted machine join and be cleared as soon as it may, and forgets what can no longer matter.
func (w *nightWorld) normalise() {
	for m := range firstPeer {
		self := &w.holders[m]
		if self.phase == calling && w.supports(m, anyRank-1) {
			self.phase = follower
			self.enter(w.boots[m].highestTerm)
			self.voted = self.voted || w.has(SitOut) && self.term == w.boots[m].highestTerm
		}
		if self.phase >= follower && w.boots[m].doubted && w.supports(m, self.log.rank()) {
			w.clear(m)
		}
	}
	w.keeperRestarted = w.keeperRestarted && !w.doubled && w.boots[fiveOriginal].keeper != 0
	for m := range w.holders {
		h := &w.holders[m]
		h.voted = h.voted && w.elections < w.Elections
		if h.knowsDouble = h.knowsDouble && w.Clone; h.phase == leader && h.log == w.saved {
			h.acked = 0
		}
	}
}

// folded returns the state with its peers sorted, as far as they have like seats. It has the same future but for names.
func (w *nightWorld) folded() nightState {
	s := w.nightState
	for range 3 {
		for a := firstPeer; a < fiveMachines; a++ {
			for b := a + 1; b < fiveMachines; b++ {
				pair := seatOf(a) | seatOf(b)
				if (w.First&pair).size() != 1 && (w.Next&pair).size() != 1 && s.weight(a) < s.weight(b) {
					s.exchange(a, b)
				}
			}
		}
	}
	return s
}

func (s *nightState) weight(peer int) (sum uint64) {
	h := &s.holders[peer]
	for _, n := range [...]uint8{
		uint8(h.phase)<<4 | h.term, h.log.rank(), h.keeps<<4 | bits(h.voted, h.knowsDouble, int(s.boots[0].keeper) == peer, int(s.boots[1].keeper) == peer),
		s.boots[0].first[peer], s.boots[1].first[peer], s.boots[0].second[peer], s.boots[1].second[peer],
	} {
		sum = sum<<8 | uint64(n)
	}
	return sum
}

func (s *nightState) exchange(a, b int) {
	rename := func(seats *Seats) {
		if pair := seatOf(a) | seatOf(b); (*seats & pair).size() == 1 {
			*seats ^= pair
		}
	}
	s.holders[a], s.holders[b] = s.holders[b], s.holders[a]
	for m := range s.holders {
		rename(&s.holders[m].acked)
	}
	for m := range s.boots {
		boot := &s.boots[m]
		boot.first[a], boot.first[b], boot.second[a], boot.second[b] = boot.first[b], boot.first[a], boot.second[b], boot.second[a]
		if rename(&boot.early); int(boot.keeper) == a || int(boot.keeper) == b {
			boot.keeper = uint8(a+b) - boot.keeper
		}
	}
}

// teams lists the sets of up to three of some machines.
func teams(of []int) (all [][]int) {
	all = [][]int{nil}
	for _, m := range of {
		for _, team := range all {
			if len(team) < 3 {
				all = append(all, append(slices.Clone(team), m))
			}
		}
	}
	return all[1:]
}

func nightActions(config *NightConfig) []action[nightWorld] {
	all := []action[nightWorld]{
		{"A's disk is imaged", (*nightWorld).takeImage}, {"A's double starts", (*nightWorld).startDouble}, {"the owner vouches for A", (*nightWorld).vouch},
		{"A reboots", func(w *nightWorld) bool { return w.startOriginal(true) }},
		{"A's process restarts", func(w *nightWorld) bool { return w.startOriginal(false) }},
	}
	add := func(do func(*nightWorld) bool, format string, args ...any) {
		all = append(all, action[nightWorld]{fmt.Sprintf(format, args...), do})
	}
	machines := slices.DeleteFunc([]int{0, 1, 2, 3, 4, 5}, func(m int) bool { return seatOf(m)&(config.First|config.Next) == 0 })
	for _, m := range machines {
		name, others := fiveNames[m], slices.DeleteFunc(slices.Clone(machines), func(other int) bool { return seatOf(other) == seatOf(m) })
		add(func(w *nightWorld) bool { return w.commit(m) }, "%s commits", name)
		for _, team := range teams(others) {
			var names []string
			for _, other := range team {
				names = append(names, fiveNames[other])
			}
			for term := uint8(2); term <= config.Terms && len(team) < 3; term++ {
				add(func(w *nightWorld) bool { return w.win(m, term, team) }, "%s wins term %d with %v", name, term, names)
			}
			add(func(w *nightWorld) bool { return w.change(m, team) }, "%s changes the holders with %v", name, names)
		}
		for _, other := range others {
			add(func(w *nightWorld) bool { return w.send(m, other) }, "%s sends its log to %s", name, fiveNames[other])
			if m < firstPeer {
				add(func(w *nightWorld) bool { return w.farewell(m, other) }, "%s leaves a farewell with %s", name, fiveNames[other])
				add(func(w *nightWorld) bool { return w.answer(other, m) }, "%s answers %s", fiveNames[other], name)
				add(func(w *nightWorld) bool { return w.answerAgain(other, m) }, "%s answers %s again", fiveNames[other], name)
			}
		}
		if m < firstPeer {
			add(func(w *nightWorld) bool { return w.nameTerm(m) }, "%s names a term", name)
		} else {
			add(func(w *nightWorld) bool { return w.restartPeer(m) }, "%s restarts", name)
		}
	}
	return all
}

// SearchNight visits every state that can follow one in which B leads term 1, and has a value that it has sent to nobody.
// A term that two peers have won counts as a bad state too.
func SearchNight(config NightConfig) Result {
	start := nightWorld{NightConfig: &config}
	for m := range start.holders {
		if m != fiveDouble {
			start.holders[m] = nightHolder{phase: follower, term: 1, voted: true}
		}
	}
	start.holders[firstPeer].phase = leader
	start.append(firstPeer, 0)
	seen := map[nightState]struct{}{}
	return explore(start, nightActions(&config), func(w *nightWorld) bool { return w.broken }, func(w *nightWorld) bool {
		w.normalise()
		before := len(seen)
		seen[w.folded()] = struct{}{}
		return len(seen) > before
	})
}
