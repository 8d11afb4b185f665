package body

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/replica"
)

// A starting replica may not reach every member that knows better: one that still hears the
// original of a clone refuses the clone's connection. So before a member answers a roll call, it
// asks each member that it hears about the starting boot, and passes on what they know.

// inquiryInterval is how soon a question is asked again. An answer can change as a session ends.
const inquiryInterval = 30 * time.Millisecond

// inquiry asks about one boot of a replica.
type inquiry struct {
	Key   ident.Key     `json:"key"`
	Seat  uint64        `json:"seat"`
	Chain replica.Chain `json:"chain"`
}

// finding answers an inquiry. There is none while the answer is still open.
type finding struct {
	Key  ident.Key `json:"key"`
	Boot uint64    `json:"boot"`
	// Against is a mark that the boot's chain does not cover. Without it, the sender hears no other
	// boot of that member and has saved this one's mark, so it will refuse those from now on.
	Against *replica.Witness `json:"against,omitempty"`
	// Last is where the sender's log ends, since the boot may have lost a write that no mark shows.
	Last replica.Position `json:"last,omitzero"`
}

// logEnd is where the log in one seat ends.
type logEnd struct {
	Seat uint64           `json:"seat"`
	Last replica.Position `json:"last"`
}

// inquest is what a member has learnt about a starting peer.
type inquest struct {
	clearedBy []ident.Key
	against   []replica.Witness
	logs      []logEnd
	askAt     time.Duration
}

// unasked returns the members in reach that have not cleared a starting peer.
func (m *Member) unasked(p *peer) (others []*peer) {
	for _, other := range m.peers {
		if other != p && other.present() && !slices.Contains(p.inquest.clearedBy, other.key) {
			others = append(others, other)
		}
	}
	return others
}

func (m *Member) pollInquiries() {
	for _, p := range m.peers {
		if p.seat == 0 || p.greeting.Started || !m.active() {
			continue
		}
		if others := m.unasked(p); len(others) > 0 && m.due(p.inquest.askAt) {
			for _, other := range others {
				m.sendJSON(other, kindInquiry, inquiry{Key: p.key, Seat: p.seat, Chain: p.greeting.Chain})
			}
			p.inquest.askAt = m.now + inquiryInterval
			m.wakeAt(p.inquest.askAt)
		}
	}
}

func (m *Member) answerInquiry(from *peer, q inquiry) {
	mark := q.Chain.Last()
	if against, refuted := m.witnesses.Against(q.Seat, q.Chain); refuted {
		m.sendJSON(from, kindFinding, finding{Key: q.Key, Boot: mark.Boot, Against: &against})
		return
	}
	if p := m.peer(q.Key); p != nil && p.boot != 0 && p.boot != mark.Boot {
		return // either that one is about to be found dead, or this one is its clone
	}
	if m.witnesses.Accept(q.Seat, mark) && m.replica != nil {
		m.saveBoots()
	}
	// A stalled disk must not hold up the others, so then memory has to do; see recollect.
	if m.replica == nil || m.stalled() || m.replica.Synced() >= m.bootsKeptAt {
		cleared := finding{Key: q.Key, Boot: mark.Boot}
		if m.replica != nil {
			cleared.Last = m.replica.Last()
		}
		m.sendJSON(from, kindFinding, cleared)
	}
}

func (m *Member) takeFinding(from *peer, f finding) {
	switch p := m.peer(f.Key); {
	case p == nil || p.boot != f.Boot || f.Boot == 0:
	case f.Against != nil:
		p.inquest.against, p.mustGreet = []replica.Witness{*f.Against}, true
	case !slices.Contains(p.inquest.clearedBy, from.key):
		p.inquest.clearedBy = append(p.inquest.clearedBy, from.key)
		if from.seat != 0 {
			p.inquest.logs = append(p.inquest.logs, logEnd{from.seat, f.Last})
		}
	}
}
