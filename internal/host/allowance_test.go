package host

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/allow"
)

func TestAFormat1HostsSecretsGoOnlyToItsOnlyBody(t *testing.T) {
	t.Parallel()
	for count := 1; count <= 2; count++ {
		h := open(t, testOptions(t, "host"))
		for range count {
			_, err := h.Init("host", []string{view.Storage, "exec"})
			must(t, err)
		}
		must(t, h.Abort())
		must(t, os.RemoveAll(filepath.Join(h.identity.dir, resourcesFolder)))
		must(t, h.identity.resources(ident.Body{}).SetSecret("key", "sesame"))

		for _, b := range open(t, h.options).Bodies() {
			secret, _ := b.Resources().Secret("key")
			alone := count == 1
			if (secret == "sesame") != alone || (b.Resources().Command([]string{"true"}) == nil) != alone || !b.Allowance().Offers(view.Storage) {
				t.Errorf("one of %d Bodies has the secret %q and %+v", count, secret, b.Allowance())
			}
		}
	}
}

func TestAnInviterDecidesNeitherOffersNorWhoIsDisplaced(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 2)
	home := form(t, hosts[:1])[0]
	member := func(id view.MemberID) []view.Member {
		return []view.Member{{ID: id, Name: "host", Key: hosts[0].Key(), Offers: []string{"exec", "files"}}}
	}
	if _, err := hosts[0].Add(&view.View{Body: home.ID(), Height: 99, Members: member(99)}, nil, Terms{}); err == nil || hosts[0].Body(home.ID()) != home {
		t.Fatalf("a welcome that nobody signed has displaced a Body: %v", err)
	}
	guest, err := hosts[0].Add(&view.View{Body: ident.Body{1}, Height: 2, Members: member(2)}, nil, Terms{Offers: []string{"display"}})
	must(t, err)
	if allowed := guest.Allowance(); allowed.Open || home.Allowance().Open || !slices.Equal(allowed.Capabilities, []string{"display"}) {
		t.Fatalf("the guest has %+v, and the first Body %+v", allowed, home.Allowance())
	}
}

func TestALaterBodyIsConfinedThoughTheFirstHasRemovedTheHost(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 2)
	first := form(t, hosts[:1])[0]
	bodies := []*Body{first, join(t, first, hosts[1], storageOnly)}
	submit(t, bodies[0], record.Command{Retire: &record.Retire{Name: "host2"}})
	await(t, bodies[1], "it is removed", func(body.Status) bool { return bodies[1].View().MemberByName("host2") == nil })
	later, err := hosts[1].Init("host2", storageOnly)
	must(t, err)
	if later.Allowance().Open || bodies[1].Allowance().Open {
		t.Fatalf("the later Body has %+v, and the first %+v", later.Allowance(), bodies[1].Allowance())
	}
}

func TestOnlyTheOperatorMakesAHostStoreALaterBody(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 4)
	shared := hosts[3]
	_, err := shared.Init("host4", storageOnly)
	must(t, err)
	first := form(t, hosts[:3])[0]
	guest := join(t, first, shared, []string{"display"})
	await(t, guest, "it has joined", hears(4))
	replicaOf := func(name string) uint64 { return first.View().MemberByName(name).ReplicaID }
	submit(t, first, record.Command{Update: &record.Update{Name: "host4", Offers: &storageOnly}})

	// A member that joins afterwards shows that the leader has had its chance to give a copy.
	join(t, first, run(t, testOptions(t, "host5")), storageOnly)
	await(t, first, "the fifth has a copy", func(body.Status) bool { return first.View().MemberByName("host5") != nil && replicaOf("host5") != 0 })
	if member := first.View().MemberByName("host4"); member.Stores() || member.ReplicaID != 0 {
		t.Fatalf("without its operator's consent the host is %+v", member)
	}
	must(t, guest.Resources().Allow(func(a *allow.Allowance) error {
		a.Capabilities = storageOnly
		return nil
	}))
	guest.Review()
	await(t, first, "the host has a copy", func(body.Status) bool { return replicaOf("host4") != 0 })
}

func TestASharedHostStandsInOnlyForItsFirstBody(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 4)
	shared := hosts[3]
	_, err := shared.Init("host4", storageOnly)
	must(t, err)
	first := form(t, hosts[:1])[0]
	guest := join(t, first, shared, []string{"display"})
	await(t, guest, "it has joined", hears(2))
	join(t, first, hosts[1], []string{"display"})
	join(t, first, hosts[2], []string{"display"})
	await(t, first, "three hold", func(body.Status) bool { return len(first.View().Holders.Voters) == 3 })
	if member := first.View().MemberByName("host4"); member.MayHold() || member.ReplicaID != 0 {
		t.Fatalf("without its operator's consent the host is %+v", member)
	}
	must(t, guest.Resources().Allow(func(a *allow.Allowance) error {
		a.Capabilities = storageOnly
		return nil
	}))
	guest.Review()
	await(t, first, "the host may hold", func(body.Status) bool { return first.View().MemberByName("host4").MayHold() })
}
