package mqtttopic

import (
	"slices"
	"strings"
	"testing"
)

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

func TestCoversAndJoinAgreeWithEveryShortTopic(t *testing.T) {
	spell := func(depth int, levels ...string) []string {
		all := slices.Clone(levels)
		for i := 0; strings.Count(all[i], "/") < depth-1; i++ {
			for _, level := range levels {
				all = append(all, all[i]+"/"+level)
			}
		}
		return slices.DeleteFunc(all, func(filter string) bool { return !ValidFilter(filter) })
	}
	filters, topics := spell(3, "a", "b", "+", "#"), spell(4, "a", "b", "c")
	for _, wide := range filters {
		for _, narrow := range filters {
			want := !slices.ContainsFunc(topics, func(topic string) bool { return Overlap(narrow, topic) && !Overlap(wide, topic) })
			// These two match the same topics, and only one may count as the wider.
			if want = want && (wide != "+/#" || narrow != "#"); Covers(wide, narrow) != want {
				t.Errorf("%q covers %q: want %v", wide, narrow, want)
			}
			if both := Join(wide, narrow); Overlap(wide, narrow) && (!ValidFilter(both) || !Covers(both, wide) || !Covers(both, narrow)) {
				t.Errorf("%q does not cover both %q and %q", both, wide, narrow)
			}
		}
	}
}
