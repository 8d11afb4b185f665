package cli

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestASurvivorIsComparedWithTheBlindHolder(t *testing.T) {
	type ends = map[string]replica.Position
	at := func(index uint64) replica.Position { return replica.Position{Index: index, Term: 2} }
	for name, c := range map[string]struct {
		seen    ends
		voters  []uint64
		without []string
		says    string
	}{
		"they never met":         {says: "may have saved values"},
		"they met earlier":       {seen: ends{"coop": at(9)}, says: "may have saved values"},
		"it had no more":         {seen: ends{"coop": at(10)}},
		"it had more":            {seen: ends{"coop": at(11)}, says: "has less than coop; restore the sealed copy"},
		"it had the most":        {seen: ends{"coop": at(12), "pi": at(11)}, says: "; restore the sealed copy"},
		"another had as much":    {seen: ends{"coop": at(11), "pi": at(11)}, says: "; recover there"},
		"it is given up":         {without: []string{"coop"}},
		"this host holds alone":  {voters: []uint64{1}},
		"this host is a standby": {voters: []uint64{2}, says: "may have saved values"},
	} {
		v := &view.View{Holders: view.Holders{Voters: []uint64{1, 2, 3}}, Members: []view.Member{
			{Name: "laptop", Key: ident.Key{1}, ReplicaID: 1}, {Name: "coop", ReplicaID: 3, Remote: true, Blind: true},
		}}
		if c.voters != nil {
			v.Holders.Voters = c.voters
		}
		err := checkFurthest(v, ident.Key{1}, at(10), c.seen, blindHolder(v, c.without))
		if (err == nil) != (c.says == "") || err != nil && !strings.Contains(err.Error(), c.says) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
