package leader

import (
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/service"
)

// takeFromRemote lets a remote holder speak only of itself. It knows every hashed credential, so no Caller that it names counts.
func (link *streamServer) takeFromRemote(kind, number uint64, payload []byte) bool {
	switch kind {
	case msg.UpHello, msg.UpProgram, msg.UpHoldings, msg.UpTime, msg.UpArrived:
		return link.take(kind, number, payload)
	case msg.UpSubmit, msg.UpAsk, msg.UpAcks:
		link.turnDown(number, service.Denial())
		return true
	}
	return kind == msg.UpCaller
}
