package brokerlink

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// StaleAge is how long a host may hold the message of a client that has gone. See journal/bugs/broker-outage-keeps-old-command.md.
const StaleAge = 65 * time.Second

// ages says, to a second, when a Link got its unsaved events.
type ages struct {
	// bytes counts all the events that it has ever had. Those up to stale are older than StaleAge.
	bytes, stale uint64
	stamps       []stamp
}

// stamp dates the bytes since the one before it.
type stamp struct {
	through uint64
	at      time.Duration
}

func (a *ages) poll(now time.Duration) {
	for len(a.stamps) > 0 && now-a.stamps[0].at > StaleAge+time.Second {
		a.stale, a.stamps = a.stamps[0].through, a.stamps[1:]
	}
	if n := len(a.stamps); n > 0 && now-a.stamps[n-1].at < time.Second {
		a.stamps[n-1].through = a.bytes
	} else {
		a.stamps = append(a.stamps, stamp{a.bytes, now})
	}
}

// MarkBelated marks the stale messages whose connections have ended. It follows Poll, and needs version 5.
// A broker that has already taken one passes over it as before.
func (l *Link) MarkBelated() {
	fresh := l.ages.bytes - l.ages.stale
	if l.sent > 0 || fresh >= uint64(len(l.unsaved)) {
		return
	}
	stale := map[uint64][]int{}
	for r := wire.NewReader(l.unsaved); r.More(); {
		left := len(r.Rest())
		switch e := ReadEvent(&r); {
		case e.Kind == Publish && uint64(left) > fresh:
			stale[e.Conn] = append(stale[e.Conn], len(l.unsaved)-left)
		case e.Kind == Close:
			for _, at := range stale[e.Conn] {
				l.unsaved[at] = byte(Belated)
			}
		}
	}
}
