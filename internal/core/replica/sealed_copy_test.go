package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func unsealWith(copied *SealedCopy, reader seal.Opener) error {
	ringFor := func(body ident.Body) (*seal.Ring, error) { return seal.NewRing(body, reader), nil }
	return Unseal(copied.Each, ringFor, func(_, _ []byte) bool { return true })
}

func TestASealedCopyKeepsItsLogThroughANewBase(t *testing.T) {
	c := newTrio(t)
	c.propose(server)
	c.run(everything)
	r := c.at(coop)
	copied, base := r.SealedCopy(), r.Base()
	c.at(server).CheckpointBytes = 1
	for range 50 {
		c.propose(server)
	}
	if c.run(everything); r.Base() == base || r.log.base > base.Index {
		t.Fatalf("the base went from %v to %v, and the log is trimmed to %d", base, r.Base(), r.log.base)
	}
	testkit.Must(t, unsealWith(copied, openerOf(laptop)))
	copied.Close()
	if c.run(everything); r.log.base != r.Base().Index {
		t.Fatalf("the log is still kept from %d", r.log.base)
	}
}

// Until the base for a new audience has come, only a reader of both opens the copy.
func TestACopyFromAmidAChangeOfKeysNeedsBoth(t *testing.T) {
	c := newTrio(t)
	heir := openerOf(9)
	noBase := func(_, _ uint64, message []byte) bool { return message[0] != kindBasePart }
	c.propose(server, c.at(server).Ledger().Encode(record.Command{Update: &record.Update{Name: "laptop", SealKey: heir.Reader()}}))
	c.run(noBase)
	c.propose(server)
	c.run(noBase)
	copied := c.at(coop).SealedCopy()
	defer copied.Close()
	for _, reader := range []seal.Opener{heir, openerOf(laptop)} {
		if err := unsealWith(copied, reader); !errors.Is(err, seal.ErrNoKey) {
			t.Errorf("a reader of half the copy got %v", err)
		}
	}
	testkit.Must(t, unsealWith(copied, openerOf(server)))
}

// See journal/bugs/sealed-copy-outgrows-its-disk.md.
func TestTheLogAndTwoBasesFitInABlindReplicasDisk(t *testing.T) {
	r := newTrio(t).at(coop)
	for _, disk := range []struct{ free, share int64 }{{credit.Headroom + 400<<20, 0}, {1 << 40, 400 << 20}} {
		r.SetFree(disk.free)
		r.SetShare(disk.share)
		room := r.SealedRoom()
		for stored := int64(1 << 20); stored <= room+room/4; stored += 1 << 20 { // A Body can pass its limit by a quarter.
			if peak := max(stored, room) + mostSealedLog(stored, room) + stored; peak > 400<<20 {
				t.Fatalf("with a limit of %d, a state of %d may take %d of %+v", room, stored, peak, disk)
			}
		}
		if room < 100<<20 || mostSealedLog(1<<20, room) != 2<<20 {
			t.Errorf("%+v gives a limit of %d, or needless bases", disk, room)
		}
	}
}

// A disk that starts over, as one does after a move, is refilled. The home may be destroyed meanwhile.
func TestABlindReplicaThatStartsOverGivesItsLastBase(t *testing.T) {
	c := newTrio(t)
	r := c.at(coop)
	base := r.Base()
	r.TakeBlind(40)
	c.run(between(0, 0))
	copied, err := SalvageSealed(r.Storage)
	testkit.Must(t, err)
	defer copied.Close()
	if testkit.Must(t, unsealWith(copied, openerOf(laptop))); copied.base.Position != base {
		t.Errorf("the copy is at %v", copied.base.Position)
	}
	if _, err := SalvageSealed(c.at(laptop).Storage); !errors.Is(err, ErrNoCopy) {
		t.Errorf("a replica that can read gave %v", err)
	}
}

// See journal/bugs/new-key-never-opens-the-copy.md.
func TestANewReaderOpensACopyThatGetsNoBase(t *testing.T) {
	c := newTrio(t)
	c.at(server).Ledger().View.Version = rewrapVersion
	noBase := func(_, _ uint64, message []byte) bool { return message[0] != kindBasePart }
	const changes = 2*rewrapsAtOnce + 1
	for i := range uint64(changes) {
		c.propose(server, c.at(server).Ledger().Encode(record.Command{Update: &record.Update{Name: "laptop", SealKey: openerOf(10 + i).Reader()}}))
		c.run(func(from, to uint64, message []byte) bool {
			return noBase(from, to, message) && (message[0] != kindEnvelopes || i == changes-1)
		})
	}
	c.propose(server)
	c.run(noBase)
	copied := c.at(coop).SealedCopy()
	defer copied.Close()
	testkit.Must(t, unsealWith(copied, openerOf(10+changes-1)))
	if err := unsealWith(copied, openerOf(laptop)); !errors.Is(err, seal.ErrNoKey) {
		t.Errorf("a former reader got %v", err)
	}
}

// See journal/bugs/moved-disk-gives-no-sealed-copy.md.
func TestABlindReplicaThatStartsOverGivesItsLogToo(t *testing.T) {
	c := newTrioAt(t, keptLogSince)
	c.propose(server)
	c.run(everything)
	had := c.at(coop).Last().Index
	for id := uint64(40); id <= 41; id++ {
		c.at(coop).TakeBlind(id)
		c.run(between(0, 0))
		if c.seats[coop].boot(); c.at(coop).Last() != (Position{}) {
			t.Errorf("replica %d counts the log up to %v as its own", id, c.at(coop).Last())
		}
		copied, err := SalvageSealed(c.at(coop).Storage)
		testkit.Must(t, err)
		if testkit.Must(t, unsealWith(copied, openerOf(laptop))); copied.last() < had {
			t.Errorf("the copy has gone back from entry %d to %d", had, copied.last())
		}
		copied.Close()
	}
}

// The release before would take those entries for damage.
func TestABlindReplicaOfVersion6StartsOverWithoutItsLog(t *testing.T) {
	c := newTrio(t)
	c.propose(server)
	c.run(everything)
	c.at(coop).TakeBlind(40)
	c.run(between(0, 0))
	if _, extents, err := c.at(coop).Storage.Log.Load(); err != nil || len(extents) > 0 {
		t.Errorf("the log has %d entries (%v)", len(extents), err)
	}
}

// The uplink has no time for the base. See journal/bugs/sealed-copy-outgrows-its-disk.md.
func TestTheLogWaitsForABaseOnceItFillsItsRoomUnlessTheHomeNeedsIt(t *testing.T) {
	c := newTrio(t)
	lead, r := c.at(server), c.at(coop)
	const room, perRound = 4 << 10, 500 // What is on its way is counted without its seals.
	spared := true
	lead.Spares, lead.CheckpointBytes = func(uint64) bool { return spared }, 1
	noBase := func(_, _ uint64, message []byte) bool { return message[0] != kindBasePart }
	lead.ChunkBytes = 1 << 20 // so that a base is never taken for a shortcut
	lead.SetSealedRoom(room)
	for range 50 {
		for range 10 {
			c.propose(server)
		}
		c.run(noBase)
	}
	if held := r.log.bytesAfter(r.Base().Index); held > 2*room+perRound || held < room || lead.Ledger().Index != lead.Last().Index {
		t.Fatalf("the blind replica has %d bytes of log, and the home has saved %d of %d entries", held, lead.Ledger().Index, lead.Last().Index)
	}
	spared = false
	if c.run(noBase); r.Last() != lead.Last() {
		t.Fatalf("a holder that is needed is left at %v, and the log begins at %d", r.Last(), lead.log.base)
	}
	spared = true
	c.propose(server)
	if c.run(noBase); r.Last() == lead.Last() {
		t.Fatal("the log has grown again")
	}
	for range resumeTime/time.Second + 5 {
		c.run(everything)
	}
	c.propose(server)
	if c.run(everything); r.Last() != lead.Last() || r.log.bytesAfter(r.Base().Index) > room {
		t.Fatalf("the log ends at %v, after a base at %v", r.Last(), r.Base())
	}
}

// See journal/bugs/sealed-copy-outgrows-its-disk.md#the-log.
func TestTheLogOfAHolderThatIsNeededKeepsToItsRoom(t *testing.T) {
	if known.Bug(t, "bytes of log") {
		return
	}
	c := newTrio(t)
	lead, r := c.at(server), c.at(coop)
	const room = 4 << 10
	lead.Spares, lead.CheckpointBytes = func(uint64) bool { return false }, 1
	lead.SetSealedRoom(room)
	for range 50 {
		for range 10 {
			c.propose(server)
		}
		c.run(func(from, to uint64, message []byte) bool {
			return from+to == server+coop && message[0] != kindBasePart
		})
	}
	if held := r.log.bytesAfter(r.Base().Index); held > 3*room {
		t.Errorf("the blind replica has %d bytes of log", held)
	}
}

// See journal/bugs/new-key-never-opens-the-copy.md.
func TestANewReaderOpensACopyThatGetsNoEntries(t *testing.T) {
	for name, prepare := range map[string]func(*trio){
		"paused since before an election": func(c *trio) {
			c.at(laptop).Pauses = func(uint64) bool { return true }
			c.elect(laptop, between(server, laptop))
		},
		"paused, and behind the log": func(c *trio) {
			r := c.at(laptop)
			r.Pauses = func(uint64) bool { return true }
			c.elect(laptop, between(server, laptop))
			c.propose(laptop)
			c.run(between(server, laptop))
			r.log.trim(r.Ledger().Index)
		},
		"being refilled": func(c *trio) {
			c.at(coop).TakeBlind(coop)
			c.run(between(0, 0))
			c.at(coop).Start()
			c.elect(laptop, between(server, laptop))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, heir := newTrioAt(t, rewrapVersion), openerOf(9)
			c.now += commitDelay
			c.run(everything)
			prepare(c)
			c.propose(laptop, c.at(laptop).Ledger().Encode(record.Command{Update: &record.Update{Name: "server", SealKey: heir.Reader()}}))
			c.run(func(_, _ uint64, message []byte) bool { return message[0] != kindBasePart })
			copied, err := SalvageSealed(c.at(coop).Storage)
			testkit.Must(t, err)
			defer copied.Close()
			testkit.Must(t, unsealWith(copied, heir))
		})
	}
}

// See journal/bugs/moved-disk-gives-no-sealed-copy.md.
func TestADiskThatWasMovedAtVersion6SaysThatItHasACopyOnceTheVersionHasRisen(t *testing.T) {
	for _, number := range []version.Number{keptLogSince - 1, keptLogSince} {
		c := newTrioAt(t, keptLogSince-1)
		c.at(coop).TakeBlind(coop)
		c.run(between(0, 0))
		c.at(coop).Start()
		c.at(laptop).Ledger().View.Version = number
		c.elect(laptop, between(server, laptop))
		c.run(func(_, _ uint64, message []byte) bool { return message[0] != kindBasePart })
		if stock := c.at(laptop).sealing.stock; !stock.told || stock.inherited != (number == keptLogSince) {
			t.Errorf("at version %d, the leader has heard %+v", number, stock)
		}
	}
}
