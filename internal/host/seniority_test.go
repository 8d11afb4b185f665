package host

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/host/store"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// unrank leaves a host's allowances as an older version wrote them.
func unrank(t *testing.T, h *Host) {
	for _, b := range h.Bodies() {
		must(t, b.Resources().Allow(func(a *allow.Allowance) error {
			a.Unconfined, a.Guest = nil, false
			return nil
		}))
		b.Review()
	}
}

func TestAfterAnUpgradeAHostStandsInOnlyForTheBodyThatItJoinedFirst(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := runHosts(t, 3)
	first, later := form(t, hosts[:1])[0], form(t, hosts[1:2])[0]
	if store.Born(join(t, first, hosts[2], nil).Resources().dir).IsZero() {
		t.Skip("this file system keeps no times of birth")
	}
	time.Sleep(bornTogether + 100*time.Millisecond)
	join(t, later, hosts[2], nil)
	unrank(t, hosts[2])
	must(t, hosts[2].Close())

	upgraded := open(t, hosts[2].options)
	for _, b := range upgraded.Bodies() {
		if isLater := b.ID() == later.ID(); b.declines() != isLater || isConfined(t, b) != isLater {
			t.Errorf("later: %v; declines: %v; confined: %v", isLater, b.declines(), isConfined(t, b))
		}
	}
}

func TestAnUpgradedHostKeepsALaterBodysCopyUntilItIsRelieved(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 4)
	shared := hosts[3]
	_, err := shared.Init("host4", storageOnly)
	must(t, err)
	tenant := form(t, hosts[:1])[0]
	join(t, tenant, hosts[1], storageOnly)
	join(t, tenant, shared, nil)
	unrank(t, shared)
	holds := func(body.Status) bool {
		view := tenant.View()
		return len(view.Holders.Voters) == 3 && view.Holders.Votes(view.MemberByName("host4").ReplicaID)
	}
	await(t, tenant, "it stands in", holds)
	await(t, shared.Body(tenant.ID()), "it knows", func(s body.Status) bool { return len(s.View.Holders.Voters) == 3 })
	must(t, shared.Close())

	guest := run(t, shared.options).Body(tenant.ID())
	if status := await(t, guest, "it is back", hears(3)); guest.declines() || !holds(status) {
		t.Fatalf("the upgrade has cost the Body a holder: %+v", tenant.View().Holders)
	}
	join(t, tenant, hosts[2], storageOnly)
	await(t, tenant, "it is relieved", func(body.Status) bool {
		member := tenant.View().MemberByName("host4")
		return member.ReplicaID == 0 && member.Declines
	})
	submit(t, tenant, record.Command{Retire: &record.Retire{Name: "host3"}})
	await(t, tenant, "it stands in again, rather than leave one holder", func(s body.Status) bool { return s.View.MemberByName("host3") == nil && holds(s) })
}

// upgradeCopy opens a host as an older version, and then a copy to a new card, leave it.
func upgradeCopy(t *testing.T, h *Host) *Host {
	unrank(t, h)
	must(t, h.Close())
	for _, b := range h.Bodies() {
		dir := b.Resources().dir
		must(t, os.Rename(dir, dir+".old"))
		must(t, os.Mkdir(dir, 0o700))
	}
	for _, b := range h.Bodies() {
		dir := b.Resources().dir
		must(t, os.CopyFS(dir, os.DirFS(dir+".old")))
		must(t, os.RemoveAll(dir+".old"))
	}
	return open(t, h.options)
}

// The copy does not show which came first. See journal/bugs/upgrade-takes-stand-ins.md.
func TestAnUpgradedCopyPutsTheBodyThatItFoundedFirst(t *testing.T) {
	t.Parallel()
	for _, joinsFirst := range []bool{false, true} {
		hosts := runHosts(t, 2)
		other := form(t, hosts[:1])[0]
		steps := []func(){
			func() { _, err := hosts[1].Init("host2", storageOnly); must(t, err) },
			func() { join(t, other, hosts[1], nil) },
		}
		if joinsFirst {
			slices.Reverse(steps)
		}
		for _, step := range steps {
			step()
		}
		for _, b := range upgradeCopy(t, hosts[1]).Bodies() {
			if joined := b.ID() == other.ID(); b.Allowance().Guest != joined {
				t.Errorf("it joined first: %v; this is the joined Body: %v; a guest: %v", joinsFirst, joined, !joined)
			}
		}
	}
}

func TestAnUpgradeTakesNoStandInFromABodyThatMayBeTheOwners(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 3)
	join(t, form(t, hosts[:1])[0], hosts[2], nil)
	join(t, form(t, hosts[1:2])[0], hosts[2], nil)
	for _, b := range upgradeCopy(t, hosts[2]).Bodies() {
		if b.Allowance().Guest {
			t.Error("a Body is a guest on a guess")
		}
	}
}

func TestAnInterruptedUpgradeFromFormat1TrustsNoBody(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := runHosts(t, 3)
	join(t, form(t, hosts[:1])[0], hosts[2], nil)
	join(t, form(t, hosts[1:2])[0], hosts[2], nil)
	must(t, hosts[2].Close())
	id := hosts[2].identity
	memberships, err := id.memberships()
	must(t, err)
	must(t, os.RemoveAll(filepath.Join(id.dir, resourcesFolder)))
	must(t, makeFolder(id.resources(memberships[0].View.Body).dir)) // as far as the first start came
	time.Sleep(bornTogether + 100*time.Millisecond)
	for _, b := range open(t, hosts[2].options).Bodies() {
		if b.Allowance().IsUnconfined() {
			t.Error("a Body is trusted for its folder's age")
		}
	}
}

func TestAnUpgradeTrustsNoBodyOnAGuess(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 2)
	join(t, form(t, hosts[:1])[0], hosts[1], nil)
	_, err := hosts[1].Init("host2", storageOnly)
	must(t, err)
	for _, b := range upgradeCopy(t, hosts[1]).Bodies() {
		if !isConfined(t, b) {
			t.Errorf("a Body of %d is not confined", len(b.View().Members))
		}
	}
}

// isConfined reports whether a Body's commands are confined, or refused because they cannot be.
func isConfined(t *testing.T, b *Body) bool {
	confinement, err := b.Resources().Confinement([]string{"true"})
	if err != nil && !strings.Contains(err.Error(), "cannot be confined") {
		t.Fatal(err)
	}
	return confinement != nil || err != nil
}
