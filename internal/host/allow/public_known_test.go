package allow

import (
	"net/netip"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// The home has 2001:db8:1::/56, and its cameras are on the next subnet. See journal/bugs/public-reaches-own-machine.md.
func TestPublicLeavesOutTheHomesOtherSubnets(t *testing.T) {
	if known.Bug(t, "counts as public") {
		return
	}
	near, camera := Near{netip.MustParsePrefix("2001:db8:1:1::5/64")}, netip.MustParseAddrPort("[2001:db8:1:2::9]:80")
	if a := (Allowance{Network: []string{Public}}); a.Reaches(camera.Addr().String(), camera, near) {
		t.Errorf("%s counts as public", camera)
	}
}
