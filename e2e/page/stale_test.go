package page

import (
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/waiting-tile-looks-current.md.
func TestATileIsDimmedWhileASavedValueIsStuckOnItsWay(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b, dir := familyPageOf(t, `
input "photos" { type = bool }
input "smoke" { type = bool }
input "hand" { type = bool }
variable "armed" { start = true }
map "faces" {; from = photos; to = value; needs = ["gpu"];}
gate "alarm" {; from = [smoke, faces]; by = armed;}
merge "siren" { from = [alarm, hand] }
tile "armed" {}
tile "faces" {}
tile "alarm" {}
tile "siren" {}`)
	b.Dims("faces")
	Expect(t, 0, "", "false\n", "send", "photos", "--dir", dir)
	Expect(t, 0, "", "true\n", "send", "smoke", "--dir", dir)
	b.Dims("faces,alarm,siren")
	b.Sees("[data-tile=alarm]", "May be out of date")
	Succeed(t, "offer", "--add", "gpu", "--dir", dir)
	b.Dims("")
}

// See journal/bugs/waiting-tile-looks-current.md.
func TestTheOperatorsViewMarksWhatRestsOnAStoppedSensor(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b, dir, _ := pageOf(t, `
sensor "freezer" { simulate = n % 10 }
variable "mode" { start = 1 }
changed "news" { from = freezer }
display "panel" { from = news }`)
	const marked = "[...document.querySelectorAll('.card:has(.old) h3')].map((e) => e.firstChild.textContent) == "
	b.Await("document.querySelector('#displays .value') && " + marked + "''")
	Succeed(t, "offer", "--drop", "sensor", "--dir", dir)
	b.Await(marked + "'freezer,news,panel'")
	Succeed(t, "offer", "--add", "sensor", "--dir", dir)
	b.Await(marked + "''")
}

// See journal/bugs/waiting-tile-looks-current.md.
func TestATileIsDimmedWhileAFullBodyRefusesItsReadings(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b, dir := familyPageOf(t, `
input "note" { type = string }
sensor "freezer" { simulate = "cold" }
sensor "cellar" { simulate = "damp" }
sensor "attic" { simulate = "dry" }
map "word" {; from = cellar; to = value;}
output "unread" { from = [note, freezer, cellar] }
tile "freezer" {}
tile "word" {}
tile "attic" {}`)
	b.Sees(InTile("freezer", ""), "cold")
	b.Dims("")
	Expect(t, 0, "saved", strings.Repeat(Noise(35_000), 31), "send", "note", "--dir", dir)
	Succeed(t, "set", "limit", "1MiB", "--dir", dir)
	b.Dims("freezer,word")
	Succeed(t, "set", "limit", "1GiB", "--dir", dir)
	b.Dims("")
}
