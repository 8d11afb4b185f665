package cli

import (
	"fmt"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
)

func TestARerunComparesEachLineInTheTypeThatItHad(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	lines := ""
	for i, fields := range []string{"", ", note = optional(string)", ", note = optional(string), by = optional(int)"} {
		Redeploy(t, dir, fmt.Sprintf(`input "in" { type = { n = int%s } }`, fields))
		lines += strings.Repeat(fmt.Sprintf("{\"n\":%d}\n", i), 3)
		for range 2 {
			Expect(t, 0, "saved", lines, "send", "in", "--sender", "file", "--dir", dir)
		}
	}
	Expect(t, 1, "new values need a new name", strings.Replace(lines, "0", "5", 1), "send", "in", "--sender", "file", "--dir", dir)
}
