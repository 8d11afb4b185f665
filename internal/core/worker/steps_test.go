package worker

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/leaderstream"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/peers"
)

func TestARunnerOnACrowdedHostHasItsCreditBeforeItsFirstStepIsSaved(t *testing.T) {
	m := &local.Facts{Tuning: local.Tuning{}.WithDefaults()}
	set, w := peers.NewSet(m), New(m, nil, nil)
	w.leaderStream = leaderstream.New(m, set, set.Me, 0, 1, 1)
	w.leaderStream.Told = credit.Path{Crowded: true}
	if w.begin(work{steps: w.firstCredit(w.leaderStream)}); w.stepCredit() <= credit.Initial {
		t.Errorf("it has %d bytes", w.stepCredit())
	}
}
