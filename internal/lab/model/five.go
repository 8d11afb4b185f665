package model

import (
	"fmt"
	"slices"
)

// With five holders, a roll call can do without one of them, and a vote or an acknowledgement can wait to be
// counted. This file searches that world. It keeps only what those two facts bear on: one log position, and
// two bits in place of marks. Every vote, acknowledgement and answer is a step of its own.

// FiveRule is a set of the rules that five holders need beyond those of three.
type FiveRule uint

// The rules.
const (
	// NewTerm makes a roll call that lacks a holder's answer take a second round, in a term above those of the first.
	NewTerm FiveRule = 1 << iota
	// SaveTerm makes a holder save that term before its second answer.
	SaveTerm
	// SecondLogs takes the vote guard from the second answers.
	SecondLogs
	// LongestLog makes the vote guard of a roll call with one round the longest log of all.
	LongestLog
	// HighestTerm makes the double join in the highest term of those who have answered.
	HighestTerm
	// DistrustVotes ends a campaign that has the original's vote, once the candidate hears of the double.
	DistrustVotes

	// AllFiveRules is every rule.
	AllFiveRules = DistrustVotes<<1 - 1
)

// FiveConfig is one world of five holders to search.
type FiveConfig struct {
	// Clone leaves the original running beside its double.
	Clone bool
	Rules FiveRule
	// OnlyLosses makes the search pass over a term that two peers have won, and go on until a saved value is lost.
	OnlyLosses bool
	// Terms bounds the search.
	Terms uint8
}

// The machines. The first two share replica A, and the four peers follow.
const (
	fiveOriginal = iota
	fiveDouble
	firstPeer
	fiveMachines = firstPeer + 4
)

// maxFiveTerms is as many as fit in a state's key.
const maxFiveTerms = 4

// What a holder has voted for in its term.
const (
	votedA = 1 + iota
	votedPeer
)

// slot is the log's one position. A new leader writes its own term over a value that it finds there, which
// stands for the entry that Raft appends to commit it.
type slot struct{ term, value uint8 }

// holder is one machine. Nothing in it names a peer, so that sorting the peers folds states that differ only by names.
type holder struct {
	phase      phase
	term, vote uint8
	slot       slot
	// count is how many others have voted for it as candidate, or acknowledged as leader. hasA says that A is among them.
	count uint8
	hasA  bool
	// counted has a bit for each count of this term that it is in.
	counted uint8
	// sawOriginal says that it has seen the original get past the image, and knowsDouble that it has the double's mark.
	sawOriginal, knowsDouble bool
	// first and second are the double's notes of this peer's answers: one more than the term at which its log ended.
	first, second uint8
}

type fiveState struct {
	holders [fiveMachines]holder
	// pastImage says that the original has synced since the image was taken.
	imaged, pastImage, doubled bool
	// cleared says that the double has reached its vote guard.
	cleared bool
	// highestTerm is that of any first answer, and newTerm the one that the double has named.
	highestTerm, newTerm uint8
	// peerTerms has a bit for each term that a peer has won.
	peerTerms uint8
	saved     uint8
	broken    bool
}

type fiveWorld struct {
	FiveConfig
	fiveState
}

func (w *fiveWorld) has(rule FiveRule) bool { return w.Rules&rule != 0 }

// enter makes a holder a follower in a later term.
func (h *holder) enter(term uint8) {
	if term > h.term {
		h.term, h.vote, h.counted = term, 0, 0
		h.follow()
	}
}

func (h *holder) follow() { h.phase, h.count, h.hasA = min(h.phase, follower), 0, false }

func ballot(m int) uint8 {
	if m < firstPeer {
		return votedA
	}
	return votedPeer
}

// campaign may skip terms, which stands for campaigns that nobody heard of.
func (w *fiveWorld) campaign(m int, term uint8) bool {
	self := &w.holders[m]
	if self.phase < follower || term <= self.term || !w.supports(m, self.slot) {
		return false
	}
	self.enter(term)
	self.phase, self.vote = candidate, ballot(m)
	return true
}

// hear reports whether a message is let in. A peer's greeting goes before it, with the marks that the peer has saved.
func (w *fiveWorld) hear(from, to int) bool {
	receiver := &w.holders[to]
	switch {
	case from == fiveOriginal:
		return !receiver.knowsDouble
	case from == fiveDouble:
		receiver.knowsDouble = true
		return !receiver.sawOriginal
	case to >= firstPeer && w.holders[from].first != 0 && !receiver.knowsDouble:
		if receiver.knowsDouble = true; w.has(DistrustVotes) && receiver.phase == candidate && receiver.hasA {
			receiver.follow()
		}
	}
	return true
}

// request delivers a candidate's or leader's message, and the answer too if answered.
func (w *fiveWorld) request(from, to int, answered bool) bool {
	sender, receiver := &w.holders[from], &w.holders[to]
	if sender.phase < candidate || receiver.phase < follower || receiver.term > sender.term || !w.hear(from, to) {
		return false
	}
	// Losing an answer makes nothing possible, unless it would have told the sender of a mark.
	if !answered && to != fiveOriginal && receiver.first == 0 {
		return false
	}
	before := *receiver
	receiver.enter(sender.term)
	agreed := receiver.phase != leader
	if sender.phase == candidate {
		free := receiver.vote == 0 || receiver.vote == votedA && from < firstPeer
		if agreed = free && sender.slot.term >= receiver.slot.term && w.supports(to, sender.slot); agreed {
			receiver.vote = ballot(from)
		}
	} else if agreed {
		if receiver.follow(); receiver.slot.term != sender.slot.term { // Raft compares only terms
			receiver.slot = sender.slot
		}
	}
	w.pastImage = w.pastImage || to == fiveOriginal && w.imaged && (receiver.term != before.term || receiver.vote != before.vote || receiver.slot != before.slot)
	return !answered || agreed && w.hear(to, from) && w.count(from, to)
}

// countBit stands for the votes or the acknowledgements that m counts. The peers share theirs, since a holder backs only one peer in a term.
func countBit(m int, as phase) uint8 { return 1 << (2*min(m, firstPeer) + int(as-candidate)) }

// count has a candidate or leader count the agreement of another.
func (w *fiveWorld) count(m, other int) bool {
	self := &w.holders[m]
	if self.phase < candidate {
		return true // the greeting has ended its campaign
	}
	bit := countBit(m, self.phase)
	if w.holders[other].counted&bit != 0 || other < firstPeer && self.hasA || self.count == 2 {
		return false
	}
	w.holders[other].counted |= bit
	self.sawOriginal = self.sawOriginal || other == fiveOriginal && w.pastImage
	self.count, self.hasA = self.count+1, self.hasA || other < firstPeer
	switch {
	case self.count < 2:
	case self.phase == leader:
		w.broken, w.saved = w.broken || w.saved != 0 && w.saved != self.slot.value, self.slot.value
	default:
		self.phase, self.count, self.hasA, self.slot.term = leader, 0, false, self.term
		if self.slot.value == 0 {
			self.slot.value = 3*self.term + uint8(min(m, firstPeer))
		}
		if m >= firstPeer && !w.OnlyLosses {
			w.broken = w.broken || w.peerTerms&(1<<self.term) != 0
			w.peerTerms |= 1 << self.term
		}
	}
	return true
}

// restart makes a peer forget its counts, and all marks but one that it saved in order to answer.
func (w *fiveWorld) restart(peer int) bool {
	self := &w.holders[peer]
	self.follow()
	self.sawOriginal, self.knowsDouble = false, self.first != 0
	return true
}

func (w *fiveWorld) takeImage() bool {
	if w.imaged {
		return false
	}
	disk := w.holders[fiveOriginal]
	w.imaged, w.holders[fiveDouble] = true, holder{term: disk.term, vote: disk.vote, slot: disk.slot}
	return true
}

func (w *fiveWorld) startDouble() bool {
	if !w.imaged || w.doubled {
		return false
	}
	if w.doubled, w.holders[fiveDouble].phase = true, calling; !w.Clone {
		w.holders[fiveOriginal], w.pastImage = holder{}, false
	}
	return true
}

// answer is a peer's first answer. One that could refute the double never answers, which allows more than retiring it would.
func (w *fiveWorld) answer(peer int) bool {
	self := &w.holders[peer]
	if !w.doubled || self.first != 0 || !w.hear(fiveDouble, peer) {
		return false
	}
	self.first, w.highestTerm = 1+self.slot.term, max(w.highestTerm, self.term)
	return true
}

func (w *fiveWorld) nameTerm() bool {
	if first, _ := w.answers(w.Terms); !w.has(NewTerm) || w.cleared || w.newTerm != 0 || first < 3 {
		return false
	}
	w.newTerm = 1 + max(w.holders[fiveDouble].term, w.highestTerm)
	w.holders[fiveDouble].enter(w.newTerm)
	return w.newTerm <= w.Terms
}

func (w *fiveWorld) answerAgain(peer int) bool {
	self := &w.holders[peer]
	if w.newTerm == 0 || self.first == 0 || self.second != 0 {
		return false
	}
	if w.has(SaveTerm) {
		self.enter(w.newTerm)
	}
	if self.second = self.first; w.has(SecondLogs) {
		self.second = 1 + self.slot.term
	}
	return true
}

// answers counts, in each round, the answers from logs that end in a term or earlier.
func (w *fiveWorld) answers(term uint8) (first, second int) {
	for _, peer := range w.holders[firstPeer:] {
		if peer.first != 0 && peer.first-1 <= term {
			first++
		}
		if peer.second != 0 && peer.second-1 <= term {
			second++
		}
	}
	return first, second
}

// supports reports whether m may stand or vote for a log.
func (w *fiveWorld) supports(m int, log slot) bool {
	if m != fiveDouble || w.cleared {
		return true
	}
	first, second := w.answers(log.term)
	everyone, _ := w.answers(w.Terms)
	return first == 4 || second >= 3 || first == 3 && (!w.has(NewTerm) || !w.has(LongestLog) && everyone == 4)
}

// normalise lets the double join as soon as it may, and forgets what can no longer matter, so that more states coincide.
func (w *fiveWorld) normalise() {
	double := &w.holders[fiveDouble]
	if double.phase == calling && w.supports(fiveDouble, slot{term: w.Terms}) {
		if double.phase = follower; w.has(HighestTerm) {
			double.enter(w.highestTerm)
		}
	}
	if w.cleared = double.phase >= follower && w.supports(fiveDouble, double.slot); w.cleared {
		w.highestTerm, w.newTerm = 0, 0
	}
	var counting [maxFiveTerms + 1]uint8
	for m, h := range w.holders {
		if h.phase >= candidate && h.count < 2 {
			counting[h.term] |= countBit(m, h.phase)
		}
	}
	for m := range w.holders {
		h := &w.holders[m]
		h.counted, h.hasA = h.counted&counting[h.term], h.hasA && h.count < 2
		h.knowsDouble = h.knowsDouble && (w.Clone || h.phase == candidate && h.hasA)
		if w.cleared {
			h.first, h.second = min(h.first, 1), 0
		}
	}
}

var fiveNames = [fiveMachines]string{"A", "A's double", "B", "C", "D", "E"}

func fiveActions(terms uint8) []action[fiveWorld] {
	all := []action[fiveWorld]{
		{"A's disk is imaged", (*fiveWorld).takeImage}, {"A's double starts", (*fiveWorld).startDouble}, {"A's double names a term", (*fiveWorld).nameTerm},
	}
	add := func(do func(*fiveWorld) bool, format string, args ...any) {
		all = append(all, action[fiveWorld]{fmt.Sprintf(format, args...), do})
	}
	for m, name := range fiveNames {
		for term := range terms {
			add(func(w *fiveWorld) bool { return w.campaign(m, term+1) }, "%s campaigns in term %d", name, term+1)
		}
		if m >= firstPeer {
			add(func(w *fiveWorld) bool { return w.restart(m) }, "%s restarts", name)
			add(func(w *fiveWorld) bool { return w.answer(m) }, "%s answers", name)
			add(func(w *fiveWorld) bool { return w.answerAgain(m) }, "%s answers again", name)
		}
		for to, other := range fiveNames {
			if to != m && max(to, m) >= firstPeer {
				add(func(w *fiveWorld) bool { return w.request(m, to, true) }, "%s asks %s, who agrees", name, other)
				add(func(w *fiveWorld) bool { return w.request(m, to, false) }, "%s asks %s, and gets no answer", name, other)
			}
		}
	}
	return all
}

// fiveKey is a state without the peers' names.
type fiveKey [fiveMachines + 1]uint64

// pack gives each number four bits.
func pack(numbers ...uint8) (packed uint64) {
	for _, n := range numbers {
		packed = packed<<4 | uint64(n)
	}
	return packed
}

func bits(flags ...bool) (packed uint8) {
	for _, flag := range flags {
		if packed <<= 1; flag {
			packed++
		}
	}
	return packed
}

func (s *fiveState) key() (key fiveKey) {
	for m, h := range s.holders {
		key[m] = pack(uint8(h.phase), h.term, h.vote, h.slot.term, h.slot.value, h.count, h.counted>>4, h.counted&15,
			bits(h.hasA, h.sawOriginal, h.knowsDouble), h.first, h.second)
	}
	slices.Sort(key[firstPeer:fiveMachines])
	key[fiveMachines] = pack(s.peerTerms, s.highestTerm, s.newTerm, s.saved, bits(s.imaged, s.pastImage, s.doubled), bits(s.cleared, s.broken))
	return key
}

// SearchFive visits every state that five holders can reach from one in which B leads term 1, and has a value
// that it has sent to nobody. Two peers that win one term count as a bad state too, since Raft cannot tell their entries apart.
func SearchFive(config FiveConfig) Result {
	if config.Terms > maxFiveTerms {
		panic("too many terms")
	}
	start := fiveWorld{FiveConfig: config}
	for m := range start.holders {
		start.holders[m] = holder{phase: follower, term: 1, vote: votedPeer}
	}
	start.holders[fiveDouble] = holder{}
	start.holders[firstPeer].phase, start.holders[firstPeer].slot = leader, slot{1, 1}
	seen := map[fiveKey]struct{}{}
	return explore(start, fiveActions(config.Terms), func(w *fiveWorld) bool { return w.broken }, func(w *fiveWorld) bool {
		w.normalise()
		before := len(seen)
		seen[w.key()] = struct{}{}
		return len(seen) > before
	})
}
