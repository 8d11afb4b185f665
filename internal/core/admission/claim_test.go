package admission

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// afterRemoving returns a view of one member, from which count others have gone. Their ids begin at first.
func afterRemoving(only host, first view.MemberID, count int) *view.View {
	v := viewAt(10_000, only)
	for i := range count {
		v.Departed = append(v.Departed, view.Departed{ID: first + view.MemberID(i)})
	}
	v.Former = make([]ident.Key, min(count, view.MaxFormer))
	return v
}

func TestWhyACallerIsNotListed(t *testing.T) {
	founder := newHost(t, 1)
	caller := founder.admit(t, newHost(t, 100))
	indirect, forged := caller.admit(t, newHost(t, 110)), newHost(t, 120)
	forged.chain = caller.chain
	listed := viewAt(200, founder)
	listed.Former = []ident.Key{caller.Key}
	for name, c := range map[string]struct {
		view   *view.View
		caller host
		want   Finding
	}{
		"it has joined since":                      {viewAt(50, founder), caller, Joined},
		"it is the first to be no longer listed":   {afterRemoving(founder, 100, view.MaxFormer+1), caller, Removed},
		"even its name is forgotten":               {afterRemoving(founder, 5000, 256), caller, Removed},
		"all who were removed joined before it":    {afterRemoving(founder, 2, 90), caller, 0},
		"an image has run past its join":           {viewAt(200, founder), caller, Forgotten},
		"an image has run past its inviter's join": {viewAt(200, founder), indirect, Forgotten},
		"a former member has signed for it":        {listed, indirect, 0},
		"it shows another's admission":             {viewAt(200, founder), forged, 0},
	} {
		claim := DecodeClaim(Claim{ID: c.caller.ID, Chain: c.caller.chain}.Encode())
		if got, err := claim.Judge(c.view, c.caller.Key); got != c.want || (err != nil) != (c.want == 0) {
			t.Errorf("%s: the finding is %d, not %d: %v", name, got, c.want, err)
		}
	}
}

// Whatever a stranger claims, it neither gets in nor stops the member.
func FuzzClaim(f *testing.F) {
	hosts, stranger := lineage(f, 3), newHost(f, 99)
	for _, h := range hosts {
		f.Add(Claim{ID: h.ID, Chain: h.chain}.Encode())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, v := range []*view.View{viewAt(1, hosts[0]), viewAt(50, hosts[0])} {
			if finding, err := DecodeClaim(encoded).Judge(v, stranger.Key); err == nil {
				t.Fatalf("the finding is %d", finding)
			}
		}
	})
}

func TestABlindHolderProvesOnlyItsOwnJoin(t *testing.T) {
	founder, coop := newHost(t, 1), newHost(t, 10)
	coop.Remote, coop.Blind = true, true
	coop = founder.admit(t, coop)
	asleep := viewAt(5, founder)
	finding, err := Claim{ID: coop.ID, Chain: coop.chain}.Judge(asleep, coop.Key)
	if whole := viewAt(20, founder, coop); err != nil || !finding.Believes(whole.Outline()) || finding.Believes(whole) {
		t.Errorf("its own claim gives finding %d: %v", finding, err)
	}
	guest, ran := coop.admit(t, newHost(t, 20)), viewAt(15, founder, coop)
	for _, v := range []*view.View{asleep, ran, viewAt(30, founder, coop)} {
		if finding, err := (Claim{ID: guest.ID, Chain: guest.chain}).Judge(v, guest.Key); err == nil {
			t.Errorf("at height %d, a host that it has signed for gets finding %d", v.Height, finding)
		}
	}
	if coop.chain.Verify(asleep, coop.Key) == nil {
		t.Error("it passes for an inviter")
	}
}
