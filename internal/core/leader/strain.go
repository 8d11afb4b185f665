package leader

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
)

// The leader refuses for one stretch of each shedPeriod, and so can say when to come back.
const shedPeriod = time.Second

// shedsFor is how much longer the member's strain calls for refusing, if that is more than zero.
func (link *downlink) shedsFor() time.Duration {
	// Bodies that share a host must not all pause together.
	moment := (link.member.Now + time.Duration(link.member.Self.Boot%uint64(shedPeriod))) % shedPeriod
	return shedPeriod*time.Duration(min(link.strain, msg.StrainLevels))/msg.StrainLevels - moment
}

func (link *downlink) sheds() bool { return link.shedsFor() > 0 }

// bottleneck returns a member that a value from this line would have to wait for, and that sheds.
// One that only keeps the log is waited for only if no majority can do without it.
func (l *Leader) bottleneck(from *downlink) *downlink { return l.awaitedAmong(from, (*downlink).sheds) }

// strained returns a member for which some share of every line's values is refused.
func (l *Leader) strained() *downlink {
	return l.awaitedAmong(nil, func(link *downlink) bool { return link.strain > 0 })
}

func (l *Leader) awaitedAmong(from *downlink, slow func(*downlink) bool) *downlink {
	var holder *downlink
	holders := l.saved.View.Holders
	for _, link := range l.downlinks {
		switch {
		case !slow(link):
		case link == from || link.Local() || link.epoch != 0 && link.epoch == l.running:
			return link
		case holders.Votes(link.hello.Seat):
			holder = link
		}
	}
	if holder != nil && holders.Majority(func(seat uint64) bool { return l.keepsUp(seat, slow) }) {
		return nil
	}
	return holder
}

func (l *Leader) keepsUp(seat uint64, slow func(*downlink) bool) bool {
	for _, link := range l.downlinks {
		if link.hello.Seat == seat {
			return !slow(link)
		}
	}
	return false
}
