package host

import (
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/host/allow"
)

// laterBodyWithDecoy returns a host's second Body, which has a member at the listener's address.
func laterBodyWithDecoy(t *testing.T, h *Host) (*Body, *net.TCPListener) {
	decoy, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	t.Cleanup(func() { decoy.Close() })
	form(t, []*Host{h})
	tenant, err := h.Init("host1", storageOnly)
	must(t, err)
	await(t, tenant, "a majority", func(s body.Status) bool { return s.Majority })
	submit(t, tenant, ledger.Command{Invite: &ledger.Invite{Secret: ident.Hash{1}, Expires: time.Now().Add(time.Hour).UnixNano()}})
	member := ledger.Member{Name: "nobody", Key: ident.Key{1}, Addrs: []string{decoy.Addr().String()}}
	submit(t, tenant, ledger.Command{Join: &ledger.Join{Secret: ident.Hash{1}, Member: member}})
	return tenant, decoy
}

func dialledWithin(t *testing.T, decoy *net.TCPListener, wait time.Duration) bool {
	must(t, decoy.SetDeadline(time.Now().Add(wait)))
	conn, err := decoy.Accept()
	if err == nil {
		conn.Close()
	}
	return err == nil
}

func TestAConfinedBodyCannotHaveItsHostDialAnAddress(t *testing.T) {
	t.Parallel()
	for name, consent := range map[string]func(*testing.T, *Body){
		"until a rule allows it": func(t *testing.T, tenant *Body) {
			must(t, tenant.Resources().Allow(func(a *allow.Allowance) error {
				a.Network = []string{"127.0.0.1"}
				return nil
			}))
			tenant.Review()
		},
		"until a member is met there": func(t *testing.T, tenant *Body) { join(t, tenant, run(t, testOptions(t, "host2")), nil) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tenant, decoy := laterBodyWithDecoy(t, runHosts(t, 1)[0])
			eventually(t, "the dial is refused", func() bool {
				if dialledWithin(t, decoy, 50*time.Millisecond) {
					t.Fatal("no rule allows the address, but the host dialled it")
				}
				links := tenant.Links()
				return len(links) == 1 && strings.Contains(links[0].Problem, "allow network")
			})
			if consent(t, tenant); !dialledWithin(t, decoy, patience) {
				t.Error("the host never dialled it")
			}
		})
	}
}

func TestAnUpgradeStrandsNoMemberOfALaterBody(t *testing.T) {
	t.Parallel()
	shared := runHosts(t, 1)[0]
	tenant, decoy := laterBodyWithDecoy(t, shared)
	eventually(t, "the join", func() bool { return len(tenant.View().Members) == 2 })
	must(t, shared.Close())
	must(t, tenant.Resources().Allow(func(a *allow.Allowance) error {
		a.Members = ""
		return nil
	}))
	if got := run(t, shared.options).Body(tenant.ID()).Allowance().Members; got != allow.Machine || !dialledWithin(t, decoy, patience) {
		t.Errorf("its members may be at %q, and none was dialled", got)
	}
}

func TestMembersAreDialledOnlyAsNearAsOneHasBeenMet(t *testing.T) {
	near := allow.Near{netip.MustParsePrefix("203.0.113.5/24")}
	for addr, circle := range map[string]allow.Circle{
		"198.51.100.1:1": allow.Internet, "203.0.113.9:1": allow.Networks, "10.0.0.1:1": allow.Networks, "[fe80::1]:1": allow.Networks,
		"127.0.0.2:1": allow.Machine, "0.0.0.0:1": allow.Machine, "[::ffff:127.0.0.1]:1": allow.Machine,
	} {
		want := false
		for _, met := range []allow.Circle{allow.Internet, allow.Networks, allow.Machine} {
			want = want || met == circle
			if a := (allow.Allowance{Members: met}); a.Dials("", netip.MustParseAddrPort(addr), near) != want {
				t.Errorf("with a member met at %s, dialling %s should be %v", met, addr, want)
			}
		}
	}
}
