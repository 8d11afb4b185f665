package leader

import (
	"reflect"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
)

// takeFromRemote lets a remote holder speak only of itself. It knows every hashed credential, so no Caller that it names counts.
func (link *streamServer) takeFromRemote(kind, number uint64, payload []byte) bool {
	switch kind {
	case msg.UpHello:
		link.noteRemoteReturn()
		return link.take(kind, number, payload)
	case msg.UpProgram, msg.UpHoldings, msg.UpTime, msg.UpArrived:
		return link.take(kind, number, payload)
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
