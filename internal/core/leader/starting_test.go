package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func TestOnlyAHostThatHasJustConnectedIsStarting(t *testing.T) {
	l := solo(t)
	v := *l.speculative.View
	v.Members = slices.Clone(v.Members)
	for _, name := range "bcd" {
		v.Members = append(v.Members, view.Member{ID: view.MemberID(name), Name: string(name), Key: ident.Key{byte(name)}})
	}
	l.speculative.View = &v
	l.member.Env.(*coretest.Env).Ages = map[ident.Key]time.Duration{{'b'}: time.Second, {'c'}: startTime}
	if got := l.holderFacts().Starting; !slices.Equal(got, []view.MemberID{'b'}) {
		t.Errorf("%v are starting", got)
	}
}
