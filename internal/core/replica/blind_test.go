package replica

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// The replicas of a trio.
const server, laptop, coop = 1, 2, 3

// trio is two replicas at home and a blind one, with every message and write in the test's hands.
type trio struct {
	*testing.T
	now    time.Duration
	random func() uint64
	seats  [coop + 1]*seat
	events []func()
	// passes says which messages arrive, and may change them.
	passes func(from, to uint64, message []byte) bool
}

// seat is a replica's owner, and its log's disk.
type seat struct {
	disk.Log
	*trio
	id      uint64
	replica *Replica
	state   testkit.Memory
	meta    []byte
	entries []disk.Entry
	// losesEntries stops the disk at the first write that has any.
	losesEntries, stopped bool
}

func openerOf(id uint64) seal.Opener { return seal.OpenerOf([]byte{byte(id)}) }

func newTrio(t *testing.T) *trio { return newTrioAt(t, 6) }

func newTrioAt(t *testing.T, number version.Number) *trio {
	c := &trio{T: t, now: time.Hour, random: rand.New(rand.NewPCG(1, 2)).Uint64}
	state := testkit.Memory{}
	first, err := ledger.New(state, 0, record.Found{Founder: view.Member{Name: "server"}}, 1)
	testkit.Must(t, err)
	v := first.View
	v.Version = number
	v.Members[0].SealKey, v.Holders.Voters = openerOf(server).Reader(), []uint64{server, laptop, coop}
	v.Members = append(v.Members,
		view.Member{ID: laptop, Name: "laptop", Key: ident.Key{laptop}, ReplicaID: laptop, SealKey: openerOf(laptop).Reader()},
		view.Member{ID: coop, Name: "coop", Key: ident.Key{coop}, ReplicaID: coop, Remote: true, Blind: true})
	testkit.Must(t, first.BeginCheckpoint().Write(state))
	for id := uint64(server); id <= coop; id++ {
		s := &seat{trio: c, id: id, state: testkit.Memory{}}
		if c.seats[id] = s; id != coop {
			s.state = maps.Clone(state)
			s.meta = (&meta{replicaID: id, term: first.Term, commit: first.Index, hasState: true}).append(nil, &Witnesses{})
		}
		s.boot()
	}
	c.elect(server, everything)
	if base := c.at(coop).Base(); base.Index == 0 {
		t.Fatal("the blind replica got no base")
	}
	return c
}

func (c *trio) at(id uint64) *Replica { return c.seats[id].replica }

func (s *seat) boot() {
	var err error
	s.losesEntries, s.stopped = false, false
	s.replica, err = Open(Config{
		Owner: s, Storage: disk.Storage{Log: s, State: s.state}, Boot: s.random(), Witnesses: &Witnesses{}, CheckpointBytes: 1 << 20, ChunkBytes: 256, AppendBytes: 1,
		Seals: Seals{IsBlind: func(id uint64) bool { return id == coop }, Opener: openerOf(s.id), Random: s.random},
	})
	testkit.Must(s.T, err)
	if s.replica.ReplicaID() == 0 {
		s.replica.TakeBlind(coop)
	}
	s.replica.Start()
}

func (s *seat) Now() time.Duration                             { return s.now }
func (s *seat) Go(work, then func())                           { s.events = append(s.events, work, then) }
func (s *seat) Post(f func())                                  { s.events = append(s.events, f) }
func (*seat) Strain() Strain                                   { return Strain{} }
func (*seat) Reaches(uint64) bool                              { return true }
func (*seat) Supplies(uint64) bool                             { return true }
func (*seat) Message(int) []byte                               { return nil }
func (*seat) Applied(uint64, record.Result, *record.Rejection) {}
func (*seat) Trim(uint64)                                      {}

func (s *seat) SendTo(to uint64, message []byte, _ bool) {
	s.Post(func() {
		if (to != coop || ForBlind(message)) && s.passes(s.id, to, message) {
			s.at(to).Receive(s.id, message)
		}
	})
}

func (s *seat) Load() (_ []byte, extents []disk.Extent, _ error) {
	for _, e := range s.entries {
		extents = append(extents, disk.Extent{Index: e.Index, Term: e.Term, Size: len(e.Data)})
	}
	return s.meta, extents, nil
}

func (s *seat) Append(b disk.Batch, done func(error)) {
	if s.stopped = s.stopped || s.losesEntries && len(b.Entries) > 0; s.stopped {
		return
	}
	s.entries = slices.DeleteFunc(s.entries, func(e disk.Entry) bool { return b.Reset || len(b.Entries) > 0 && e.Index >= b.Entries[0].Index })
	s.meta, s.entries = b.Meta, append(s.entries, b.Entries...)
	done(nil)
}

func (s *seat) Entries(lo, hi uint64, _ int) ([]disk.Entry, error) {
	return slices.Clone(s.entries[lo-s.entries[0].Index : hi-s.entries[0].Index]), nil
}

func everything(_, _ uint64, _ []byte) bool { return true }

func between(a, b uint64) func(from, to uint64, _ []byte) bool {
	return func(from, to uint64, _ []byte) bool { return from+to == a+b }
}

// run lets a second pass, in which only some messages arrive.
func (c *trio) run(passes func(from, to uint64, message []byte) bool, rounds ...func()) {
	c.passes = passes
	for range 10 {
		for c.now += probeInterval; ; c.events = c.events[1:] {
			for _, round := range rounds {
				round()
			}
			for _, s := range c.seats[server:] {
				s.replica.Advance()
				s.replica.Poll(c.now)
				testkit.Must(c.T, s.replica.Err())
			}
			if len(c.events) == 0 {
				break
			}
			c.events[0]()
		}
	}
}

func (c *trio) elect(id uint64, passes func(from, to uint64, message []byte) bool) {
	c.Helper()
	c.at(id).Campaign(max(c.at(server).Term(), c.at(laptop).Term(), c.at(coop).Term()))
	if c.run(passes); c.at(id).Leading() == 0 {
		c.Fatalf("replica %d was not elected", id)
	}
}

func (c *trio) propose(id uint64, records ...[]byte) {
	entry := record.BeginEntry(nil, int64(c.now), 0)
	for _, rec := range records {
		entry = wire.AppendBytes(entry, rec)
	}
	c.at(id).Propose(entry)
}

// fetch has the laptop fetch for a second, and returns the last failure.
func (c *trio) fetch(passes func(from, to uint64, message []byte) bool) (failure error) {
	c.run(passes, func() {
		if _, err := c.at(laptop).Fetch(c.at(coop).SavedView().Body, coop, c.at(coop).Last()); err != nil {
			failure = err
		}
	})
	c.at(laptop).EndFetch()
	return failure
}

// The laptop's fetch replaces an entry that the server, which still leads, has counted on. The server's next heartbeat says that this index is committed.
func TestAFetchBeneathALivingLeaderMakesNoSecondHistory(t *testing.T) {
	c := newTrio(t)
	c.propose(server)
	c.run(between(0, 0))
	first := c.at(server).Last()

	c.seats[laptop].losesEntries = true // so its term's first entry reaches only the blind replica
	c.elect(laptop, between(laptop, coop))
	c.seats[laptop].boot()
	second := c.at(coop).Last()

	c.elect(server, func(from, to uint64, _ []byte) bool {
		return from+to == server+laptop && (from == laptop || c.at(laptop).End() != first)
	})
	if first.Index != second.Index || first == second || c.at(laptop).Last() != first || c.at(server).Matched(laptop) != first.Index {
		t.Fatalf("the script has gone astray: the logs end at %v, %v and %v", first, c.at(laptop).Last(), second)
	}
	testkit.Must(t, c.fetch(between(laptop, coop)))
	if c.at(laptop).Last() != second {
		t.Fatalf("the fetch ended at %v", c.at(laptop).Last())
	}

	c.run(between(server, coop))
	c.run(func(_, to uint64, message []byte) bool {
		return to == laptop && pb.MessageType(message[1]) == pb.MsgHeartbeat
	})
	if c.at(server).Ledger().Index <= first.Index {
		t.Fatal("the server has committed nothing")
	}
	if applied := c.at(laptop).Ledger(); applied.Index == second.Index && applied.Term == second.Term {
		t.Fatalf("two histories: the server has applied %v, and the laptop %v", first, second)
	}
}

func TestAFetchTakesNoByteThatTheHomeDidNotSeal(t *testing.T) {
	for name, prepare := range map[string]func(*trio){
		"an entry": func(*trio) {},
		"a base":   func(c *trio) { c.at(server).CheckpointBytes = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTrio(t)
			before := c.at(laptop).Last()
			prepare(c)
			for range 50 {
				c.propose(server)
			}
			c.run(between(server, coop))
			if base := c.at(coop).Base(); (base.Index > before.Index) != (name == "a base") {
				t.Fatalf("the base is at %v", base)
			}
			failure := c.fetch(func(from, to uint64, message []byte) bool {
				if from == coop {
					message[len(message)-1] ^= 1
				}
				return from+to == laptop+coop
			})
			if !errors.Is(failure, seal.ErrDamaged) || c.at(laptop).Last() != before {
				t.Fatalf("the log went from %v to %v, with %v", before, c.at(laptop).Last(), failure)
			}
			testkit.Must(t, c.fetch(between(laptop, coop)))
			c.elect(laptop, between(laptop, coop))
		})
	}
}

func TestAnAppendFromABlindReplicaIsIgnored(t *testing.T) {
	c := newTrio(t)
	last := c.at(laptop).Last()
	forged := &pb.Message{
		Type: pb.MsgApp.Enum(), To: new(uint64(laptop)), Term: new(last.Term + 1), Index: &last.Index, LogTerm: &last.Term,
		Entries: []*pb.Entry{{Term: new(last.Term + 1)}},
	}
	c.at(laptop).Receive(coop, appendMessage([]byte{kindRaft}, forged))
	if c.run(between(0, 0)); c.at(laptop).Last() != last {
		t.Fatal("the entry was taken")
	}
}

func TestABlindReplicaTakesNoEntryAheadOfItsCover(t *testing.T) {
	c := newTrio(t)
	last := c.at(coop).Last()
	covers := 0
	c.elect(laptop, func(_, _ uint64, message []byte) bool {
		if covers <= 3 && c.at(coop).End() != last {
			t.Fatal("it has an entry whose key it lacks")
		}
		if message[0] == kindCover {
			covers++
		}
		return message[0] != kindCover || covers > 3
	})
	if c.at(coop).Last() != c.at(laptop).Last() {
		t.Fatal("the cover was not sent again")
	}
}

// Entries that follow the new reader's record are sent before the leader has applied that.
func TestANewReaderOpensAllThatIsKeptAndAFormerOneNothing(t *testing.T) {
	c := newTrio(t)
	heir := openerOf(9)
	update := &record.Update{Name: "laptop", SealKey: heir.Reader()}
	c.propose(server, c.at(server).Ledger().Encode(record.Command{Update: update}))
	c.run(everything, func() {
		if r := c.at(server); r.End().Index < 40 {
			c.propose(server)
		}
	})
	c.propose(server)
	c.run(everything)
	c.seats[coop].boot()
	var envelopes []seal.Envelope
	stored, err := readVault(c.seats[coop].state, &c.at(coop).meta, func(e seal.Envelope) { envelopes = append(envelopes, e) })
	testkit.Must(t, err)
	for reader, opens := range map[*seal.Opener]bool{&heir: true, new(openerOf(laptop)): false} {
		ring, entries := seal.NewRing(stored.outline.Body, *reader), 0
		for _, envelope := range envelopes {
			if err := ring.Add(envelope); (err == nil) != opens {
				t.Fatalf("an envelope gave %v", err)
			}
		}
		for _, entry := range c.seats[coop].entries {
			if entry.Index > stored.base.Index {
				if err := openEntry(ring, fromDisk(entry)); (err == nil) != opens {
					t.Fatalf("entry %d gave %v", entry.Index, err)
				}
				entries++
			}
		}
		if entries == 0 {
			t.Fatal("no entry follows the base")
		}
	}
}

// A holder whose disk was lost has its vote again before it has any state, and the base may be from before its time.
func TestAReplicaThatHasNoStateFetchesAll(t *testing.T) {
	c := newTrio(t)
	c.propose(server)
	c.run(everything)
	const heir = 40
	r := c.at(laptop)
	r.Take(heir)
	c.run(between(0, 0))
	r.Start()
	testkit.Must(t, c.fetch(between(laptop, coop)))
	if r.Ledger() == nil || r.Last() != c.at(coop).Last() {
		t.Fatalf("its log ends at %v", r.Last())
	}
}
