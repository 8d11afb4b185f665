package rollout

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestWhenTheVersionMayRise(t *testing.T) {
	type member struct {
		holds                   bool
		runs, recorded, forgone version.Number
	}
	for name, c := range map[string]struct {
		third   member
		allowed version.Number
	}{
		"all run it":                           {member{holds: true, runs: 5, recorded: 4}, 5},
		"one has gone back":                    {member{runs: 4, recorded: 5}, 4},
		"a holder that had it is away":         {member{holds: true, recorded: 5}, 4},
		"another member that had it is away":   {member{recorded: 5}, 5},
		"one that never had it is away":        {member{recorded: 4}, 4},
		"one has been away since format 3":     {member{}, 4},
		"a holder is forgone":                  {member{holds: true, recorded: 4, forgone: 5}, 5},
		"a forgone member has come back":       {member{runs: 4, recorded: 4, forgone: 5}, 4},
		"one is a version ahead of the others": {member{runs: 6}, 5},
	} {
		v, members := &view.View{Version: 4}, []member{{holds: true, runs: 5}, {holds: true, runs: 5}, c.third}
		for i, m := range members {
			id := uint64(i + 1)
			v.Members = append(v.Members, view.Member{ID: view.MemberID(id), Key: ident.Key{byte(i)}, ReplicaID: id, Newest: m.recorded, Forgone: m.forgone})
			if m.holds {
				v.Holders.Voters = append(v.Holders.Voters, id)
			}
		}
		p := Assess(v, func(key ident.Key) version.Number { return members[key[0]].runs })
		if waits := slices.Equal(p.Awaited, []view.MemberID{3}); p.Allowed != c.allowed || waits != (c.allowed == 4) {
			t.Errorf("%s: version %d is allowed, and %v are awaited; want version %d", name, p.Allowed, p.Awaited, c.allowed)
		}
	}
}
