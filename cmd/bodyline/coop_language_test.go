package main

import (
	"path/filepath"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/core/version"
)

// See journal/bugs/coop-deploy-keeps-old-language.md.
func TestARolloutDeploysTheSameTextAgainAfterAnUpgrade(t *testing.T) {
	e := newEstate(t)
	c := newCottage(t, unpack(t, filepath.Join(cottageArchives, "776ca872.zip")))
	for _, d := range c.holders {
		d.vouchForCopy()
	}
	introduce(c.holders...)
	a := c.holders[0]
	a.await("the new version", func(s bodyline.Status) bool { return s.Settled && s.Version == version.Newest })
	newest := func() string {
		return fetch[bodyline.Versions](t, "program", "--list", "--dir", a.dir).Versions[0].Version
	}
	before := newest()
	found := decode[struct{ Addr, Key string }](t, e.coop(0, "", "admit", e.key, "--dir", a.dir))[0]
	e.coop(0, "", "add", found.Addr, found.Key)
	deploy := []string{"deploy", write(t, "same.hcl", a.do("program")), "--all", "--soak", "1s", "--despite-trouble"}
	e.coop(0, "done", deploy...)
	if newest() == before {
		t.Error("the Body still runs the program of the old language")
	}
	e.coop(0, "unchanged", deploy...)
}
