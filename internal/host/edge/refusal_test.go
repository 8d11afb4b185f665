package edge

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// refusedMeter has saved one reading, and holds two that a full Body refuses.
func refusedMeter(t *testing.T, device component.Source) *meter {
	m := &meter{world: newWorld(t, shape.Component{Edge: shape.Source}, component.Instance{Source: device})}
	m.place()
	m.run(time.Second)
	m.take(1)
	m.run(time.Second)
	m.full = true
	m.take(2)
	return m
}

// resumeAfter ends the refusal, and takes one more reading.
func (m *meter) resumeAfter(wait time.Duration) {
	m.run(wait)
	m.full, m.slow = false, false
	m.take(1)
	m.run(time.Second)
}

// See journal/bugs/full-body-replays-old-readings.md.
func TestReadingsThatAFullBodyRefusesAreReportedAndNeverEnter(t *testing.T) {
	m := refusedMeter(t, nil)
	m.resumeAfter(3 * time.Second)
	equal(t, "saved", m.saved, []int64{1, 0, 0, 4})
	equal(t, "fates", m.fates, []bool{true, false, false, true})
	equal(t, "reports", m.losses, []record.LossReport{{Tenure: 1, Last: 3, Refused: true}})
}

func TestReadingsOutlastOtherRefusals(t *testing.T) {
	for name, refuse := range map[string]func(*meter) time.Duration{
		"a short one": func(*meter) time.Duration { return 1900 * time.Millisecond },
		"slow disks":  func(m *meter) time.Duration { m.full, m.slow = false, true; return time.Minute },
	} {
		m := refusedMeter(t, nil)
		m.resumeAfter(refuse(m))
		equal(t, name, m.saved, upTo(4))
	}
}

func TestAHostThatLeavesAFullBodyFirstReportsItsReadings(t *testing.T) {
	m := refusedMeter(t, nil)
	var reported []record.LossReport
	m.edges.Drain(func() { reported = m.losses })
	m.run(time.Second / 2)
	equal(t, "reports", reported, []record.LossReport{{Tenure: 1, Last: 3, Refused: true}})
}

func TestReadingsThatAreGivenUpAsTheirTenureEndsAreNotCalledSaved(t *testing.T) {
	m := refusedMeter(t, nil)
	for len(m.losses) == 0 && m.now < time.Minute {
		m.run(time.Millisecond)
	}
	m.moveAway()
	m.run(time.Second)
	equal(t, "fates", m.fates, []bool{true, false, false})
}

func TestAFullBodyDoesNotReplayWhatABrokerSentOnlyOnce(t *testing.T) {
	m := refusedMeter(t, redelivering{})
	m.take(2)
	m.resumeAfter(time.Hour)
	equal(t, "saved", m.saved, []int64{1, 0, 0, 3, 5, 6})
	equal(t, "fates", m.fates, []bool{true, false, false, true, true, true})
	equal(t, "reports", m.losses, []record.LossReport{{Tenure: 1, Last: 3, Refused: true}})
}

func TestWhatABrokerWouldRepeatOutlastsRefusalsAmidLostAnswers(t *testing.T) {
	m := refusedMeter(t, redelivering{})
	m.flaky = 0.5
	for range 20 {
		m.take(4)
		m.run(10 * time.Second)
	}
	m.flaky = 0
	m.resumeAfter(time.Minute)
	var want []int64
	for n := int64(1); n < 84; n += 2 {
		want = append(want, n)
	}
	equal(t, "saved", slices.DeleteFunc(m.saved, func(n int64) bool { return n == 0 }), append(want, 84))
}
