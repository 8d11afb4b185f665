package blob

import (
	"bytes"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// heldByTwo has a blob on the disks of members 1 and 2 alone, and returns the first one's file.
func heldByTwo(t *testing.T) (*swarm, Blob, *testkit.BlobFile) {
	s, b := newSwarm(t, 3, 8*testPiece+1)
	s.untilSealed(b)
	for _, m := range s.members {
		m.start()
	}
	return s, b, s.members[1].disk[b.fileName()]
}

func TestAFileWhoseSyncFailedIsWrittenAgain(t *testing.T) {
	s, b, file := heldByTwo(t)
	holder := s.members[1]
	file.Sealed, file.Unwritten = false, true
	holder.start()
	holder.Keep(b.ID, ident.Key{})
	if s.untilSealed(b); holder.disk[b.fileName()].Unwritten {
		t.Error("the file was sealed on the word of the cache")
	}
}

func TestAFileWithAnotherBlobsBytesIsNeverBelieved(t *testing.T) {
	for reader, name := range []string{"a peer reads", "its holder reads"} {
		t.Run(name, func(t *testing.T) {
			s, b, file := heldByTwo(t)
			holder, other := s.members[1], bytes.Repeat([]byte{7}, b.Size)
			testkit.Must(t, holder.Put(Blob{Identify(other), other}))
			file.Data = holder.disk[Identify(other).fileName()].Data
			f := s.members[reader].Fetch(b.ID)
			s.until("the fetch", func() bool { return f.Data != nil })
			if !bytes.Equal(f.Data, b.Data) {
				t.Fatal("the reader got another blob's bytes")
			}
			s.until("the damage to be noticed", func() bool { return holder.damaged == 1 })
			s.untilSealed(b)
		})
	}
}

func TestAFileThatIsCutShortIsNotHeld(t *testing.T) {
	s, b, file := heldByTwo(t)
	holder := s.members[1]
	file.Data = file.Data[:len(file.Data)-1]
	if holder.start(); holder.Sealed(b.ID) {
		t.Fatal("it counts as sealed")
	}
	holder.Keep(b.ID, ident.Key{})
	s.untilSealed(b)
}

func TestDamageIsRememberedThroughARestart(t *testing.T) {
	s, b, file := heldByTwo(t)
	holder := s.members[1]
	s.members[2].stalled = true
	file.Data[0]++
	holder.Check(b.ID)
	s.until("the damage to be noticed", func() bool { return holder.damaged == 1 })
	s.tick()
	if holder.start(); holder.Sealed(b.ID) {
		t.Error("it counts as sealed again")
	}
}

func TestABadSectorIsMendedFromAPeer(t *testing.T) {
	s, b, file := heldByTwo(t)
	file.BadSector = 3 * testPiece
	holder := s.members[1]
	before := holder.received
	f := holder.Fetch(b.ID)
	s.until("the fetch", func() bool { return f.Data != nil })
	if s.untilSealed(b); !bytes.Equal(f.Data, b.Data) || holder.received != before+1 {
		t.Errorf("the reader got %d bytes, and %d pieces travelled", len(f.Data), holder.received-before)
	}
}

func TestAFileThatNobodyCanMendIsNotReadWithoutEnd(t *testing.T) {
	s, b, file := heldByTwo(t)
	holder, spare := s.members[1], s.members[2].disk[b.fileName()]
	file.Data[0]++
	spare.Data[0]++
	holder.Check(b.ID)
	s.until("the damage to be noticed", func() bool { return holder.damaged == 1 })
	busy := 0
	for end := s.now + 3*timing.BlobPatience; s.now < end; s.now += timing.BlobPatience / 100 {
		if s.tick(); len(holder.jobs) > 0 {
			busy++
		}
	}
	if busy > 20 {
		t.Errorf("it had work in %d of about 300 rounds", busy)
	}
	// The fault may have been in the reading.
	file.Data[0]--
	s.now += 2 * timing.BlobPatience
	s.tick()
	s.now += timing.BlobPatience
	s.until("the file to be read again", func() bool { return holder.Sealed(b.ID) })
}
