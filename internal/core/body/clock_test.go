package body

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func TestANewLeaderPrefersTheTimeAsTheLastOneToldIt(t *testing.T) {
	m, _ := loopedMember()
	l := &leader{member: m, tip: ledger.NewTip(ledgerWithValues(t), 9)}
	l.tip.View = &ledger.View{Plan: ledger.Plan{Term: 7}, Clock: ledger.Clock{Term: 2}}
	m.clock, m.peers = clock{term: 2, teller: 6, earliest: 500, latest: 600}, nil
	for _, c := range []struct {
		term, teller uint64
		offset, want time.Duration
	}{{1, 7, 900, 500 - quickTrip}, {2, 7, 300, 300}, {2, 8, 200, 300}, {2, 8, 400, 400}, {2, 5, 800, 400}} {
		m.peers = append(m.peers, &peer{greeted: true, timeOffset: c.offset, greeting: greeting{presence: presence{TimeTerm: c.term}, Teller: c.teller}})
		if got, _, found := l.keptOffset(); got != c.want || !found {
			t.Errorf("after %+v the offset is %d", c, got)
		}
	}
}

func TestAnOldBoundTakesTheSetbacksThatItMissed(t *testing.T) {
	m, _ := loopedMember()
	l := &leader{member: m, tip: ledger.NewTip(ledgerWithValues(t), 9)}
	l.tip.View = &ledger.View{Plan: ledger.Plan{Term: 7}, Clock: ledger.Clock{Term: 2, Setbacks: 2}}
	for _, c := range []struct{ teller, taken, want uint64 }{{3, 0, 3}, {6, 2, 3}, {7, 2, 2}, {8, 3, 3}} {
		m.clock, m.peers = clock{term: 2, teller: c.teller, setbacks: c.taken}, nil
		if offset, setbacks, _ := l.keptOffset(); setbacks != c.want || offset != -time.Duration(c.want-c.taken)*quickTrip {
			t.Errorf("%+v gave %v and %d setbacks", c, offset, setbacks)
		}
	}
}

// toldBy has another member, which leads a term, tell m the time on a new line.
func toldBy(m *Member, term uint64, steady int64) {
	m.uplink = uplink{line: &line{member: m, peer: &peer{}, term: term}}
	m.takeItem(downTimeAnswer, 2, wire.AppendUints(wire.AppendInt(nil, steady), 0))
}

func TestALeaderThatWasDeposedUnawaresTakesItsSuccessorsTime(t *testing.T) {
	m, _ := connectedMember()
	m.leader, m.clock = &leader{member: m, term: 8}, clock{teller: 8}
	if toldBy(m, 10, 500); !m.clock.checked || m.clock.earliest != 500 {
		t.Errorf("it can run nothing by %+v", m.clock)
	}
}

func TestTheTimeOfADeposedLeaderIsNotTaken(t *testing.T) {
	m, _ := connectedMember()
	toldBy(m, 3, 500)
	if toldBy(m, 2, 900); m.clock.earliest != 500 || m.clock.teller != 3 {
		t.Errorf("the clock went back to %+v", m.clock)
	}
}
