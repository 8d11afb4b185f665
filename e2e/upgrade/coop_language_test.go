package upgrade

import (
	"path/filepath"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/coop-deploy-keeps-old-language.md.
func TestARolloutDeploysTheSameTextAgainAfterAnUpgrade(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	c := newCottage(t, Unpack(t, filepath.Join(cottageArchives, "776ca872.zip")))
	for _, d := range c.holders {
		vouchForCopy(d)
	}
	introduce(c.holders...)
	a := c.holders[0]
	a.Await("the new version", func(s bodyline.Status) bool { return s.Settled && s.Version == version.Newest })
	newest := func() string {
		return Fetch[bodyline.Versions](t, "program", "--list", "--dir", a.Dir).Versions[0].Version
	}
	before := newest()
	found := Decode[struct{ Addr, Key string }](t, e.Coop(0, "", "admit", e.Key, "--dir", a.Dir))[0]
	e.Coop(0, "", "add", found.Addr, found.Key)
	deploy := []string{"deploy", Write(t, "same.hcl", a.Do("program")), "--all", "--soak", "1s", "--despite-trouble", "--adopt"}
	e.Coop(0, "done", deploy...)
	if newest() == before {
		t.Error("the Body still runs the program of the old language")
	}
	e.Coop(0, "unchanged", deploy...)
}
