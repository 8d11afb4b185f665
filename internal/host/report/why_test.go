package report

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

func TestWhySaysThatADelayIsOverdue(t *testing.T) {
	now := time.Now()
	for in, want := range map[time.Duration]string{time.Minute: "their time has not come", -time.Minute: "the first was due 1m0s ago"} {
		delay := api.Standing{Kind: "delay", Flow: api.Flow{In: 2}, Timers: []api.Timer{{Due: now.Add(in)}}}
		if got := whyValuesStop(delay, new(shape.Component), 2, holdsBack["delay"], false, nil, now); !strings.HasSuffix(got, want) {
			t.Errorf("with a timer due in %v, it says: %s", in, got)
		}
	}
}

func TestWhySaysThatADebounceIsOverdue(t *testing.T) {
	now := time.Now()
	calm := api.Standing{Kind: "debounce", Flow: api.Flow{In: 3, Timers: 1}, Timers: []api.Timer{{Due: now.Add(-time.Minute)}}}
	if got := whyValuesStop(calm, new(shape.Component), 3, holdsBack["debounce"], false, nil, now); got != "it holds 1 value, and the first was due 1m0s ago" {
		t.Errorf("it says: %s", got)
	}
}
