package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func TestManyFeedsTakeTurnsAndSmallValuesPass(t *testing.T) {
	const bulky, size = 12, 5 << 20
	saved := coretest.LedgerWithValues(t, size, 10)
	l, link := looped(saved)
	open := func(id, next uint64) {
		l.openFeed(&feed{link: link, id: id, stream: saved.Graph.Nodes[0].Inbox, next: next, credit: 1 << 20})
	}
	for id := range uint64(bulky) {
		open(id, 1)
	}
	open(bulky, 2)
	for turn := range uint64(bulky) {
		l.pollFeeds()
		if link.travelling.Flying() > size+size/2 || link.follows[turn].next != 2 || link.follows[bulky].next != 3 {
			t.Fatalf("in turn %d, %d bytes are travelling, that feed is at %d, and the small one at %d",
				turn, link.travelling.Flying(), link.follows[turn].next, link.follows[bulky].next)
		}
		link.arrived(link.travelling.Flying())
	}
}

func TestAFeedThatFillsTheStreamGoesBehindTheOthers(t *testing.T) {
	const size = 1 << 20
	saved := coretest.LedgerWithValues(t, slices.Repeat([]int{size}, 20)...)
	l, link := looped(saved)
	for id := range uint64(2) {
		l.openFeed(&feed{link: link, id: id, stream: saved.Graph.Nodes[0].Inbox, next: 1, credit: 100 * size})
	}
	for range 2 {
		l.pollFeeds()
		link.arrived(link.travelling.Flying())
	}
	if first, second := link.follows[0].next-1, link.follows[1].next-1; second == 0 {
		t.Errorf("one feed has had %d values, and the other none", first)
	}
}

func TestEveryReaderOfABacklogGetsSomethingBeforeAnyGetsAWindow(t *testing.T) {
	const readers, size = 8, 64 << 10
	saved := coretest.LedgerWithBacklog(t, slices.Repeat([]int{size}, 100)...)
	l, link := looped(saved)
	for id := range uint64(readers) {
		l.openFeed(&feed{link: link, id: id, stream: saved.Graph.Nodes[0].Inbox, next: 1, credit: 100 * size})
	}
	for range readers {
		l.pollFeeds()
		var had []uint64
		for _, f := range link.follows {
			had = append(had, f.next-1)
		}
		if slices.Min(had) > 0 {
			return
		} else if slices.Max(had) > 1 {
			t.Fatalf("the readers have had %v values", had)
		}
		link.arrived(link.travelling.Flying())
	}
	t.Error("some reader never had a value")
}

// spentEnv has used up its slice.
type spentEnv struct{ local.Env }

func (spentEnv) Turn() (spent, slice time.Duration) { return time.Second, time.Millisecond }

func TestABacklogIsReadOutASliceOfTheLoopAtATime(t *testing.T) {
	const readers, size = 4, 64 << 10
	saved := coretest.LedgerWithBacklog(t, slices.Repeat([]int{size}, 10)...)
	l, link := looped(saved)
	l.member.Env = spentEnv{l.member.Env}
	link.travelling.Alone = true
	link.travelling.Answered(time.Millisecond, 1<<20, 1<<30) // The stream has room for all.
	for id := range uint64(readers) {
		l.openFeed(&feed{link: link, id: id, stream: saved.Graph.Nodes[0].Inbox, next: 1, credit: 2 * size})
	}
	for turn := 1; turn <= readers; turn++ {
		l.member.Begin(time.Duration(turn))
		l.pollFeeds()
		served := 0
		for _, f := range link.follows {
			if f.credit <= 0 {
				served++
			}
		}
		if again := l.member.Next == l.member.Now; served != turn || again != (turn < readers) {
			t.Fatalf("after turn %d, %d readers have had a window, and it asks for another at once: %v", turn, served, again)
		}
	}
}
