package host

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// laterBody gives each host a Body of its own, and then founds another on the first.
func laterBody(t *testing.T, hosts []*Host) *Body {
	for i := range hosts {
		form(t, hosts[i:i+1])
	}
	later, err := hosts[0].Init("host1", storageOnly)
	must(t, err)
	return later
}

func TestALaterBodyCannotHaveItsHostDialAnAddress(t *testing.T) {
	t.Parallel()
	private, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer private.Close()
	dialled := func(within time.Duration) bool {
		must(t, private.SetDeadline(time.Now().Add(within)))
		conn, err := private.Accept()
		return err == nil && conn.Close() == nil
	}
	later := laterBody(t, runHosts(t, 1))
	submit(t, later, record.Command{Invite: &view.Invite{Secret: ident.Hash{1}, Expires: time.Now().Add(time.Hour).UnixNano()}})
	_, port, _ := net.SplitHostPort(private.Addr().String())
	member := view.Member{Name: "nobody", Key: ident.Key{1}, Addrs: []string{private.Addr().String(), "localhost:" + port}}
	submit(t, later, record.Command{Join: &record.Join{Secret: ident.Hash{1}, Member: member}})
	eventually(t, "the host says that it may not dial", func() bool {
		barred := slices.ContainsFunc(later.Links(), func(l transport.Link) bool { return l.Barred })
		if dialled(time.Millisecond) {
			t.Fatal("no rule allows the address, but the host dialled it")
		}
		return barred
	})

	must(t, later.Resources().Allow(func(a *allow.Allowance) error {
		a.Network = member.Addrs[:1]
		return nil
	}))
	if later.Review(); !dialled(patience) {
		t.Error("the host does not dial an address that its operator has allowed")
	}
}

// Only the one that has moved knows where the other is, so it must be allowed to dial.
func TestSharedHostsFindEachOtherAfterEitherHasMoved(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 2)
	later := laterBody(t, hosts)
	await(t, join(t, later, hosts[1], nil), "they meet", hears(2))
	for i, h := range hosts {
		eventually(t, "it notes where the other is", func() bool {
			return slices.Contains(h.Body(later.ID()).Allowance().Members, hosts[1-i].Addrs()[0])
		})
		spare, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		must(t, h.Abort())
		options := h.options
		options.Listen = spare.Addr().String()
		must(t, spare.Close())
		hosts[i] = run(t, options)
		await(t, hosts[i].Body(later.ID()), "they meet again", hears(2))
	}
}
