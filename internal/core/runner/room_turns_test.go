package runner

import (
	"fmt"
	"testing"
)

func TestLongCallsThatCouldPassABodysMemoryTogetherTakeTurns(t *testing.T) {
	text := `input "in" { type = int }`
	for n := range 4 {
		text += fmt.Sprintf(`; map "m%d" {; from = in; to = length(range(value + %[1]d)); }; output "out%[1]d" { from = m%[1]d }`, n)
	}
	for room, want := range map[int64]int{0: 4, 32 << 20: 1, 3 << 30: 2} {
		w := startWorld(t, text)
		host, most := w.sites[0], 0
		host.SetCallRoom(room)
		w.sendAt(0, 300_000)
		for range 50 {
			w.advance(host)
			for range 8 { // Rounds go on while calls run.
				host.Round(w.now)
			}
			running := 0
			for _, u := range host.units {
				if u != nil && u.away && u.errand != nil {
					running++
				}
			}
			most = max(most, running)
			if running > 0 && host.Ready(w.now) {
				t.Fatal("the runner spins while calls wait their turn")
			}
		}
		if w.rest(); most != want {
			t.Errorf("with %d MiB, %d calls ran at once", room>>20, most)
		}
		for n := range 4 {
			w.expect(fmt.Sprint("out", n), fmt.Sprint(300_000+n))
		}
	}
}
