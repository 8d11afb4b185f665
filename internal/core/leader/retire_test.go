package leader

import (
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// The leader a and the phones p and q only dial out, and the hubs x and y listen. No removal is saved before the next comes.
func TestOnlyTheLastRunningHubIsKept(t *testing.T) {
	for _, c := range []struct{ what, away, removed, retiring string }{
		{"two hubs at once", "", "xy", "x"},
		{"two hubs while the phones sleep", "pq", "xy", "x"},
		{"the hub that runs", "y", "x", ""},
		{"dead hubs", "xy", "xy", "xy"},
		{"phones", "", "pq", "pq"},
	} {
		l := solo(t)
		v := *l.speculative.View
		v.Members = slices.Clone(v.Members)
		for _, name := range "pqxy" {
			member := view.Member{ID: view.MemberID(name), Name: string(name), Key: ident.Key{byte(name)}}
			if name >= 'x' {
				member.Addrs = []string{"hub:7447"}
			}
			v.Members = append(v.Members, member)
			l.peers.All = append(l.peers.All, &peers.Peer{Key: member.Key, Greeted: !strings.ContainsRune(c.away, name)})
		}
		l.speculative.View = &v
		for _, name := range c.removed {
			l.linkTo(l.peers.Me).submit(nil, 1, record.Command{Retire: &record.Retire{Name: string(name)}})
		}
		retiring := ""
		for _, member := range l.speculative.View.Members {
			if member.Retiring {
				retiring += member.Name
			}
		}
		if retiring != c.retiring {
			t.Errorf("%s: %q are retiring, want %q", c.what, retiring, c.retiring)
		}
	}
}

func TestMembersThatHaveYetToStartMakeNobodyAHub(t *testing.T) {
	l := solo(t)
	v := *l.speculative.View
	v.Members = slices.Clone(v.Members)
	leader := msg.IDSet("").With(uint64(v.Members[0].ID))
	// d has met only the leader so far, and e and f nobody.
	sessions := map[rune]msg.IDSet{'b': leader.With('c'), 'c': leader.With('b'), 'd': leader}
	for _, name := range "bcdef" {
		member := view.Member{ID: view.MemberID(name), Name: string(name), Key: ident.Key{byte(name)}, Addrs: []string{"host:7447"}}
		v.Members = append(v.Members, member)
		if direct, runs := sessions[name]; runs {
			p := &peers.Peer{Key: member.Key, Greeted: true}
			p.Greeting.Reach = msg.Reach{Direct: direct, Tunnelled: leader}
			l.peers.All = append(l.peers.All, p)
		}
	}
	l.speculative.View = &v
	if rejection := l.checkRetire("a"); rejection != nil {
		t.Error(rejection.Reason)
	}
}
