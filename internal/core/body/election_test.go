package body

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
)

func TestAmongHoldersThatDoubtTheirLinksTheLatestGivesWay(t *testing.T) {
	const seat = 99
	m := newSolo(t, `input "in" { type = int }`).member
	holders := ledger.Holders{Voters: []uint64{m.replica.Seat(), seat}}
	// turn returns this member's wait beside another holder, given how long ago each was wedged.
	turn := func(own, other time.Duration) time.Duration {
		m.shakyUntil = m.now - other + unsteadyFor
		m.peers = []*peer{{seat: seat, greeting: greeting{presence: m.presence()}}}
		m.shakyUntil = m.now - own + unsteadyFor
		return m.turn(holders)
	}
	for _, ago := range [][2]time.Duration{{0, freshDoubt}, {freshDoubt, unsteadyFor}} {
		if latest, earlier := turn(ago[0], ago[1]), turn(ago[1], ago[0]); latest != reluctance || earlier != 0 {
			t.Errorf("holders that were wedged %v ago wait %v and %v", ago, latest, earlier)
		}
	}
}
