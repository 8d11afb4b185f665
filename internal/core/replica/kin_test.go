package replica

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/stand-in-outvotes-sound-holders.md
func TestAStateFromBeforeVersion5MayBeACopyOfAnyOther(t *testing.T) {
	for at, doubted := range map[version.Number]bool{4: true, 5: false} {
		state, d := testkit.Memory{}, &slowDisk{}
		saved, err := ledger.New(state, 0, record.Found{Founder: view.Member{Name: "a", Offers: []string{view.Storage}}}, 1)
		testkit.Must(t, err)
		saved.View.Version = at
		testkit.Must(t, checkpointNow(saved, state))
		r, err := Open(Config{Owner: d, Storage: disk.Storage{State: state, Log: stoppedLog{Log: d}}, Witnesses: &Witnesses{}})
		testkit.Must(t, err)
		if kin := r.Sources()&Kin(0).With(7) != 0; kin != doubted {
			t.Errorf("at version %d, it is %t that the state may be a copy of another holder's", at, kin)
		}
	}
}
