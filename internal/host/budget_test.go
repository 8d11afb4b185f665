package host

import "testing"

func TestASmallHostKeepsToItsBudgetBeforeItsFirstSurvey(t *testing.T) {
	b := &Body{host: &Host{budget: budget{bytes: 8 << 20}}}
	if got := b.portion().memory.Of(64 << 20); got != 8<<20 {
		t.Errorf("of a budget of 8 MiB, a Body gets %d", got>>20)
	}
}
