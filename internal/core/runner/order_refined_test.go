package runner

import (
	"fmt"
	"testing"
	"time"
)

// See journal/bugs/deploy-ties-two-sources.md.
func TestValuesOfOneEntryKeepTheirOrderThroughADeployThatMakesPathsMeet(t *testing.T) {
	t.Parallel()
	const source = `input "a" { type = int }; input "b" { type = int }; variable "open" { start = true };
		map "near" {; from = a; to = value;}; map "far" {; from = b; to = value;};
		gate "all" {; from = [near, far]; by = open;}; output "out" { from = all };`
	for _, absent := range []string{"near", "far", "all"} {
		for _, meets := range []string{"a", "b", "near", "far"} {
			t.Run(absent+" "+meets, func(t *testing.T) {
				o := newOwner(t, source)
				o.without(absent)
				sites, began := o.sites, o.now+int64(time.Second)
				o.sites = nil // so that the values are only saved
				for n, input := range "babaabba" {
					o.now = began
					o.tell(string(input), fmt.Sprint(n))
				}
				o.sites = sites
				o.live(o.now + int64(time.Second))
				o.asleep = absent
				o.put(source + `map "copy" {; from = ` + meets + `; to = value;}; output "both" { from = [copy, ` + meets + `] }`)
				o.sleep("")
				o.live(o.now + int64(time.Second))
				o.shows("out", "0 1 2 3 4 5 6 7")
			})
		}
	}
}
