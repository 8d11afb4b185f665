package body

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/ledger"
)

func TestANewLeaderPrefersTheTimeAsTheLastOneToldIt(t *testing.T) {
	m, _ := loopedMember()
	l := &leader{member: m, tip: ledger.NewTip(ledgerWithValues(t), 9)}
	l.tip.View = &ledger.View{Plan: ledger.Plan{Term: 7}, Clock: ledger.Clock{Term: 2}}
	m.clock, m.peers = clock{term: 2, teller: 6, earliest: 500, latest: 600}, nil
	for _, c := range []struct {
		term, teller uint64
		offset, want time.Duration
	}{{1, 7, 900, 500}, {2, 7, 300, 300}, {2, 8, 200, 300}, {2, 8, 400, 400}, {2, 5, 800, 400}} {
		m.peers = append(m.peers, &peer{greeted: true, timeOffset: c.offset, greeting: greeting{presence: presence{TimeTerm: c.term}, Teller: c.teller}})
		if got, found := l.keptOffset(); got != c.want || !found {
			t.Errorf("after %+v the offset is %d", c, got)
		}
	}
}
