package blob

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const testPiece = 1 << 10

// swarm is members whose uplinks each carry one message of pieces a tick.
type swarm struct {
	*testing.T
	members []*member
	now     time.Duration
	// garble changes the next pieces to be sent.
	garble bool
}

type member struct {
	*Store
	swarm          *swarm
	key            ident.Key
	disk           testkit.Blobs
	needs          bool
	jobs           []func()
	lanes          [wire.Lanes][]letter
	sent, received int
	damaged        int
	// stalled keeps its jobs from running.
	stalled bool
}

type letter struct {
	to      ident.Key
	message []byte
}

func (m *member) Now() time.Duration     { return m.swarm.now }
func (m *member) WakeAt(time.Duration)   {}
func (m *member) Go(work, then func())   { m.jobs = append(m.jobs, work, then) }
func (m *member) BlobMessage(int) []byte { return nil }
func (m *member) Unsent(ident.Key) int   { return 0 }
func (m *member) DiskFailed(err error)   { m.swarm.Fatal(err) }
func (m *member) Damaged(ID)             { m.damaged++ }
func (m *member) Needs(ID) bool          { return m.needs }
func (m *member) Keeps(ID) bool          { return m.needs }
func (m *member) SendBlobs(to ident.Key, message []byte, lane wire.Lane) {
	if lane == wire.Pieces && m.swarm.garble {
		message[len(message)-1], m.swarm.garble = ^message[len(message)-1], false
	}
	m.lanes[lane] = append(m.lanes[lane], letter{to, message})
}

// newSwarm returns members of which the first has made a blob, and is the only one that does not need it.
func newSwarm(t *testing.T, count, size int) (*swarm, Blob) {
	s, data := &swarm{T: t, now: time.Hour}, noise(rand.New(rand.NewPCG(1, 2)), size)
	for i := range count {
		s.members = append(s.members, &member{swarm: s, key: ident.Key{byte(i + 1)}, disk: testkit.Blobs{}, needs: i > 0})
	}
	b := Blob{Identify(data), data}
	for i, m := range s.members {
		m.start()
		m.Stagger(max(i-1, 0), count-1)
		m.Keep(b.ID, s.members[0].key)
	}
	s.members[0].Hold([]Blob{b})
	return s, b
}

// start gives a member a new Store on the same disk.
func (m *member) start() {
	var err error
	m.Store, err = Open(Config{Owner: m, Files: Files{Disk: m.disk, PieceBytes: testPiece}, FlightBytes: 128 * testPiece})
	testkit.Must(m.swarm, err)
	m.jobs, m.lanes = nil, [wire.Lanes][]letter{}
	for _, other := range m.swarm.members {
		if other != m && other.Store != nil {
			for lane := range other.lanes {
				other.lanes[lane] = slices.DeleteFunc(other.lanes[lane], func(l letter) bool { return l.to == m.key })
			}
			other.Lose(m.key)
			other.Meet(m.key)
			m.Meet(other.key)
		}
	}
}

func (s *swarm) tick() {
	s.now += 10 * time.Millisecond
	for _, m := range s.members {
		for ; len(m.jobs) > 0 && !m.stalled; m.jobs = m.jobs[1:] {
			m.jobs[0]()
		}
		m.Poll()
		pieces := m.lanes[wire.Pieces][:min(len(m.lanes[wire.Pieces]), 1)]
		for _, l := range slices.Concat(m.lanes[wire.Ordinary], pieces) {
			to, in := s.members[l.to[0]-1], wire.NewReader(l.message)
			if len(l.message) >= testPiece {
				m.sent, to.received = m.sent+len(l.message)/testPiece, to.received+len(l.message)/testPiece
			}
			to.Receive(m.key, &in)
		}
		m.lanes[wire.Ordinary], m.lanes[wire.Pieces] = nil, m.lanes[wire.Pieces][len(pieces):]
	}
}

func (s *swarm) until(what string, done func() bool) {
	s.Helper()
	for ticks := 0; !done(); ticks++ {
		if s.tick(); ticks > 5000 {
			s.Fatalf("waited in vain for %s", what)
		}
	}
}

func (s *swarm) untilSealed(b Blob) {
	s.Helper()
	for _, m := range s.members[1:] {
		s.until("a seal", func() bool { return m.Sealed(b.ID) })
		if data, _ := m.Get(b.ID); !bytes.Equal(data, b.Data) {
			s.Fatal("what is sealed is not the blob")
		}
	}
}

func TestPullersShareWhatTheMakerSends(t *testing.T) {
	const pieces = 256
	s, b := newSwarm(t, 5, pieces*testPiece)
	s.untilSealed(b)
	if sent := s.members[0].sent; sent > 2*pieces {
		t.Errorf("the maker sent %d pieces to give four others %d each", sent, pieces)
	}
	for _, m := range s.members[1:] {
		if m.received > pieces+pieces/16 {
			t.Errorf("a member received %d pieces for %d", m.received, pieces)
		}
	}
}

func TestATransferNeverGoesBackwards(t *testing.T) {
	const pieces = 256
	s, b := newSwarm(t, 2, pieces*testPiece)
	maker, holder := s.members[0], s.members[1]
	for part := 1; part < 8; part++ {
		s.until("progress", func() bool { return holder.Progress(b.ID) >= part*b.Size/8 })
		if part%2 == 0 {
			maker.start()
			maker.Hold([]Blob{b})
		} else {
			holder.start()
			holder.Keep(b.ID, maker.key)
		}
	}
	// Each restart of the holder may lose the one message that it had yet to write.
	if s.untilSealed(b); holder.received > pieces+4*askPieces {
		t.Errorf("%d pieces travelled for %d", holder.received, pieces)
	}
}

func TestABlobThatDoesNotMatchItsHashIsFetchedAgain(t *testing.T) {
	s, b := newSwarm(t, 2, 8*testPiece)
	s.garble = true
	f := s.members[1].Fetch(b.ID)
	if s.untilSealed(b); !bytes.Equal(f.Data, b.Data) || s.members[1].received != 16 {
		t.Errorf("after %d pieces, the reader got %d bytes", s.members[1].received, len(f.Data))
	}
}

func TestTwoDamagedCopiesMendEachOther(t *testing.T) {
	s, b := newSwarm(t, 3, 8*testPiece+1)
	s.untilSealed(b)
	for i, m := range s.members {
		if m.start(); i > 0 {
			m.disk[b.fileName()].Data[i*testPiece]++
		}
	}
	f := s.members[1].Fetch(b.ID)
	s.members[2].Fetch(b.ID)
	s.until("the fetch", func() bool { return f.Data != nil })
	if s.untilSealed(b); !bytes.Equal(f.Data, b.Data) || s.members[1].damaged != 1 {
		t.Errorf("the reader got %d bytes, and damage was noticed %d times", len(f.Data), s.members[1].damaged)
	}
}

func TestAFileStaysWhileItIsKeptPinnedOrWanted(t *testing.T) {
	s, b := newSwarm(t, 2, 64*testPiece)
	s.untilSealed(b)
	reader, holder := s.members[0], s.members[1]
	stays := func(why string) {
		t.Helper()
		holder.Sweep()
		if s.tick(); !holder.Sealed(b.ID) {
			t.Fatalf("the file went, though it is %s", why)
		}
	}
	stays("kept")
	unpin := holder.Pin([]ID{b.ID})
	holder.needs = false
	stays("pinned")
	reader.start()
	f := reader.Fetch(b.ID)
	s.tick()
	unpin()
	stays("wanted")
	s.until("its removal", func() bool { return len(holder.disk) == 0 })
	if !bytes.Equal(f.Data, b.Data) || len(reader.disk) > 0 {
		t.Errorf("the reader got %d bytes, and has %d files", len(f.Data), len(reader.disk))
	}
}

func TestAStalledDiskDoesNotHoldUpWhatItsMemberMakes(t *testing.T) {
	s, stored := newSwarm(t, 2, 64*testPiece)
	s.untilSealed(stored)
	reader, holder := s.members[0], s.members[1]
	reader.start()
	holder.start()
	holder.stalled = true
	old := reader.Fetch(stored.ID)
	for range 10 {
		s.tick()
	}
	made := Blob{Identify(stored.Data[1:]), stored.Data[1:]}
	holder.Hold([]Blob{made})
	fresh := reader.Fetch(made.ID)
	s.until("the new blob", func() bool { return fresh.Data != nil })
	holder.stalled = false
	s.until("the stored one", func() bool { return old.Data != nil })
}

func TestMemoryIsBoundedHoweverManyBlobsAreNeeded(t *testing.T) {
	s, last := newSwarm(t, 2, testPiece)
	holder, random := s.members[1], rand.New(rand.NewPCG(3, 4))
	for range 20 {
		data := noise(random, 128*testPiece)
		last = Blob{Identify(data), data}
		s.members[0].Hold([]Blob{last})
		holder.Keep(last.ID, s.members[0].key)
	}
	s.until("the last", func() bool {
		used := 0
		for _, e := range holder.entries {
			used += len(e.data)
		}
		if used > (roomFlights+2)*holder.FlightBytes {
			t.Fatalf("%d bytes are in memory", used)
		}
		return holder.Sealed(last.ID)
	})
}

// purse is a Lender of so many bytes.
type purse int

func (p *purse) Repay(bytes int) { *p += purse(bytes) }
func (p *purse) Lend(bytes int) bool {
	if purse(bytes) > *p {
		return false
	}
	*p -= purse(bytes)
	return true
}

func TestStoresOfOneHostCatchUpInTheMemoryThatTheyShare(t *testing.T) {
	const size = 256 * testPiece
	s, live := newSwarm(t, 5, size)
	shared, data := purse(0), noise(rand.New(rand.NewPCG(5, 6)), size)
	missed := Blob{Identify(data), data}
	s.members[0].Hold([]Blob{missed})
	for _, m := range s.members[1:] {
		m.Arrears = &shared
		m.Keep(missed.ID, ident.Key{})
	}
	s.untilSealed(live) // with nothing to lend

	shared = size
	s.until("all have caught up", func() bool {
		used, lacking := 0, 0
		for _, m := range s.members[1:] {
			if used += len(m.entries[missed.ID].data); !m.Sealed(missed.ID) {
				lacking++
			}
		}
		if used > size {
			t.Fatalf("%d bytes are in memory", used)
		}
		return lacking == 0 && used == 0 && shared == size
	})
}
