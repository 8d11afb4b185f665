package zone

import (
	"archive/zip"
	"strings"
	"testing"
	"time"
)

func TestTheRulesOf2026AreBuiltIn(t *testing.T) {
	moment := time.Date(2027, time.January, 8, 15, 0, 0, 0, time.UTC)
	for name, want := range map[string]string{"America/Vancouver": "08:00", "America/Edmonton": "09:00", "Africa/Casablanca": "15:00", "Europe/Berlin": "16:00"} {
		zone, err := Load(name)
		if err != nil {
			t.Fatal(err)
		}
		if got := moment.In(zone).Format("15:04"); got != want {
			t.Errorf("it is %s in %s, not %s", got, name, want)
		}
	}
}

func TestEveryZoneLoadsUnderItsOldNamesToo(t *testing.T) {
	files, err := zip.NewReader(strings.NewReader(database), int64(len(database)))
	if err != nil {
		t.Fatal(err)
	}
	names := []string{"US/Pacific", "Asia/Calcutta", "Europe/Kiev", "CET"}
	for _, file := range files.File {
		names = append(names, file.Name)
	}
	for _, name := range names {
		if _, err := Load(name); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
