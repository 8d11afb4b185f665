package record

import (
	"encoding/hex"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// See journal/bugs/expiry-forgets-outage-behind-a-map.md.

const shutdown = int64(24 * time.Hour)

// hiddenOutage gives the clock of boards that start with the time of their shutdown, and that once they learn of three hours more.
func hiddenOutage() (started, set view.Clock) {
	first := view.Clock{}.After(&view.Plan{Epoch: 1, Retiming: &view.Retiming{Fresh: true, Gap: 1}})
	started = first.After(&view.Plan{Epoch: 2, Retiming: &view.Retiming{Fresh: true, Gap: int64(2 * time.Second), Margin: int64(time.Second)}})
	return started, started.After(&view.Plan{Epoch: 3, Retiming: &view.Retiming{By: int64(3 * time.Hour), Joins: true}})
}

// saving is the circumstances of a step.
type saving struct {
	version version.Number
	epoch   uint64
	clock   *view.Clock
}

// saved gives a Corrected origin as a host of that version wrote it.
func (s saving) saved(o Origin) SavedOrigin {
	saved := o.Saved(s.epoch)
	if s.version >= 6 || !saved.HasBirth {
		return saved
	}
	born := s.clock.Corrected(o.Birth.At, o.Birth.Epoch)
	a := FormerAge{Fresh: born - o.Time}
	if a.Fresh < 0 || o.Birth.Outside != 0 {
		a.Deferred = -a.Fresh - o.Birth.Outside
	}
	if s.clock.HasOutageSince(o.Birth.Epoch) {
		a.Birth = Carried{o.Birth.Epoch, born - o.Birth.At}
	}
	return SavedOrigin{Origin: o, Former: a}
}

// resaved has a host copy an origin in an epoch, and another read it.
func resaved(o Origin, from uint64, s saving) Origin {
	saved := s.saved(o.Corrected(s.clock, from))
	for _, read := range (Chunk{First: 1, Count: 1, Epoch: s.epoch, Origins: saved.AppendRun(nil, 1)}).Runs() {
		o = read
	}
	return o
}

// An answer, or a value that a newer one has overtaken, has a turn after the outage and a birth before it.
func TestACopyAgesThroughAnOutageThatShowsOnlyLater(t *testing.T) {
	started, set := hiddenOutage()
	original := Origin{Time: shutdown, Now: shutdown, Birth: Birth{Noted: view.Noted{At: shutdown, Epoch: 1}}}
	overtaken := original.Corrected(&started, 1).Behind(&Origin{Time: shutdown + int64(5*time.Second), Seq: 1})
	for _, v := range []version.Number{5, 6} {
		for o, epoch := range map[Origin]uint64{original: 1, original.Refined(1): 1, original.Behind(&Origin{Time: shutdown + 1000, Seq: 1}): 1, overtaken: 2} {
			copied := resaved(o, epoch, saving{v, 2, &started})
			for _, c := range []Origin{o, copied, resaved(copied, 2, saving{v, 3, &set})} {
				if at, _ := set.Earliest(c.Birth.Noted); at != shutdown {
					t.Errorf("at version %d, %+v seems %v younger than it is", v, c, time.Duration(at-shutdown))
				}
			}
		}
	}
}

func TestABirthOutlastsAnyCopiesOutagesStepsAndAnUpgrade(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		clock := view.Clock{}.After(&view.Plan{Epoch: 1, Retiming: &view.Retiming{Fresh: true, Gap: 1}})
		some := func() int64 { return random.Int64N(2) * random.Int64N(int64(time.Hour)) }
		birth := Birth{view.Noted{At: shutdown - some() + some(), Epoch: 1}, some()}
		copied, upgrade := Origin{Time: shutdown, Now: shutdown, Birth: birth}, random.Uint64N(12)
		for epoch := uint64(2); epoch < 12; epoch++ {
			retiming := &view.Retiming{By: some() - int64(10*time.Minute), Joins: true}
			if random.IntN(2) == 0 {
				retiming = &view.Retiming{Fresh: true, Gap: 1 + some(), Margin: int64(time.Second), Soon: random.IntN(2) == 0}
			}
			clock = clock.After(&view.Plan{Epoch: epoch, Retiming: retiming})
			s := saving{6, epoch, &clock}
			if epoch < upgrade {
				s.version--
			}
			copied = resaved(copied, epoch-1, s)
			got, _ := clock.Earliest(copied.Birth.Noted)
			if want, _ := clock.Earliest(birth.Noted); got != want || copied.Birth.Entered(&clock) != birth.Entered(&clock) {
				t.Fatalf("seed %d, epoch %d: %+v has become %+v", seed, epoch, birth, copied.Birth)
			}
		}
	}
}

func TestABirthIsSavedOnlyIfItSaysSomething(t *testing.T) {
	own, late := Birth{Noted: view.Noted{At: 9, Epoch: 2}}, Birth{view.Noted{At: 4, Epoch: 2}, 3}
	for _, c := range []struct {
		version version.Number
		birth   Birth
		want    string
	}{{5, own, "011200"}, {6, own, "011200"}, {5, late, "0112440904"}, {6, late, "01128006090206"}} {
		saved := saving{c.version, 2, new(view.Clock)}.saved(Origin{Time: 9, Now: 9, Birth: c.birth})
		if got := hex.EncodeToString(saved.AppendRun(nil, 1)); got != c.want {
			t.Errorf("at version %d, %+v is written as %s, and stored logs have %s", c.version, c.birth, got, c.want)
		}
	}
}

// See journal/bugs/expiry-up-to-a-second-late.md.
func TestAValueThatComesUnderASecondLateLeavesAWaitAsOld(t *testing.T) {
	const late, wait = 900 * time.Millisecond, time.Minute
	end := view.Noted{At: int64(late + wait), Epoch: 1}
	born := Birth{Noted: view.Noted{Epoch: 1}}.Held(&view.Clock{}, wait, end.At).Birth(end)
	if age := time.Duration(end.At - born.At); age < late {
		t.Errorf("a value that came %v late leaves %v old", late, age)
	}
}
