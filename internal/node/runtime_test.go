package node

import "testing"

func TestOnlyBulkTightensCollection(t *testing.T) {
	for _, c := range []struct {
		name          string
		live, scanned uint64
		want          int
	}{
		{"before the first collection", 0, 0, 200},
		{"a small host", 8 << 20, 2 << 20, 200},
		{"many Bodies", 400 << 20, 400 << 20, 200},
		{"some bulk", 64 << 20, 4 << 20, 100},
		{"large values", 400 << 20, 4 << 20, 50},
	} {
		if got := gcPercent(c.live, c.scanned); got != c.want {
			t.Errorf("%s: %d%%, want %d%%", c.name, got, c.want)
		}
	}
}
