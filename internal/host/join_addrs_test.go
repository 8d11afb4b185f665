package host

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// See journal/bugs/peers-bypass-network-rules.md.
func TestASharedHostDialsNoFalseAddressThatWasListedBeforeItJoined(t *testing.T) {
	t.Parallel()
	private, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer private.Close()
	hosts := runHosts(t, 2)
	tenant := laterBody(t, hosts) // Its own host may not dial the address, so any call is the other's.
	submit(t, tenant, record.Command{Invite: &view.Invite{Secret: ident.Hash{1}, Expires: time.Now().Add(time.Hour).UnixNano()}})
	planted := view.Member{Name: "nobody", Key: ident.Key{1}, Addrs: []string{private.Addr().String()}}
	submit(t, tenant, record.Command{Join: &record.Join{Secret: ident.Hash{1}, Member: planted}})
	var dialled atomic.Bool
	go func() {
		if conn, err := private.Accept(); err == nil {
			dialled.Store(true)
			conn.Close()
		}
	}()
	dials := func(b *Body) bool {
		eventually(t, "the host dials, or says that it may not", func() bool {
			return dialled.Load() || slices.ContainsFunc(b.Links(), func(l transport.Link) bool { return l.Barred && l.Key == planted.Key })
		})
		return dialled.Load()
	}
	if dials(tenant) {
		t.Fatal("a call came before the join")
	}
	if dials(joinOn(t, tenant, hosts[1], Terms{Offers: storageOnly, MembersAt: hosts[0].Addrs()})) {
		t.Error("no rule allows the address, but the host dialled it")
	}
}
