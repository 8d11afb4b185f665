package transport

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Most members that a relay has no line to are asleep, and to ask for each every second would be most of its work.
// Nor is that needed. A host dials its missing peers when its own line opens, so of two hosts the later finds the earlier.

// absencePause is the longest that a relay's word is taken for it. It only bounds the harm of a relay that errs.
const absencePause = 30 * time.Second

// absences is what relays have said of a peer since forgottenAt. Transport.mu guards it.
type absences struct {
	// absentUntil has, by address, when to ask again.
	absentUntil map[string]time.Duration
	forgottenAt time.Duration
}

func (a *absences) absentFrom(addr string) bool { return now() < a.absentUntil[addr] }

func (a *absences) forgetAbsences() { *a = absences{forgottenAt: now()} }

// noteAbsence takes a relay's answer to a call that began at askedAt. It counts only if the peer is sure to call back.
// One that was never met may not know of this host, and a remote holder leaves the dialling to the home.
func (t *Transport) noteAbsence(p *peer, addr string, askedAt time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if askedAt <= p.forgottenAt || !p.willCallBack() {
		return
	}
	if p.absentUntil == nil {
		p.absentUntil = map[string]time.Duration{}
	}
	p.absentUntil[addr] = now() + absencePause/2 + rand.N(absencePause/2)
}

func (p *peer) willCallBack() bool {
	for e := range p.wanted {
		if e.remote == p.key || slices.ContainsFunc(e.lines, func(l *line) bool { return l.Problem() != nil }) {
			return false
		}
	}
	return p.met
}

// lineOpened dials the peers that may have asked for this host in vain.
func (t *Transport) lineOpened(key lineKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.lines[key]; l != nil && l.user != nil {
		for member := range l.user.peers {
			if p := t.peers[member]; p.session == nil && member != l.user.remote {
				p.forgetAbsences()
				p.wake()
			}
		}
	}
}
