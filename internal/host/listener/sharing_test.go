package listener

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

// spelt makes commands (c) that are due at a time, other messages (m) and answers (a). Capitals are large.
func spelt(text string, due time.Duration) (orders []brokerlink.Order) {
	kinds := map[rune]brokerlink.Order{
		'c': {Kind: brokerlink.Deliver, Due: due},
		'C': {Kind: brokerlink.Deliver, Due: due, Message: make([]byte, watchedBytes)},
		'm': {Kind: brokerlink.Deliver},
		'M': {Kind: brokerlink.Deliver, Message: make([]byte, watchedBytes)},
		'a': {Kind: brokerlink.PubAck},
	}
	for _, kind := range text {
		orders = append(orders, kinds[kind])
	}
	return orders
}

func TestAWatchedWriteEndsWithItsLastCommandAndTheAnswersBehindThat(t *testing.T) {
	for text, want := range map[string]int{"c": 1, "cm": 1, "cama": 2, "amcmcm": 5, "cMc": 1, "Cc": 1, "Mc": 0} {
		if got := sharesAWrite(spelt(text, 1)); got != want {
			t.Errorf("of %s, %d share a write, and not %d", text, got, want)
		}
	}
}

func TestACommandSharesOnlyALinkThatWorksAndHasRoomAndTime(t *testing.T) {
	busy := linkState{hasRoom: true, roundTrip: 100 * time.Millisecond}
	for name, c := range map[string]struct {
		link         linkState
		orders       string
		proven, want int
	}{
		"a message ahead, unproven":  {linkState{idle: true}, "mc", 0, 1},
		"a message between":          {linkState{idle: true}, "ccmc", 0, 2},
		"bytes ahead, unproven":      {busy, "c", 0, 0},
		"bytes ahead, proven":        {busy, "cmcc", 3, 3},
		"a full link":                {linkState{}, "c", 1, 0},
		"a long queue on the link":   {linkState{hasRoom: true, roundTrip: time.Second}, "c", 1, 0},
		"behind a command, unproven": {linkState{hasRoom: true, watching: true}, "m", 0, 0},
		"behind a command, proven":   {linkState{hasRoom: true, watching: true}, "Mm", 1, 1},
		"behind a stuck command":     {linkState{watching: true}, "m", 1, 0},
		"nobody to watch":            {linkState{idle: true, ended: true}, "mc", 2, 1},
	} {
		if got := c.link.takes(spelt(c.orders, 2*time.Second), c.proven, 0); got != c.want {
			t.Errorf("with %s, the link takes %d of %s, and not %d", name, got, c.orders, c.want)
		}
	}
}

// A picture and a command come three times in each round trip, for 100 round trips.
func TestCommandsAmongPicturesKeepUpOnAFarLink(t *testing.T) {
	const roundTrip, expiry = 300 * time.Millisecond, 5 * time.Second
	type write struct {
		arrives time.Duration
		watched bool
	}
	var orders []brokerlink.Order
	var underway []write
	var life signOfLife
	link := linkState{hasRoom: true, roundTrip: roundTrip}
	for now := time.Duration(0); now < 100*roundTrip; now += time.Millisecond {
		if now%(roundTrip/3) == 0 {
			orders = append(orders, spelt("Mc", now+expiry)...)
		}
		for ; len(underway) > 0 && underway[0].arrives <= now; underway = underway[1:] {
			link.acknowledged++
		}
		link.idle, link.watching = len(underway) == 0, slices.ContainsFunc(underway, func(w write) bool { return w.watched })
		life.look(link.acknowledged, len(orders))
		if count := link.takes(orders, life.proven, now); count > 0 {
			underway = append(underway, write{now + roundTrip, slices.ContainsFunc(orders[:count], expires)})
			orders = orders[count:]
			life.remove(0, count)
		}
		if i := slices.IndexFunc(orders, expires); i >= 0 && now+expiry-orders[i].Due > 2*roundTrip {
			t.Fatalf("at %v, a command has waited for two round trips", now)
		}
	}
}
