package runner

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// journal/bugs/keyed-presents-busy.md
func TestANewSumCountsOnceAKeyThatIsQueuedFarBack(t *testing.T) {
	const rooms = `input "in" { type = { room = string, n = int } };
		fold "latest" {; from = in; key = value.room; start = 0; next = value.n; emit = { room = value.room, n = state };}; map "far" {; from = latest; to = value;};`
	const summed = rooms + `filter "some" {; from = far; when = value.n > 0;}; fold "sum" {; from = some; start = 0; next = state + value.n;}; output "out" { from = sum }`
	for _, c := range []struct {
		behind, bytes int
		waits         bool
	}{{1<<15 - 1, 1, false}, {1 << 15, 1, true}, {4000, 1000, false}, {4400, 1000, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			o := newOwner(t, rooms)
			o.sleep("far")
			o.tell("in", `{"room":"attic","n":1}`)
			o.tell("in", slices.Repeat([]string{fmt.Sprintf(`{"room":%q,"n":0}`, strings.Repeat("h", c.bytes))}, c.behind-1)...)
			o.tell("in", `{"room":"cellar","n":10}`)
			o.asks(rooms+`input "unrelated" { type = int }`, "")
			said, _ := o.said(summed, false)
			want, waits := "1 11", strings.Contains(said, "only the keys among its many waiting values")
			if waits {
				want = "11" // a new sum gives only its total of the present values
				o.sleep("")
				o.asks(summed, "")
			}
			o.put(summed)
			o.sleep("")
			if o.shows("out", want); waits != c.waits {
				t.Errorf("the first try said %s", said)
			}
		})
	}
}
