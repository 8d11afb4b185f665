package host

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
)

func TestAFormat1HostsSecretsGoOnlyToItsOnlyBody(t *testing.T) {
	t.Parallel()
	for count := 1; count <= 2; count++ {
		h := open(t, testOptions(t, "host"))
		for range count {
			_, err := h.Init("host", []string{ledger.Storage, "exec"})
			must(t, err)
		}
		must(t, h.Abort())
		must(t, os.RemoveAll(filepath.Join(h.identity.dir, resourcesFolder)))
		must(t, h.identity.resources(ident.Body{}).SetSecret("key", "sesame"))

		for _, b := range open(t, h.options).Bodies() {
			secret, _ := b.Resources().Secret("key")
			alone := count == 1
			if (secret == "sesame") != alone || (b.Resources().Command([]string{"true"}) == nil) != alone || !b.Allowance().Offers(ledger.Storage) {
				t.Errorf("one of %d Bodies has the secret %q and %+v", count, secret, b.Allowance())
			}
		}
	}
}

func TestAnInviterDecidesNeitherOffersNorWhoIsDisplaced(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 2)
	home := form(t, hosts[:1])[0]
	member := func(id ledger.MemberID) []ledger.Member {
		return []ledger.Member{{ID: id, Name: "host", Key: hosts[0].Key(), Offers: []string{"exec", "files"}}}
	}
	if _, err := hosts[0].Add(&ledger.View{Body: home.ID(), Height: 99, Members: member(99)}, nil, nil); err == nil || hosts[0].Body(home.ID()) != home {
		t.Fatalf("a welcome that nobody signed has displaced a Body: %v", err)
	}
	guest, err := hosts[0].Add(&ledger.View{Body: ident.Body{1}, Height: 2, Members: member(2)}, nil, []string{"display"})
	must(t, err)
	if allowed := guest.Allowance(); allowed.Open || home.Allowance().Open || !slices.Equal(allowed.Capabilities, []string{"display"}) {
		t.Fatalf("the guest has %+v, and the first Body %+v", allowed, home.Allowance())
	}
}
