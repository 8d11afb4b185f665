package commands

import (
	"fmt"
	"testing"
	"time"
)

func TestTheJudgeExcusesOnlyWhatItSays(t *testing.T) {
	const s = time.Second
	label := labelOf("phone0", 10*s)
	quote := fmt.Sprintf(`: dropped 1 message for it, the last %q to "door0", because it expired`, label)
	const unsure = `client "door0": may have missed 1 message at QoS 0`
	for name, c := range map[string]struct {
		qos            byte
		began, arrived time.Duration
		pause          pause
		report         string
		late, vanished bool
	}{
		"in time":                        {qos: 1, began: 10 * s, arrived: 12 * s},
		"late":                           {qos: 1, began: 10 * s, arrived: 13 * s, late: true},
		"late, though reported":          {qos: 1, began: 10 * s, arrived: 13 * s, report: `client "door0"` + quote, late: true},
		"late at its first arrival":      {qos: 1, began: 30 * s, arrived: 31 * s},
		"left before a pause":            {qos: 1, began: 10 * s, arrived: 13 * s, pause: pause{"host1", 11 * s, 20 * s}},
		"sent during a pause":            {qos: 1, began: 10 * s, arrived: 13 * s, pause: pause{"host1", 9 * s, 20 * s}, late: true},
		"long after a pause":             {qos: 1, began: 10 * s, arrived: 13 * s, pause: pause{"host1", 11 * s, 12 * s}, late: true},
		"beside another host's pause":    {qos: 1, began: 10 * s, arrived: 13 * s, pause: pause{"host2", 11 * s, 20 * s}, late: true},
		"unreported":                     {qos: 1, began: 10 * s, vanished: true},
		"quoted for its lock":            {qos: 1, began: 10 * s, report: `client "door0"` + quote},
		"quoted for its output":          {qos: 1, began: 10 * s, report: `component door0` + quote},
		"quoted for another lock":        {qos: 1, began: 10 * s, report: `client "door1"` + quote, vanished: true},
		"only named, above QoS 0":        {qos: 1, began: 10 * s, report: unsure, vanished: true},
		"only named, at QoS 0":           {began: 10 * s, report: unsure},
		"named before it came, at QoS 0": {began: 30 * s, report: unsure, vanished: true},
	} {
		j := newJudge([]role{{Name: "door0", QoS: c.qos}})
		j.began[label], j.acknowledged[label], j.pauses = c.began, true, []pause{c.pause}
		if c.arrived > 0 {
			j.locks[0].arrivals = []arrival{{label, "host1", c.arrived}}
		}
		j.takeReport(c.report, 20*s)
		if _, late, vanished := j.verdicts(); len(late) > 0 != c.late || len(vanished) > 0 != c.vanished {
			t.Errorf("%s: the verdicts are %q and %q", name, late, vanished)
		}
	}
}
