package stream

import (
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// These say whether a client's frame stays within its token's scope. Batches and the closing of a sender go by
// a secret id that only the sender's opener is told. The leader, which knows its input, checks the batches.

func (s *session) scope() *view.Scope {
	if s.grant.Scope == nil {
		return nil
	}
	return s.grant.ScopeIn(s.grant.Body.View())
}

func mayCall(scope *view.Scope, call protocol.Call) bool {
	switch {
	case call.Watch != nil:
		return scope.HasOutput(*call.Watch)
	case call.Tap != nil:
	case call.OpenSender != nil:
		return scope.HasInput(call.OpenSender.Input)
	case call.CloseSender != nil:
		return true
	case call.OpenReader != nil:
		return scope.HasOutput(call.OpenReader.Output)
	case call.Ack != nil:
		return scope.HasOutput(call.Ack.Output)
	}
	return scope == nil
}

func mayFollow(scope *view.Scope, follow body.Follow) bool {
	return scope == nil || follow.Outbox && follow.To == "" && scope.HasOutput(follow.Component)
}

func mayAcknowledge(scope *view.Scope, acks record.Acks) bool {
	if scope == nil {
		return true
	}
	within := true
	whole := acks.Each(func(_ int, ack record.Ack) { within = within && scope.HasOutput(ack.Component) })
	return whole && within
}
