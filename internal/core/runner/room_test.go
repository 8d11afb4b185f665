package runner

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestACallStaysWithinTheBodysMemory(t *testing.T) {
	const room = 13 << 20
	for _, c := range []struct {
		list, length string
		fits         bool
	}{
		{"[for n in range(250000 * value) : [n, n]]", "250000", false},
		{"[for n in range(200000 * value) : { a = n, b = n, c = n }]", "200000", false},
		{"[for n in range(900 * value) : range(1000 * value)]", "900", false},
		{"range(1000000 * value)", "1000000", false},
		{"[for n in range(50000 * value) : (n * n + 3 * n + 7) % 11 - n % 5]", "50000", true},
	} {
		w := startWorld(t, `input "in" { type = int }; map "it" {; from = in; to = length(`+c.list+`); }; output "out" { from = it }`)
		host := w.sites[0]
		host.SetCallRoom(room)
		w.sendAt(0, 1)
		if bytes := testkit.Allocated(w.rest); bytes > room || len(host.Cramped()) == 0 != c.fits {
			t.Errorf("%s took %d MiB of 13, and the components %v lack room", c.list, bytes>>20, host.Cramped())
		}
		host.SetCallRoom(0)
		w.rest()
		w.expect("out", c.length)
		w.expectNoFailure()
	}
}

func TestAValueThatHasNoRoomToBeReadWaits(t *testing.T) {
	w := startWorld(t, `input "in" { type = list(int) }; map "it" {; from = in; to = length(value); }; output "out" { from = it }`)
	w.sites[0].SetCallRoom(1 << 20)
	w.sendValues(component.List(slices.Repeat([]component.Value{component.Int(1)}, 100_000)...))
	w.expect("out", "")
	w.replan(1)
	w.rest()
	w.expect("out", "100000")
	w.expectNoFailure()
}
