package recovery

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

// journal/bugs/after-drops-new-values.md
func TestAReaderThatResumesAfterARollbackGetsEveryNewValue(t *testing.T) {
	t.Parallel()
	const input = "input \"in\" { type = int }\n"
	d := NewDevice(t, "a").Found("storage")
	d.Deploy(input + `output "out" { from = in }`)
	d.Send("in", "1", "2", "3", "4", "5")
	d.Do("recv", "out", "--count", "4")
	last := Fetch[bodyline.Delivery](t, "recv", "out", "--count", "1", "--dir", d.Dir).Seq
	d.Deploy(input)
	d.Do("rollback")
	later := strings.Fields("101 102 103 104 105 106 107 108")
	d.Send("in", later...)
	if got := d.Do("recv", "out", "--after", fmt.Sprint(last), "--count", "8"); got != strings.Join(later, "\n")+"\n" {
		t.Errorf("the reader got %q", got)
	}
}
