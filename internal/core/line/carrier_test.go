package line

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/flight"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func looped() (*Line, *coretest.Env) {
	m, set, env := coretest.Member()
	return New(m, set, set.Me, msg.KindToLeader, 0, 0), env
}

// piecesAtOnce ships for some rounds, each answered after delay, and returns how many went in the last.
func piecesAtOnce(l *Line, env *coretest.Env, delay time.Duration) (pieces int) {
	for range 12 {
		l.Ship(1, []ledger.Span{{Data: make([]byte, l.member.Tuning.FlightBytes)}}, func() bool { return true })
		l.Carry(msg.KindPiecesToLeader)
		pieces = len(slices.Concat(l.unanswered...))
		env.Clock += delay
		for l.PiecesTaken() {
		}
	}
	return pieces
}

func TestALinesWindowFollowsItsDelays(t *testing.T) {
	l, env := looped()
	widest := pieceLimits(l.member.Tuning).Widest
	soon, quick, slow := piecesAtOnce(l, env, time.Millisecond), piecesAtOnce(l, env, time.Millisecond), piecesAtOnce(l, env, time.Second)
	if soon < widest/2 || quick != widest || slow != flight.Narrowest {
		t.Errorf("%d and then %d pieces travel at once on a quick line, and %d once it is slow", soon, quick, slow)
	}
}

func TestPiecesStayBehindWhileTheLinkIsNotTakingThem(t *testing.T) {
	l, env := looped()
	piecesAtOnce(l, env, time.Millisecond)
	env.Backlog = l.member.Tuning.LargeBytes() + 1
	if got := piecesAtOnce(l, env, time.Millisecond); got == 0 || got > MessagePieces {
		t.Errorf("%d pieces were handed over", got)
	}
}

func TestMembersTakeTurnsToHavePiecesRelayed(t *testing.T) {
	l, _ := looped()
	size := l.member.Tuning.PieceBytes
	l.Load(l.Cut(1, 1, []ledger.Span{{Data: make([]byte, 4*size)}}, nil).Crates...)
	l.Load(l.Cut(2, 2, []ledger.Span{{Data: make([]byte, 2*size)}}, nil).Crates...)
	var order []ledger.MemberID
	for len(l.turns) > 0 {
		order = append(order, l.next().Member)
	}
	if !slices.Equal(order, []ledger.MemberID{1, 2, 1, 2, 1, 1}) {
		t.Errorf("the pieces went in the order %v", order)
	}
}

func TestAPieceWaitsForEveryLineThatCarriesItUnlessThatEnds(t *testing.T) {
	l, _ := looped()
	quick, slow := l, New(l.member, l.peers, l.Peer, msg.KindFromLeader, 0, 0)
	p := l.Cut(1, 1, []ledger.Span{{Data: make([]byte, 3*l.member.Tuning.PieceBytes)}}, func() bool { return true })
	quick.Load(p.Crates...)
	slow.Load(p.Crates...)
	for range 3 {
		quick.Carry(msg.KindPiecesFromLeader)
		quick.PiecesTaken()
	}
	slow.Carry(msg.KindPiecesFromLeader)
	slow.PiecesTaken()
	if got := len(p.TakeCarried(MessagePieces, MessageBytes)); got != 1 {
		t.Errorf("%d pieces count as carried, and the slower line has carried 1", got)
	}
	if slow.Abandon(); !p.Carried() {
		t.Error("pieces wait for a line that has ended")
	}
}
