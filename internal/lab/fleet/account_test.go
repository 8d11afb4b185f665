package fleet

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
)

func TestAnAccountTellsLateFromStuckFromLost(t *testing.T) {
	h := &household{home: &home{}, replacedIn: map[time.Duration]time.Duration{12 * time.Second: 41 * time.Second}}
	for number, how := range []harm{replaced, replaced, wiped, killed} {
		s := &site{number: number}
		from := time.Duration(number+1) * 10 * time.Second
		s.outages = []outage{{site: s, how: how, from: from, to: from + replaceAfter}}
		h.members, h.outages = append(h.members, s), append(h.outages, s.outages...)
	}
	oneGone, twoGone := []string{"b0-h1-g0", "b0-h2-g0", "b0-h3-g0"}, []string{"b0-h0-g0", "b0-h1-g0", "b0-h3-g0"}
	h.holders = &bodyline.Status{Holders: oneGone}
	for _, c := range []struct {
		status *bodyline.Status
		still  time.Duration
		want   fate
	}{
		{&bodyline.Status{Holders: twoGone}, time.Minute, lostDisks},
		{&bodyline.Status{Holders: oneGone, Outgoing: twoGone}, time.Minute, lostDisks},
		{&bodyline.Status{Holders: oneGone, Reason: "b0-h2-g0 has lost its data"}, time.Minute, lostDisks},
		{&bodyline.Status{Holders: []string{"b0-h0-g1", "b0-h1-g0", "b0-h2-g0"}}, time.Minute, leaderless},
		{&bodyline.Status{Holders: oneGone, Wait: &api.Wait{}}, time.Minute, stillWaits},
		{&bodyline.Status{Holders: oneGone, Majority: true}, time.Minute, standsStill},
		{&bodyline.Status{Holders: oneGone, Majority: true}, time.Second, onlyLate},
		{nil, time.Minute, unanswering},
	} {
		h.movedAt.Store(int64(time.Hour - c.still))
		if got := h.fate(ending{at: time.Hour, owed: 1, status: c.status}); got != c.want {
			t.Errorf("%+v: it %s, and not %s", c.status, got, c.want)
		}
	}
	text := h.describe(ending{at: time.Hour, owed: 7, status: &bodyline.Status{Host: "b0-h3-g0", Holders: oneGone, Reason: "no leader is in reach yet"}})
	for _, want := range []string{
		"owes 7 values", "b0-h0-g0 lost its disk at 10s: replaced in 41s", "b0-h1-g0 lost its disk at 20s: never made good",
		"b0-h2-g0 lost its disk at 30s: refilled", "b0-h3-g0 says: no leader is in reach yet",
	} {
		if !strings.Contains(text, want) {
			t.Errorf("%q lacks %q", text, want)
		}
	}
}
