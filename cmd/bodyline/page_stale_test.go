package main

import (
	"fmt"
	"testing"
)

func (b *tab) dims(tiles string) {
	b.t.Helper()
	b.await(fmt.Sprintf("[...document.querySelectorAll('.stopped')].map((tile) => tile.dataset.tile) == %q", tiles))
}

// See journal/bugs/waiting-tile-looks-current.md.
func TestATileIsDimmedWhileASavedValueIsStuckOnItsWay(t *testing.T) {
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
	b.dims("faces")
	expect(t, 0, "", "false\n", "send", "photos", "--dir", dir)
	expect(t, 0, "", "true\n", "send", "smoke", "--dir", dir)
	b.dims("faces,alarm,siren")
	b.sees("[data-tile=alarm]", "May be out of date")
	succeed(t, "offer", "--add", "gpu", "--dir", dir)
	b.dims("")
}

// See journal/bugs/waiting-tile-looks-current.md.
func TestTheOperatorsViewMarksWhatRestsOnAStoppedSensor(t *testing.T) {
	t.Parallel()
	b, dir, _ := pageOf(t, `
sensor "freezer" { simulate = n % 10 }
variable "mode" { start = 1 }
changed "news" { from = freezer }
display "panel" { from = news }`)
	const marked = "[...document.querySelectorAll('.card:has(.old) h3')].map((e) => e.firstChild.textContent) == "
	b.await("document.querySelector('#displays .value') && " + marked + "''")
	succeed(t, "offer", "--drop", "sensor", "--dir", dir)
	b.await(marked + "'freezer,news,panel'")
	succeed(t, "offer", "--add", "sensor", "--dir", dir)
	b.await(marked + "''")
}
