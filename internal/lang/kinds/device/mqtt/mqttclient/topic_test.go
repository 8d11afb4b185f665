package mqttclient

import "testing"

func TestOverlap(t *testing.T) {
	for pair, want := range map[[2]string]bool{
		{"a/b", "a/b"}: true, {"a/+", "+/b"}: true, {"a/#", "a"}: true, {"#", "/"}: true, {"a/+", "a/"}: true,
		{"$SYS/#", "$SYS/broker"}: true, {"$share/group/a/+", "a/b"}: true,
		{"a/+", "a"}: false, {"a/+", "a/b/c"}: false, {"a/b", "a/c"}: false, {"#", "$SYS/broker"}: false, {"a/b/#", "a"}: false,
	} {
		if Overlap(pair[0], pair[1]) != want || Overlap(pair[1], pair[0]) != want {
			t.Errorf("%q: want %v", pair, want)
		}
	}
}
