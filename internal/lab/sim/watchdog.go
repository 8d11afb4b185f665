package sim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
)

const (
	// stuckTurn is how long a turn may take before a host's watchdog calls its Bodies down.
	stuckTurn = 1500 * ms
	// keyCost is what reading one key takes, unless a story has slower storage.
	keyCost = time.Microsecond
)

var watchdogStories = []story{{"many-timers", 4, 3, (*world).manyTimers}}

// watch fails a turn that cost so much and read so many keys, if that would trip the watchdog.
func (p *process) watch(spent time.Duration, keys int) {
	if took := spent + time.Duration(keys)*cmp.Or(p.drive.keyCost, keyCost); took > stuckTurn {
		p.fail("stuck-loop: a turn that read %d keys would take %v", keys, took)
	}
}

// manyTimers makes plans while one component has more timers than a turn can read.
func (w *world) manyTimers() {
	const timers = 50_000
	w.remarks = fmt.Sprintf(`
variable "many" { start = %d }
script "each" {
  from  = many
  start = 0
  next  = 0
  send  = range(value)
}
debounce "waiting" {
  from = each
  key  = value
  for  = "1000h"
}
`, timers)
	w.command(record.Command{Deploy: &record.Deploy{Program: w.compile(1)}}, func(record.Result) {})
	w.await("the timers to be on disk", settleLimit, func() bool {
		return len(filter(w.holders(), func(m *machine) bool { return len(m.drive.state) < timers })) == 0
	})
	for _, m := range w.machines {
		m.drive.keyCost = 2 * stuckTurn / timers
	}
	w.endure(0, w.kill(w.leader()))
	w.settle()
}
