package client

import (
	"io"
	"testing"

	"github.com/hearthnet/bodyline/internal/body"
	"github.com/hearthnet/bodyline/internal/protocol"
)

func TestOneDenialAmongSilentMembersIsNotFinal(t *testing.T) {
	denied := protocol.Errorf(protocol.Denied, "unknown token")
	for _, c := range []struct {
		failures []error
		want     body.Code
	}{
		{[]error{io.EOF, denied, io.EOF}, body.Unavailable},
		{[]error{denied, io.EOF, denied}, protocol.Denied},
		{[]error{denied}, protocol.Denied},
	} {
		if got := telling(c.failures); got.Code != c.want {
			t.Errorf("%v gives %s, not %s", c.failures, got.Code, c.want)
		}
	}
}
