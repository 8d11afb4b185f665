package restart

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Each member is a letter, which is also its id and its replica.
func replicas(letters string) (all []uint64) {
	for _, letter := range letters {
		all = append(all, uint64(letter))
	}
	return all
}

func viewOf(voters, outgoing, away string) *view.View {
	v := &view.View{Holders: view.Holders{Voters: replicas(voters), Outgoing: replicas(outgoing)}, Plan: view.Plan{Away: replicas(away)}}
	for _, letter := range "abcde" {
		v.Members = append(v.Members, view.Member{ID: view.MemberID(letter), Name: string(letter), ReplicaID: uint64(letter)})
	}
	return v
}

func TestWhomARebootAwaits(t *testing.T) {
	for name, c := range map[string]struct {
		voters, outgoing, away, answered, want string
		settings                               view.Settings
		strict                                 bool
	}{
		"nobody, as the only holder":    {voters: "a"},
		"both others of three":          {voters: "abc", answered: "b", want: "c"},
		"not one that is away":          {voters: "abc", away: "c", answered: "b"},
		"one that worked with it":       {voters: "abc", away: "c", answered: "c", want: "b"},
		"either, if it was away itself": {voters: "abc", away: "a", answered: "c"},
		"but one at least":              {voters: "abc", away: "a", want: "bc"},
		"all, if too many are listed":   {voters: "abc", away: "bc", want: "bc"},
		"not a replica that nobody has": {voters: "abz", answered: "b"},
		"a third of four":               {voters: "abcde", answered: "bc", want: "de"},
		"no fourth, even if strict":     {voters: "abcde", answered: "bcd", strict: true},
		"one that is away, if strict":   {voters: "abc", away: "c", answered: "b", want: "c", strict: true},
		"nobody, if trusting":           {voters: "abc", settings: view.Settings{TrustReboots: true}},
		"either half of a joint state":  {voters: "abd", outgoing: "abc", answered: "bc", want: "d"},
		"a majority, as a standby":      {voters: "bcd", answered: "b", want: "cd"},
	} {
		v := viewOf(c.voters, c.outgoing, c.away)
		if !c.strict { // which is the default
			v.Settings = c.settings
			v.Settings.LaxRollCall = true
		}
		got := awaited(v, 'a', func(id view.MemberID) bool { return strings.ContainsRune(c.answered, rune(id)) })
		if strings.Join(got, "") != c.want {
			t.Errorf("%s: awaits %v", name, got)
		}
	}
}

func TestTheVoteGuardIsTheShortestLogThatClearsAReboot(t *testing.T) {
	heard := answers{'b': {Index: 9, Term: 2}, 'c': {Index: 5, Term: 3}, 'd': {Index: 7, Term: 2}, 'e': {Index: 8, Term: 3}}
	for away, want := range map[string]replica.Position{"": heard['c'], "a": heard['b'], "bd": heard['c']} {
		view := viewOf("abcde", "", away)
		view.Settings.LaxRollCall = true
		if voteGuard, known := heard.shortest(func(answered hasAnswered) bool { return enough(view, 'a', answered) }); !known || voteGuard != want {
			t.Errorf("with %q away, the floor is %v", away, voteGuard)
		}
	}
}
