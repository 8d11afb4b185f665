package host

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/host/transport"
)

// See journal/bugs/peers-bypass-network-rules.md.
func TestSharedHostsThatOneMemberInvitedMeetEachOther(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 3)
	later := laterBody(t, hosts)
	join(t, later, hosts[1], storageOnly)
	last := join(t, later, hosts[2], storageOnly)
	eventually(t, "the two invitees meet", func() bool {
		return slices.ContainsFunc(last.Links(), func(l transport.Link) bool { return l.Up && l.Key == hosts[1].Key() })
	})
}
