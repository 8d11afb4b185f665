package restart

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// answer has these members answer from a term, with logs of a length, having saved keptTerm.
func (c *rollCall) answer(members string, term, length, keptTerm uint64) {
	for _, letter := range members {
		g := msg.Greeting{RollAnswer: msg.RollAnswer{Kept: true, KeptTerm: keptTerm}, Last: replica.Position{Index: length, Term: 1}}
		g.Term = term
		c.hear(view.MemberID(letter), &g)
	}
}

// expectGuard checks a's vote guard, for which 0 stands for none.
func (c *rollCall) expectGuard(t *testing.T, voters string, length uint64) {
	t.Helper()
	if guard, known := c.voteGuard(viewOf(voters, "", ""), 'a'); guard.Index != length || known != (length != 0) {
		t.Fatalf("the vote guard is %v (known: %v), not %d", guard, known, length)
	}
}

func TestOnlySecondAnswersCountWhileAHolderIsSilent(t *testing.T) {
	c, five := newRollCall(), viewOf("abcde", "", "")
	if c.answer("bc", 4, 10, 0); c.gainsByNewTerm(five, 'a') {
		t.Fatal("two answers of four cannot show which terms have been won")
	}
	c.answer("d", 7, 10, 0)
	if c.expectGuard(t, "abcde", 0); !c.gainsByNewTerm(five, 'a') {
		t.Fatal("three answers do not begin the second round")
	}
	if c.nameTerm(3); c.newTerm != 8 || c.gainsByNewTerm(five, 'a') {
		t.Fatalf("it has named term %d, or would name another", c.newTerm)
	}
	c.answer("bc", 8, 12, 8)
	c.answer("d", 8, 11, 0) // it has yet to save the term
	c.expectGuard(t, "abcde", 0)
	nobody := func(view.MemberID) bool { return false }
	if got := strings.Join(c.awaits(five, 'a', replica.Position{Index: 12, Term: 1}, nobody), ""); got != "de" {
		t.Errorf("it awaits %q", got)
	}
	c.answer("d", 8, 11, 8)
	c.expectGuard(t, "abcde", 12)
}

func TestOneRoundGuardsTheLongestLog(t *testing.T) {
	c := newRollCall()
	c.answer("bcd", 1, 10, 0)
	c.answer("e", 1, 11, 0)
	if c.expectGuard(t, "abcde", 11); !c.gainsByNewTerm(viewOf("abcde", "", ""), 'a') {
		t.Fatal("it could not do without the longest log")
	}
	c.nameTerm(1)
	c.answer("bcd", 2, 10, 2)
	c.expectGuard(t, "abcde", 10)
}

func TestThreeHoldersNeedNoSecondRound(t *testing.T) {
	c := newRollCall()
	c.answer("b", 1, 10, 0)
	c.answer("c", 1, 11, 0)
	if c.expectGuard(t, "abc", 11); c.gainsByNewTerm(viewOf("abc", "", ""), 'a') {
		t.Error("it would cost an election")
	}
}

func TestNewHoldersCanOutdateTheNamedTerm(t *testing.T) {
	c := newRollCall()
	c.answer("bc", 1, 10, 0)
	c.nameTerm(1)
	c.answer("bc", 2, 10, 2)
	c.answer("d", 5, 10, 2)
	c.expectGuard(t, "bcd", 10)
	c.expectGuard(t, "abcde", 0)
	c.nameTerm(2)
	c.answer("bcd", 5, 10, 2)
	c.expectGuard(t, "abcde", 0)
	c.answer("bcd", 6, 13, 6)
	c.expectGuard(t, "abcde", 13)
}
