package restart

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// A starting replica may not reach every member that knows better: one that still hears the
// original of a clone refuses the clone's connection. So before a member answers a roll call, it
// asks each member that it hears about the starting boot, and passes on what they know.

// unasked returns the members in reach that have not cleared a starting peer.
func (c *Check) unasked(p *peers.Peer) (others []*peers.Peer) {
	for _, other := range c.peers.All {
		if other != p && other.Present() && !slices.Contains(p.Inquest.ClearedBy, other.Key) {
			others = append(others, other)
		}
	}
	return others
}

// PollInquiries asks about each starting peer.
func (c *Check) PollInquiries() {
	for _, p := range c.peers.All {
		if p.Seat == 0 || p.Greeting.Started || !c.member.Active() {
			continue
		}
		if others := c.unasked(p); len(others) > 0 && c.member.Due(p.Inquest.AskAt) {
			for _, other := range others {
				c.peers.SendJSON(other, msg.KindInquiry, msg.Inquiry{Key: p.Key, Seat: p.Seat, Chain: p.Greeting.Chain})
			}
			p.Inquest.AskAt = c.member.Now + timing.InquiryInterval
			c.member.WakeAt(p.Inquest.AskAt)
		}
	}
}

// AnswerInquiry says what this member knows of a boot, once that is settled.
func (c *Check) AnswerInquiry(from *peers.Peer, q msg.Inquiry) {
	mark := q.Chain.Last()
	if against, refuted := c.Witnesses.Against(q.Seat, q.Chain); refuted {
		c.peers.SendJSON(from, msg.KindFinding, msg.Finding{Key: q.Key, Boot: mark.Boot, Against: &against})
		return
	}
	if p := c.peers.ByKey(q.Key); p != nil && p.Boot != 0 && p.Boot != mark.Boot {
		return // either that one is about to be found dead, or this one is its clone
	}
	if c.Witnesses.Accept(q.Seat, mark) && c.member.Replica != nil {
		c.saveBoots()
	}
	// A stalled disk must not hold up the others, so then memory has to do; see recollect.
	if c.member.Replica == nil || c.member.Stalled() || c.member.Replica.Synced() >= c.bootsKeptAt {
		cleared := msg.Finding{Key: q.Key, Boot: mark.Boot}
		if c.member.Replica != nil {
			cleared.Last = c.member.Replica.Last()
		}
		c.peers.SendJSON(from, msg.KindFinding, cleared)
	}
}

// TakeFinding takes the answer to an inquiry.
func (c *Check) TakeFinding(from *peers.Peer, f msg.Finding) {
	switch p := c.peers.ByKey(f.Key); {
	case p == nil || p.Boot != f.Boot || f.Boot == 0:
	case f.Against != nil:
		p.Inquest.Against, p.MustGreet = []replica.Witness{*f.Against}, true
	case !slices.Contains(p.Inquest.ClearedBy, from.Key):
		p.Inquest.ClearedBy = append(p.Inquest.ClearedBy, from.Key)
		if from.Seat != 0 {
			p.Inquest.Logs = append(p.Inquest.Logs, msg.LogEnd{Seat: from.Seat, Last: f.Last})
		}
	}
}
