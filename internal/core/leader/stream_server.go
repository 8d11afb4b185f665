package leader

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/lag"
	"github.com/hearthnet/bodyline/internal/core/leaderstream"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/planner"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// streamServer is the leader's end of one member's leader stream.
type streamServer struct {
	*leaderstream.Stream
	member *local.Facts
	leader *Leader
	host   view.Host
	hello  msg.Hello
	// remote is set for a remote holder.
	remote bool
	// caller is that of the operations that come next.
	caller *service.Caller
	// greeted is set once the hello has come, and planned once a plan has counted on this leader stream.
	greeted, planned, closed bool
	// plannedRank is the rank that the plan was last held against.
	plannedRank planner.Rank
	slowSpell   lag.Spell

	// epoch is the one whose start was sent here. Its runner has not heard of the last untold
	// bytes of its saved steps, and waits to hear up to awaitedSteps.
	epoch, savedSteps, awaitedSteps uint64
	untold                          int
	// fed is set from when values go to the runner until it sends a step.
	fed bool

	// held is what the runner was last told to hold.
	held []int

	follows, runnerFeeds map[uint64]*feed
	// travelling is the credit for values on their way down, and parked holds the feeds that wait for more.
	travelling credit.Flight
	parked     []*feed
	turns      uint64

	// foretelling is the index that the broker's batches are being put for, or 0, and foretold the last that one was.
	// The member knows that the log is saved up to fulfilled.
	foretelling, foretold, fulfilled uint64

	// prepared is the last preparation that the member has answered.
	prepared uint64

	pending  []pending
	holdings msg.Holdings
	shelved  []shelfItem
	// unsupplied is set once some of those have been dropped, while its copy was paused.
	unsupplied bool
}

func (l *Leader) streamServer(p *peers.Peer) *streamServer {
	for _, link := range l.servers {
		if link.Peer == p {
			return link
		}
	}
	return nil
}

func (link *streamServer) name() string {
	if member := link.leader.speculative.View.Member(link.host.Member); member != nil {
		return member.Name
	}
	return "a removed member"
}

// Receive takes one message of a leader stream that ends here. Its first message opens it.
func (l *Leader) Receive(p *peers.Peer, in *wire.Reader) {
	if l.speculative == nil {
		l.early = append(l.early, earlyMessage{p, *in, l.member.Env.Now()})
	} else {
		l.receive(p, in, 0)
	}
}

// receive takes a message that has waited here for so long.
func (l *Leader) receive(p *peers.Peer, in *wire.Reader, held time.Duration) {
	term, id, number := in.Uint(), in.Uint(), in.Uint()
	if l.term != term || l.broken {
		return // the member will see from a greeting that this is not the leader
	}
	if number == 1 && id > p.LastStream {
		p.LastStream = id
		l.Drop(p, "reconnected")
		l.openServer(p, id, held)
	}
	link := l.streamServer(p)
	if link == nil || link.ID != id {
		if number != 0 && id >= p.LastStream {
			leaderstream.HangUp(l.peers, p, msg.KindFromLeader, term, id)
		}
		return
	}
	next, intact := link.Accept(number)
	take := link.take
	if link.remote {
		take = link.takeFromRemote
	}
	for next && intact && in.More() && !link.closed {
		intact = take(link.Next(in)) && in.Err() == nil
	}
	if !intact {
		link.hangUp()
	}
}

// hangUp ends a leader stream that has broken, or has stopped making sense.
func (link *streamServer) hangUp() {
	link.leader.Drop(link.Peer, "lost its leader stream")
	leaderstream.HangUp(link.leader.peers, link.Peer, msg.KindFromLeader, link.Term, link.ID)
}

func (l *Leader) openServer(p *peers.Peer, id uint64, held time.Duration) {
	m := l.member
	member := m.View().MemberByKey(p.Key)
	// One that has gone back while a raise is being saved must not work under what follows that.
	if member == nil || l.peers.Newest(p.Key) < l.speculative.View.Version {
		return
	}
	link := &streamServer{
		Stream: leaderstream.New(m, l.peers, p, msg.KindFromLeader, l.term, id),
		member: m, leader: l, host: view.Host{Member: member.ID, Boot: p.Boot}, remote: member.Remote,
		follows: map[uint64]*feed{}, runnerFeeds: map[uint64]*feed{},
	}
	l.servers, l.newsDue = append(l.servers, link), 0
	l.noteDisks()
	if p != l.peers.Me && p.Greeting.View < l.told.Height {
		link.PutJSON(msg.DownView, 0, l.told)
	}
	l.clock.Tell(link.Stream, held)
	link.putHealth()
	if len(l.troubles) > 0 {
		link.PutJSON(msg.DownTroubles, 0, l.troubles)
	}
	l.greetScreens(link)
}

// Drop ends a peer's leader stream. If the plan counts on it, the epoch ends too.
func (l *Leader) Drop(p *peers.Peer, cause string) {
	defer l.reviewAway(p)
	l.dropEarly(p)
	l.steward.Due = 0
	link := l.streamServer(p)
	if link == nil {
		return
	}
	l.servers = slices.DeleteFunc(l.servers, func(other *streamServer) bool { return other == link })
	link.closed, l.newsDue, l.screensDue = true, 0, true
	l.noteDisks()
	l.closeFeeds(link)
	if l.broker != nil {
		l.broker.StreamLost(link, l.member.Env.Now())
	}
	claims := l.speculative.HasClaims(link.host) // a member can resume a tenure before any plan has it
	idle := !claims && !l.speculative.View.Plan.Employs(link.host)
	switch cause = link.name() + " " + cause; {
	case !link.planned && !claims:
	case idle && link.hello.Condition.Leaving:
		// Its work has only just moved, and a plan now would throw away what its heirs have begun.
		l.Replan(cause, timing.LossGather)
	case !idle || !l.putsOff(cause, idleLossDelay):
		l.replanForLoss(cause)
	}
}

// flush lets news of saved steps ride with other items, unless the runner may be waiting for it.
func (link *streamServer) flush() {
	link.fulfil()
	if path := link.leader.path(); path != link.Told {
		link.Told = path
		link.travelling.Path = link.Path()
		flags := wire.AppendBool(wire.AppendBool(wire.AppendBool(nil, path.Alone), false), path.Crowded)
		if path.OnlySyncs { // since version 6
			flags = wire.AppendBool(flags, true)
		}
		link.Put(msg.DownPath, uint64(path.Commit), flags)
	}
	if link.untold > 0 && (link.Pending() || link.awaitedSteps > 0 || link.untold >= link.member.Tuning.CacheBytes/16) {
		link.PutUints(msg.DownStepsSaved, link.epoch, link.savedSteps, link.leader.saved.Index, uint64(link.leader.storage.Room()))
		if link.untold = 0; link.savedSteps >= link.awaitedSteps {
			link.awaitedSteps = 0
		}
	}
	link.Flush()
}
