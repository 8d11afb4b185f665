package leader

import (
	"reflect"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/holders"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// takeFromRemote lets a remote holder speak only of itself. It knows every hashed credential, so no Caller that it names counts.
func (link *streamServer) takeFromRemote(kind, number uint64, payload []byte) bool {
	switch kind {
	case msg.UpHello:
		link.noteRemoteReturn()
		return link.take(kind, number, payload)
	case msg.UpProgram, msg.UpHoldings, msg.UpTime, msg.UpArrived:
		return link.take(kind, number, payload)
	case msg.UpShelf:
		link.shelved = append(link.shelved, shelfItem{number, slices.Clone(payload)})
		return link.Peer.Blind
	case msg.UpSubmit, msg.UpAsk, msg.UpAcks:
		if kind == msg.UpSubmit && link.announcesRestart(payload) {
			return link.take(kind, number, payload)
		}
		link.turnDown(number, service.Denial())
		return true
	}
	return kind == msg.UpCaller
}

// announcesRestart reports whether a command says only that its sender is about to restart, or is not after all.
func (link *streamServer) announcesRestart(text []byte) bool {
	c, ok := msg.Decode[record.Command](text)
	return ok && c.Update != nil && c.Update.Restarting != nil &&
		reflect.DeepEqual(c, record.Command{Nonce: c.Nonce, Update: &record.Update{Name: link.name(), Restarting: c.Update.Restarting}})
}

// noteRemoteReturn withdraws the restart that a remote holder has announced, since no plan shows that it is back.
func (link *streamServer) noteRemoteReturn() {
	l := link.leader
	if member := l.speculative.View.Member(link.host.Member); member != nil && member.Restarting != 0 && member.Restarting != link.host.Boot {
		l.decide(record.Command{Update: &record.Update{Name: member.Name, Restarting: new(uint64)}}, nil)
	}
}

// remoteLag says that the remote holder is in touch, but could not stand in for a holder at home. It is otherwise empty.
func (l *Leader) remoteLag() string {
	for _, link := range l.servers {
		if id := link.Peer.ReplicaID; link.remote && l.Unfit().Has(id) && l.peers.Ready(id) && l.saved.View.Holders.Votes(id) {
			return link.name() + ", the remote holder, is not keeping up with the log"
		}
	}
	return ""
}

// blinds reports whether a remote holder is to be blind.
func (l *Leader) blinds() bool { return !l.member.Tuning.ReadableRemote }

// salt keeps a blind holder, which is shown the hash of each record that changes the view, from testing guesses at one.
// A member's record has a nonce already, a plan has the program's hash, and a change of holders has no secret.
func (l *Leader) salt(c *record.Command) {
	blind := func(m view.Member) bool { return m.Blind }
	if c.Continues() && c.Plan == nil && c.Reconfiguration == nil && slices.ContainsFunc(l.speculative.View.Members, blind) {
		c.Nonce = l.member.Draw()
	}
}

// blindRemote makes a readable remote holder blind, and reports whether it did. That one then deletes its copy. So
// the holders at home must be able to do without it, and the household must have a key to what takes its place.
func (l *Leader) blindRemote(f *holders.Facts) bool {
	v := f.View
	key, _ := v.RemoteHolder()
	remote, p := v.MemberByKey(key), l.peers.ByKey(key)
	if !l.blinds() || remote == nil || remote.Blind || p == nil || !p.Present() || len(v.BackupKeys()) == 0 {
		return false
	}
	lags := func(replicaID uint64) bool {
		member := v.MemberByReplica(replicaID)
		return member != remote && (member == nil || member.SealKey == nil || !l.isCurrent(f, replicaID))
	}
	if slices.ContainsFunc(v.Holders.Voters, lags) {
		return false
	}
	l.member.Env.Log("the remote holder is to keep only what it cannot read", "member", remote.Name)
	l.decide(record.Command{Update: &record.Update{Name: remote.Name, Blind: true}}, nil)
	return true
}

// isCurrent reports whether a replica has the log and every blob, on a disk that is not in doubt.
func (l *Leader) isCurrent(f *holders.Facts, replicaID uint64) bool {
	link := slices.IndexFunc(l.servers, func(link *streamServer) bool { return link.hello.ReplicaID == replicaID })
	if link < 0 || l.servers[link].Peer.Greeting.Rebooted || l.servers[link].holdings.LacksSince != 0 {
		return false
	}
	return slices.Contains(f.Ready, replicaID) && !l.Unfit().Has(replicaID) && l.member.Replica.Matched(replicaID) >= l.openedIndex
}

// awaitsKeys reports whether a link is a blind holder's that must get no replica yet, since a holder at home could not open its log.
func (l *Leader) awaitsKeys(link *streamServer) bool {
	v := l.speculative.View
	keyless := func(m view.Member) bool { return !m.Remote && m.SealKey == nil && v.Holders.Votes(m.ReplicaID) }
	return link.Peer.Blind && link.hello.ReplicaID == 0 && slices.ContainsFunc(v.Members, keyless)
}

func (l *Leader) invitesRemote(join *record.Join) bool {
	return slices.ContainsFunc(l.speculative.View.Invites, func(i view.Invite) bool { return i.Secret == join.Secret && i.Remote })
}
