package broker

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// journal/bugs/broker-output-waits-for-itself.md
func TestAStepThatMultipliesItsMessagesIsNoLoop(t *testing.T) {
	const backlog = 100
	b := newRig(t).broker
	before := view.Noted{At: b.now().At - 1}
	first, second := &port{Flow: 1, born: before}, &port{Flow: 2, born: b.now()}
	b.jam = jam{since: b.now(), hops: []hop{{output: first}}}
	b.jam.entered.add(second.born.At, trail{first.Flow})
	for range backlog {
		b.notePassed(first)
	}
	for times := 1; times <= 3; times++ {
		for range backlog {
			b.notePassed(second)
		}
		if b.hasComeRound(second, nil) {
			t.Errorf("at %d times the backlog, the second step is suspect", times)
		}
	}
}

func TestAnOutputMayPassHalfOfItsOwnBacklogAgain(t *testing.T) {
	b := newRig(t).broker
	output := &port{Flow: 1, born: view.Noted{At: b.now().At - 1}}
	b.jam = jam{since: b.now(), hops: []hop{{output: output}}}
	for range 100 {
		b.notePassed(output)
	}
	output.born = b.now()
	b.jam.entered.add(output.born.At, trail{output.Flow})
	again := 0
	for ; !b.hasComeRound(output, nil); again++ {
		b.notePassed(output)
	}
	if again != 50 {
		t.Errorf("it passed %d values again", again)
	}
}
