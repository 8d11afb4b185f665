package body

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// owner is the Member as its replica, restart check and gateway see it.
type owner struct{ *Member }

func (o owner) Now() time.Duration { return o.local.Env.Now() }

func (o owner) Go(work, then func()) { o.local.Env.Go(work, then) }

func (o owner) Post(f func()) {
	o.local.Env.Post(func() {
		if !o.local.Stopped {
			f()
		}
	})
}

func (o owner) Reaches(replicaID uint64) bool {
	p := o.peers.WithReplica(replicaID)
	return p != nil && p.Greeting.Started
}

func (o owner) Message(size int) []byte {
	return wire.AppendUints(o.peers.Message(msg.KindReplica, size+5), o.local.Replica.ReplicaID())
}

func (o owner) SendTo(replicaID uint64, message []byte, bulk bool) {
	lane, in := wire.Ordinary, wire.NewReader(peers.Content(message))
	if _ = in.Uint(); bulk {
		lane = wire.Pages
	} else if replica.IsBallot(in.Rest()) {
		lane = wire.Control
	}
	if p := o.peers.WithReplica(replicaID); p != nil {
		o.peers.Send(p, message, lane)
	}
}

func (o owner) Applied(term uint64, result record.Result, rejection *record.Rejection) {
	if l := o.leader; l != nil && l.Term() == term {
		l.Applied(result, rejection)
	}
	if saved := o.local.Saved(); saved != nil && saved.Mishap != nil {
		saved.Mishap.Tell(o.local.Env.Log)
		saved.Mishap = nil
	}
}

func (o owner) Fork()  { o.fork() }
func (o owner) Stray() { o.stray() }

func (o owner) RetireReplica(reason string) { o.retireReplica(reason) }

func (o owner) TookReplicaID() {
	o.streamClient.stale = true
	o.followRole()
}

func (o owner) WhyNoLeader() string { return o.whyNoLeader() }

func (o owner) Strain() replica.Strain {
	m := o.local
	return replica.Strain{Shared: m.Condition.Shared, Crowded: m.Condition.Crowded, Lag: m.Lag.Mean(), KnowsLag: m.Lag.Measures()}
}
