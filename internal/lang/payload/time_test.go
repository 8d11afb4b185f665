package payload

import (
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

func TestADateIsTheStartOfItsDayEvenWithoutAMidnight(t *testing.T) {
	santiago, _ := time.LoadLocation("America/Santiago")
	v, err := Read(value.TimeType, []byte("2026-09-06"), now.In(santiago))
	if got := v.Time().In(santiago).Format(time.DateTime); err != nil || got != "2026-09-06 01:00:00" {
		t.Fatalf("got %s, %v", got, err)
	}
}

func TestAFreshLocalTimeIsReadRightAsTheClocksGoBack(t *testing.T) {
	for name, start := range map[string]time.Time{
		"Europe/Berlin":       time.Date(2026, time.October, 24, 22, 0, 0, 0, time.UTC),
		"Australia/Lord_Howe": time.Date(2026, time.April, 4, 12, 0, 0, 0, time.UTC), // by half an hour
	} {
		zone, _ := time.LoadLocation(name)
		for taken := start; taken.Sub(start) < 6*time.Hour; taken = taken.Add(5 * time.Minute) {
			for _, delay := range []time.Duration{-10 * time.Minute, 0, 10 * time.Minute} {
				v, err := Read(value.TimeType, []byte(taken.In(zone).Format(time.DateTime)), taken.Add(delay).In(zone))
				if err != nil || !v.Time().Equal(taken) {
					t.Fatalf("%s was read as %s, %v", taken.In(zone), v.Time().In(zone), err)
				}
			}
		}
	}
}

func TestLayoutsKeepToTheZoneThatTheySpell(t *testing.T) {
	berlin, _ := time.LoadLocation("Europe/Berlin")
	at := time.Date(2026, time.July, 14, 4, 30, 0, 0, time.UTC)
	for text, want := range map[string]string{
		"20060102T150405Z":              "20260714T043000Z",
		"2006-01-02T15:04:05.000Z":      "2026-07-14T04:30:00.000Z",
		"Mon, 02 Jan 2006 15:04:05 GMT": "Tue, 14 Jul 2026 04:30:00 GMT",
		"2006-01-02 15:04 (utc)":        "2026-07-14 04:30 (utc)",
		"2006-01-02T15:04:05+00:00":     "2026-07-14T04:30:00+00:00",
		"2006-01-02 15:04:05 +0000 UTC": "2026-07-14 04:30:00 +0000 UTC",
		"2006-01-02T15:04:05-08:00":     "2026-07-13T20:30:00-08:00",
		"2006-01-02 15:04 GMT+8":        "2026-07-14 12:30 GMT+8",
		"Jan 02 2006 15:04 GMT-0700":    "Jul 14 2026 06:30 GMT+0200",
		time.RFC3339:                    "2026-07-14T06:30:00+02:00",
		time.UnixDate:                   "Tue Jul 14 06:30:00 CEST 2026",
		"2006-01-02_15-04-05":           "2026-07-14_06-30-00",
		"15:04:05-02.01.2006":           "06:30:00-14.07.2026",
		"2.1.2006 Zeit 15:04, Sommer":   "14.7.2026 Zeit 06:30, Sommer",
	} {
		layout, err := NewLayout(text, berlin)
		if err != nil {
			t.Fatal(err)
		}
		if got := layout.Format(at); got != want {
			t.Errorf("%s wrote %s, want %s", text, got, want)
		}
		if v, err := layout.Parse(want, now); err != nil || !v.Time().Equal(at) {
			t.Errorf("%s read %s as %s, %v", text, want, v.Time(), err)
		}
	}
}

var wrongLayouts = []string{"", "YYYY-MM", "%Y-%m", "2006-01-02 %H", "2006-01-02 hh:mm", "2006-01-02THH", "yyyyMMdd 15", "Y-m-d H:i", "RFC", "2023-01-02",
	"2006-01-02T15:04:05+02:00", "15:04 GMT+1"}

func TestLayoutsInOtherStylesAreRefused(t *testing.T) {
	for _, text := range wrongLayouts {
		if _, err := NewLayout(text, time.UTC); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func FuzzLayout(f *testing.F) {
	for _, text := range append(wrongLayouts, time.RFC1123, "15:04:05+08:00", "20060102T150405Z") {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if layout, err := NewLayout(text, now.Location()); err == nil {
			if v, err := layout.Parse(layout.Format(now), now); err == nil && value.TimeType.Check(v) != nil {
				t.Fatalf("%q read something that is no time", text)
			}
		}
	})
}
