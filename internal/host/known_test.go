package host

import (
	"net"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/peers-bypass-network-rules.md
func TestAConfinedBodyCannotHaveItsHostDialAnAddress(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "the host dialled it") {
		return
	}
	private, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer private.Close()
	shared := runHosts(t, 1)
	form(t, shared)
	tenant, err := shared[0].Init("host1", storageOnly)
	must(t, err)
	await(t, tenant, "a majority", func(s body.Status) bool { return s.Majority })
	submit(t, tenant, record.Command{Invite: &view.Invite{Secret: ident.Hash{1}, Expires: time.Now().Add(time.Hour).UnixNano()}})
	member := view.Member{Name: "nobody", Key: ident.Key{1}, Addrs: []string{private.Addr().String()}}
	submit(t, tenant, record.Command{Join: &record.Join{Secret: ident.Hash{1}, Member: member}})
	must(t, private.SetDeadline(time.Now().Add(patience)))
	if conn, err := private.Accept(); err == nil {
		conn.Close()
		t.Error("no rule allows the address, but the host dialled it")
	}
}

// journal/bugs/upgrade-takes-stand-ins.md
func TestAnUpgradedCopyThatFoundedABodyStillStandsInForItsFirst(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "its first Body is a guest") {
		return
	}
	hosts := runHosts(t, 2)
	first := join(t, form(t, hosts[:1])[0], hosts[1], nil)
	_, err := hosts[1].Init("host2", storageOnly)
	must(t, err)
	if upgradeCopy(t, hosts[1]).Body(first.ID()).Allowance().Guest {
		t.Error("its first Body is a guest")
	}
}
