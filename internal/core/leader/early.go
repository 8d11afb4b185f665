package leader

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/depot"
	"github.com/hearthnet/bodyline/internal/core/leaderstream"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Members open their leader streams as soon as they hear who has won, so that their hellos and sends travel while
// the term's first entry is being saved. Each gateway bounds what it has unanswered.
type earlyMessage struct {
	from *peers.Peer
	rest wire.Reader
	at   time.Duration
}

// takeEarly serves what came before the leader was open.
func (l *Leader) takeEarly() {
	l.endEarlyShelf()
	early := l.early
	l.early = nil
	for _, message := range early {
		l.receive(message.from, &message.rest, l.member.Env.Now()-message.at)
	}
}

func (l *Leader) dropEarly(p *peers.Peer) {
	if l.earlyShelf != nil && l.earlyShelf.Peer == p {
		l.endEarlyShelf()
	}
	l.early = slices.DeleteFunc(l.early, func(message earlyMessage) bool { return message.from == p })
}

// supplyEarly sends the blobs of a base, since the first entry may wait for the blind holder, and that for both.
// It reads only the shelf's items of that holder's stream. The opening ends the stream, and the holder then says all again.
func (l *Leader) supplyEarly(home *depot.Home) {
	if l.earlyShelf != nil || l.member.Replica.NextBase() != nil {
		l.early = slices.DeleteFunc(l.early, func(message earlyMessage) bool {
			if message.from.Blind {
				l.takeEarlyShelf(home, message.from, &message.rest)
			}
			return message.from.Blind
		})
	}
	if l.earlyShelf != nil && home.Supply(l.earlyShelf).Outdated(l.saved) {
		l.endEarlyShelf()
	}
	if l.earlyShelf == nil {
		home.EndSupply()
		return
	}
	home.Supply(l.earlyShelf).PollBase(l.saved)
	l.earlyShelf.Flush()
}

func (l *Leader) takeEarlyShelf(home *depot.Home, p *peers.Peer, in *wire.Reader) {
	term, id, number := in.Uint(), in.Uint(), in.Uint()
	if term == l.term && number == 1 && id > p.LastStream {
		p.LastStream, l.earlyShelf = id, leaderstream.New(l.member, l.peers, p, msg.KindFromLeader, term, id)
	}
	stream := l.earlyShelf
	if stream == nil || stream.Peer != p || stream.Term != term || stream.ID != id {
		if term == l.term && number != 0 && id >= p.LastStream {
			leaderstream.HangUp(l.peers, p, msg.KindFromLeader, term, id)
		}
		return
	}
	next, intact := stream.Accept(number)
	for next && intact && in.More() {
		kind, listing, payload := stream.Next(in)
		intact = in.Err() == nil && (kind != msg.UpShelf || home.Supply(stream).Take(listing, payload))
	}
	if !intact {
		l.endEarlyShelf()
	}
}

func (l *Leader) endEarlyShelf() {
	if s := l.earlyShelf; s != nil {
		l.earlyShelf = nil
		leaderstream.HangUp(l.peers, s.Peer, msg.KindFromLeader, s.Term, s.ID)
	}
}
