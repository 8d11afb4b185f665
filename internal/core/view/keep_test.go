package view

import "testing"

func FuzzAKeepIsRefusedOrReadBack(f *testing.F) {
	for _, text := range []string{"all", "1000", "24h", "0", "-1h", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		keep, err := ParseKeep(text)
		if err == nil && keep == (Keep{}) && text != keepAll {
			t.Errorf("%q passes, and keeps all", text)
		}
		if again, err := ParseKeep(keep.String()); err != nil || again != keep {
			t.Errorf("%+v is read back as %+v, %v", keep, again, err)
		}
	})
}
