package payload

import (
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

func TestADateIsTheStartOfItsDayEvenWithoutAMidnight(t *testing.T) {
	santiago, _ := time.LoadLocation("America/Santiago")
	v, err := Read(value.TimeType, []byte("2026-09-06"), santiago)
	if got := v.Time().In(santiago).Format(time.DateTime); err != nil || got != "2026-09-06 01:00:00" {
		t.Fatalf("got %s, %v", got, err)
	}
}
