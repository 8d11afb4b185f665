package recovery

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/recover-invents-values.md
func TestARecoveryWithoutSomeLargeValuesInventsAndRepeatsNone(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	type frame struct {
		N    int    `json:"n"`
		Data string `json:"data"`
	}
	d := LabDevice(t, "a", 0).Found("storage")
	d.Deploy(`input "frames" { type = { n = int, data = string } }
		delay "wait" {
		  from = frames
		  for  = "1h"
		}
		window "batch" {
		  from  = frames
		  count = 8
		}
		output "delayed" { from = wait }
		output "batches" { from = batch }`)
	send := func(first, last int) {
		for n := first; n <= last; n++ {
			d.Send("frames", fmt.Sprintf(`{"n":%d,"data":%q}`, n, strings.Repeat(string(rune('a'+n)), map[int]int{2: 2_000_000, 4: 2_000_000}[n]+3)))
		}
	}
	send(1, 6)
	Eventually(t, "both have taken all", func() bool { c := d.Traffic().Components; return c["wait"].In == 6 && c["batch"].In == 6 })
	d.Host.Stop()
	for _, file := range BlobFiles(d.Dir) {
		Must(t, os.Remove(file))
	}
	d.Do("recover", "--yes")
	d.Impose("clock_offset", "2h")
	d.Run().Await("a settled Body", Settled)
	send(7, 16)

	var delayed []int
	for line := range strings.Lines(d.Do("recv", "delayed", "--count", "4")) {
		var f frame
		Must(t, json.Unmarshal([]byte(line), &f))
		delayed = append(delayed, f.N)
	}
	if !slices.Equal(delayed, []int{1, 3, 5, 6}) {
		t.Errorf("the delay gave %v", delayed)
	}
	var batched []int
	for line := range strings.Lines(d.Do("recv", "batches", "--count", "2")) {
		var batch []frame
		Must(t, json.Unmarshal([]byte(line), &batch))
		for _, f := range batch {
			batched = append(batched, f.N)
		}
	}
	if !slices.Equal(batched, []int{1, 3, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}) {
		t.Errorf("the window gave %v", batched)
	}
	if reports := d.Do("recv", "errors", "--count", "2"); !strings.Contains(reports, "keys of its state") {
		t.Errorf("errors has %s", reports)
	}
}
