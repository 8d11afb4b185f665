package house

import (
	"strings"
	"testing"
	"time"
)

func TestAnswersAreJudged(t *testing.T) {
	for _, c := range []struct {
		name string
		came []int
		at   time.Duration
		want string
	}{
		{"all", []int{1, 2, 3, 4}, time.Second, ""},
		{"a cancelled timer", []int{1, 3, 4}, time.Second, ""},
		{"a missing last timer", []int{1, 2, 3}, time.Second, "never"},
		{"a missing answer", []int{1, 2, 4}, time.Second, "was due"},
		{"a timer out of order", []int{1, 3, 2, 4}, time.Second, "was due"},
		{"a repeat", []int{1, 2, 3, 4, 4}, time.Second, "nothing was due"},
		{"an early timer", []int{1, 2, 3, 4}, time.Second - 1, "its timer"},
	} {
		a := &answers{cause: cause{tally: new(tally)}}
		lamp := a.topic("lamp")
		lamp.expect(1, 0)
		lamp.after(time.Second, 2, 0)
		lamp.cancel()
		lamp.expect(3, 0)
		lamp.after(time.Second, 4, 0)
		for _, n := range c.came {
			a.take("lamp", (&answer{n: n}).text(), c.at)
		}
		if a.owed > 0 {
			a.giveUp()
		}
		if got := strings.Join(a.wrong, "\n"); (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}
