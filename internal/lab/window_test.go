package lab

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

func TestQuantilesAreCloseAndNeverFlatter(t *testing.T) {
	var h Histogram
	for i := range 100_000 {
		h.Add(int64(i+1) * 37)
	}
	for _, q := range []float64{0.001, 0.5, 0.99, 0.999, 1} {
		if got, want := h.Millis(q, 100_000), Millis(q*3700); got < want || got > want*1.02 {
			t.Errorf("quantile %v is %v, want %v", q, got, want)
		}
	}
}

func TestUndeliveredInputsAreInfinitelyLate(t *testing.T) {
	var w Window
	for i := range 1000 {
		if w.sent([]time.Duration{0}, []int{1}, 0); i >= 5 {
			w.delivered([]time.Duration{0}, time.Millisecond)
		}
	}
	got := w.Latency()
	if got.P99 != 1 || got.P999 != Never || got.Missing != 5 {
		t.Errorf("got %+v", got)
	}
	if text, err := json.Marshal(got); err != nil || !strings.Contains(string(text), `"p999_ms":null`) {
		t.Errorf("got %s, %v", text, err)
	}
}
