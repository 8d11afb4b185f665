package limits

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestOutputsThatReturnLeaveRoomForOtherInputs(t *testing.T) {
	testkit.Long(t)
	for _, c := range []struct{ limitMiB, batch, size int }{{4, 300, 1000}, {64, 11, 400_000}} {
		t.Run(fmt.Sprint(c.size), func(t *testing.T) {
			t.Parallel()
			d := NewDevice(t, "home").Found("storage")
			d.Do("set", "limit", fmt.Sprint(c.limitMiB, "MiB"))
			program := "input \"in\" { type = string }\ninput \"smoke\" { type = bool }\noutput \"siren\" { from = smoke }\n"
			walls := []string{"hall", "kitchen", "porch"}
			for _, name := range walls {
				program += fmt.Sprintf("output %q {\n from = in\n needs = [\"display\"]\n}\n", name)
			}
			d.Deploy(program)
			value := `"` + strings.Repeat("x", c.size) + `"`
			for range 10 { // The peak of this process counts in that of the hosts which other tests start.
				d.Send("in", slices.Repeat([]string{value}, c.batch)...)
			}
			d.Do("offer", "--add", "display")
			Eventually(t, "an output has values", func() bool { return d.Traffic().Components["hall"].In > 0 })
			for range 10 {
				d.Send("smoke", "true")
			}
			if stored := d.Traffic().StoredBytes; stored > int64(c.limitMiB)<<20*5/4 {
				t.Errorf("the Body counts %d MiB, with a limit of %d", stored>>20, c.limitMiB)
			}
		})
	}
}
