package broker

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// A value keeps the time at which it entered the program. So during a jam the broker notes by that time which outputs each
// message has passed, and knows a value that is only on its way down a chain. See journal/bugs/broker-output-waits-for-itself.md.

// trail lists the flows of the outputs that a message has passed during a jam. It is never changed.
type trail []uint64

func (t trail) through(output *port) trail {
	if slices.Contains(t, output.Flow) {
		return t
	}
	return append(slices.Clip(t), output.Flow)
}

// maxTrails bounds the times that are noted, and the messages. Any others are unknown.
const maxTrails = 1 << 16

// trails has those of the messages that wait for inputs, by id, and those of the values that have entered, by time.
type trails struct{ waiting, entered trailLog }

// trailLog is in order of key.
type trailLog []keyedTrail

type keyedTrail struct {
	key int64
	trail
}

func (l *trailLog) add(key int64, t trail) {
	if n := len(*l); n == 0 || (*l)[n-1].key < key {
		*l = append((*l)[max(0, n+1-maxTrails):], keyedTrail{key, t})
	}
}

func (l trailLog) find(key int64) (t trail, known bool) {
	at, known := slices.BinarySearchFunc(l, key, func(e keyedTrail, key int64) int { return cmp.Compare(e.key, key) })
	if known {
		t = l[at].trail
	}
	return t, known
}

// noteTrail follows a message from its publisher to an input.
func (b *Broker) noteTrail(from *session, it *item) {
	if b.jam.since == (view.Noted{}) {
		return
	}
	if from.Port == nil {
		b.jam.waiting.add(int64(it.id), nil)
	} else if t, known := b.trailOf(from.Port); known {
		b.jam.waiting.add(int64(it.id), t.through(from.Port))
	}
}

// trailOf returns that of an output's value in hand. It is unknown if a timer has given the value a new time.
// One from an earlier term begins anew, unless messages were seen to go round then.
func (b *Broker) trailOf(output *port) (t trail, known bool) {
	if t, known = b.jam.entered.find(output.born.At); known {
		return t, true
	}
	return nil, !b.isFresh(output) || b.jam.circlingFrom == 0 && b.until(output.born) < b.until(b.began)
}

// hasComeRound reports whether an output's value in hand stems from one that it has published. Without a trail, that is a guess.
func (b *Broker) hasComeRound(output *port, feeders map[int]bool) bool {
	if t, known := b.trailOf(output); known {
		own := b.jam.passed[output] // A short chain may use one output twice.
		return slices.Contains(t, output.Flow) && own.all >= own.old*3/2
	}
	return !b.followsBacklog(output, feeders)
}

// enterTrail returns the time at which a message enters, from least on. No two trails share one.
func (b *Broker) enterTrail(it *item, least int64) int64 {
	t, known := b.jam.waiting.find(int64(it.id))
	if other, taken := b.jam.entered.find(least); taken && (!known || !slices.Equal(t, other)) || !taken && known && least == b.fedAt.At {
		least++
	}
	if known {
		b.jam.entered.add(least, t)
	}
	return least
}
