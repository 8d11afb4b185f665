package client

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
)

func TestOneDenialAmongSilentMembersIsNotFinal(t *testing.T) {
	denied := api.Errorf(api.Denied, "unknown token")
	for _, c := range []struct {
		failures []error
		want     service.Code
	}{
		{[]error{io.EOF, denied, io.EOF}, service.Unavailable},
		{[]error{denied, io.EOF, denied}, api.Denied},
		{[]error{denied}, api.Denied},
	} {
		if got := telling(c.failures); got.Code != c.want {
			t.Errorf("%v gives %s, not %s", c.failures, got.Code, c.want)
		}
	}
}

func TestAnOpeningThatWentUnansweredStaysUnsure(t *testing.T) {
	play(t, func(s *stage) {
		h, failed := s.host("a", true), make(chan error)
		go func() {
			_, err := s.client.Receiver(s.Context(), "out", ReceiverOptions{})
			failed <- err
		}()
		h.expect(protocol.KindCall)
		h.conn.Close()
		if failure, ok := errors.AsType[*api.Error](<-failed); !ok || !failure.Unsure {
			t.Errorf("it failed with %+v", failure)
		}
	})
}

func TestARemovedHostDoesNotMakeItsClientForgetTheMembers(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		h.sender(SenderOptions{}, record.Sender{ID: 7})
		close(h.hush)
		h.say(func(out *protocol.Buffer) { out.JSON(protocol.KindHello, 0, protocol.Hello{Reason: "removed"}) })
		synctest.Wait()
		s.client.mu.Lock()
		defer s.client.mu.Unlock()
		if targets := s.client.targets(); len(targets) != 1+len(members) {
			t.Errorf("it would dial only %+v", targets)
		}
	})
}
