package peers

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/lag"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// Peer is another member, as this one sees it.
type Peer struct {
	Key ident.Key
	Up  bool
	// Blind is set if the view or the peer itself says that it must be sent nothing that it could learn from.
	Blind bool
	// A contact is Greeted once a Boot has answered this member's challenge.
	Boot      uint64
	Greeted   bool
	GreetedAt time.Duration
	// StaysSince is when it was first met, or came back from an absence long enough to be a sleep.
	StaysSince time.Duration
	// Spoke is set by each of its messages, for the leader to clear.
	Spoke bool
	// Resumed is set if the last contact was with the same boot, so that only the link had failed.
	Resumed  bool
	Greeting msg.Greeting
	// Disputed is a blind holder's last greeting while that is not believed, and Dispute says what it claims. Greeting is then an absent member's.
	Disputed *msg.Greeting
	Dispute  string
	// ReplicaID is the one whose Raft messages are accepted from this peer, or 0.
	ReplicaID  uint64
	WallOffset time.Duration
	Diverges   bool
	// MustGreet and ToldView are per session. ToldLeading is set from a greeting that claims the lead until there is another leader.
	MustGreet, ToldView, ToldLeading bool
	// ToldLag is what the last greeting to the peer had.
	ToldLag lag.Level
	// MissedPage is set from the dropping of a snapshot's page until its sender has been told.
	MissedPage bool

	// Heard is the last challenge that came from the peer, and ended counts the contacts that are over.
	Heard, ended uint64
	// opening is the session's challenge, which is good for its first contact.
	opening uint64
	// Within one boot, leader streams only count up, so replays are recognised.
	lastBoot, LastStream uint64

	// KeptAt is the count of syncs at which this member has a rebooted peer's boot on disk, and Answered
	// is what the peer was last told of that.
	KeptAt   uint64
	Answered msg.RollAnswer
	// Heralded is the last rebooted boot of the peer that this member has told all the others of.
	Heralded uint64
	// TimeOffset follows the Body's steady time as the peer keeps it, if it does.
	TimeOffset time.Duration

	probe probe
	// LedAt is when the peer was first heard to lead its term, and StoodAt to stand for it.
	LedAt, StoodAt time.Duration

	// ExpectedBy is when a peer whose direct link alone has failed should be back through a go-between.
	ExpectedBy time.Duration

	Losses int
	LostAt time.Duration
}

// Present reports whether a peer is in touch and taking part.
func (p *Peer) Present() bool { return p.Greeted && !p.Greeting.Absent }

// GreetAtOnce has the peer greeted in this round, by a message that no later one can overtake.
func (p *Peer) GreetAtOnce() { p.MustGreet, p.ToldLeading = true, false }

// NeedsLag reports whether a level is by itself worth a greeting. On a full machine it changes every few seconds. Only a leader
// acts on each step: the others need to know who is slow, and hear the rest with the ballots of an election.
func (p *Peer) NeedsLag(level lag.Level) bool {
	return level != p.ToldLag && (p.Greeting.Leading != 0 || level >= lag.Slow != (p.ToldLag >= lag.Slow))
}

// Begin starts a contact with a boot that has answered the challenge.
func (p *Peer) Begin(boot uint64, now time.Duration) {
	if p.lastBoot == 0 || now-p.LostAt >= timing.SleeperAfter {
		p.StaysSince = now
	}
	if p.Resumed = boot == p.lastBoot; !p.Resumed {
		p.lastBoot, p.LastStream = boot, 0
	}
	p.Boot, p.Greeted, p.GreetedAt, p.ToldView, p.ExpectedBy = boot, true, now, false, 0
}

// Lose forgets everything that depended on messages to and from the peer arriving.
func (p *Peer) Lose(now time.Duration) {
	if p.Greeted {
		p.Stumble(now)
	}
	p.Boot, p.Greeted, p.Greeting, p.ReplicaID, p.Diverges = 0, false, msg.Greeting{}, 0, false
	p.KeptAt, p.Answered, p.Disputed, p.Dispute = 0, msg.RollAnswer{}, nil, ""
	p.probe.out, p.probe.quickest = false, 0 // the next contact may go another way
	p.Heard, p.opening, p.ended = 0, 0, p.ended+1
}
