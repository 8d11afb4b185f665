package listener

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// cardPath is a model of the way to the log: a leader that takes one event at a time, and a disk that syncs all that has gathered.
type cardPath struct {
	// work is the leader's time for an event, and sync the disk's, by the second of the run.
	work time.Duration
	sync func(second int) time.Duration
	// The bridge offers rate events a second, and as many floods as given offer all that they can. A lone client sends 20.
	rate, floods int
}

// play returns the 99th percentile of the waits of the bridge and of the lone client, and the most that was unsaved.
func (p cardPath) play() (bridge, lone time.Duration, most int64) {
	const tick, length, weight = 100 * time.Microsecond, 30 * time.Second, 400
	type event struct {
		conn            int
		offered, worked time.Duration
	}
	var (
		a                allowance
		flying           []event
		has              = make([]int64, 2+p.floods)
		sent             [2]int
		waits            [2][]time.Duration
		now, busy, began time.Duration
		synced           time.Duration
	)
	clock := func() time.Time { return time.Unix(0, int64(now)) }
	send := func(conn int, offered time.Duration) bool {
		if !a.take(&has[conn], weight) {
			return false
		}
		busy = max(busy, now) + p.work
		a.queue(true, clock())
		flying, most = append(flying, event{conn, offered, busy}), max(most, a.unsaved)
		return true
	}
	for ; now < length; now += tick {
		if now >= synced {
			for ; len(flying) > 0 && flying[0].worked <= began; flying = flying[1:] {
				e := flying[0]
				has[e.conn] -= weight
				if a.answer(weight, clock); e.conn < 2 && e.offered > length/3 {
					waits[e.conn] = append(waits[e.conn], now-e.offered)
				}
			}
			if len(flying) > 0 && flying[0].worked <= now {
				began, synced = now, now+p.sync(int(now/time.Second))
			}
		}
		for conn, rate := range []int{p.rate, 20} {
			for due := func() time.Duration { return time.Duration(sent[conn]) * time.Second / time.Duration(rate) }; due() <= now && send(conn, due()); {
				sent[conn]++
			}
		}
		for conn := 2; conn < len(has) && now > time.Second; {
			if !send(conn, now) {
				conn++
			}
		}
	}
	p99 := func(waits []time.Duration) time.Duration {
		if slices.Sort(waits); len(waits) == 0 {
			return length
		}
		return waits[len(waits)*99/100]
	}
	return p99(waits[0]), p99(waits[1]), most
}

func steadySync(d time.Duration) func(int) time.Duration { return func(int) time.Duration { return d } }

func TestABridgeKeepsUpAtAnyCommitTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, card := range map[string]struct {
		sync    func(int) time.Duration
		slowest time.Duration
	}{
		"30 ms":  {steadySync(30 * time.Millisecond), 30 * time.Millisecond},
		"250 ms": {steadySync(250 * time.Millisecond), 250 * time.Millisecond},
		"uneven": {func(int) time.Duration { return time.Duration(2+random.IntN(79)) * time.Millisecond }, 80 * time.Millisecond},
		"a slow spell": {func(second int) time.Duration {
			return time.Duration(30+200*(second/3%2)*(1-min(second/7, 1))) * time.Millisecond
		}, 30 * time.Millisecond},
		"ageing": {func(second int) time.Duration { return time.Duration(2+58*min(second/3, 1)) * time.Millisecond }, 60 * time.Millisecond},
	} {
		wait, _, _ := cardPath{work: 50 * time.Microsecond, sync: card.sync, rate: 5000}.play()
		if t.Log(name, wait); wait > 2*card.slowest+5*time.Millisecond {
			t.Errorf("%s: the bridge waits %v, where two syncs would do", name, wait)
		}
	}
}

func TestAFloodPutsLittleAheadOfOtherClients(t *testing.T) {
	const sync = 30 * time.Millisecond
	for _, work := range []time.Duration{20 * time.Microsecond, 200 * time.Microsecond} {
		bridge, lone, _ := cardPath{work: work, sync: steadySync(sync), rate: 2000, floods: 1}.play()
		if t.Log(work, bridge, lone); max(bridge, lone) > 4*sync {
			t.Errorf("at %v an event, a bridge waits %v and a lone client %v", work, bridge, lone)
		}
	}
	const floods = 20
	if _, _, most := (cardPath{work: time.Microsecond, sync: steadySync(time.Second), rate: 1, floods: floods}).play(); most > 2*widestCredit+floods*connCredit {
		t.Errorf("floods had %d bytes unsaved", most)
	}
}
