package cli

import (
	"fmt"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
)

// journal/bugs/rerun-says-unknown.md
func TestARerunIsComparedAfterAChangeOfAVeryLongType(t *testing.T) {
	t.Parallel()
	var fields, given []string
	for i := range 100 {
		name := fmt.Sprintf("%s%d", strings.Repeat("f", 40), i)
		fields, given = append(fields, name+" = int"), append(given, fmt.Sprintf("%q:1", name))
	}
	const program = "input \"in\" { type = { %s, last = %s } }\noutput \"out\" { from = in }"
	d := NewDevice(t, "pi").Found("storage")
	for _, last := range []string{"int", "float"} {
		d.Deploy(fmt.Sprintf(program, strings.Join(fields, ", "), last))
		Expect(t, 0, "1 saved", "{"+strings.Join(given, ",")+`,"last":1}`, "send", "in", "--sender", "file", "--dir", d.Dir)
	}
}
