package replica

import (
	"errors"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const thief = 9

// newTrioWithAThief has one more member, which is about to be removed.
func newTrioWithAThief(t *testing.T) *trio {
	c := newTrioAt(t, view.CountersignVersion)
	for id := uint64(server); id <= laptop; id++ {
		l := c.at(id).Ledger()
		v := *l.View
		v.Members = append(v.Members[:coop:coop], view.Member{ID: thief, Name: "thief", Key: ident.Key{thief}, SealKey: openerOf(thief).Reader(), Retiring: true})
		l.View = &v
	}
	c.propose(server)
	c.run(everything)
	return c
}

// removeThief does what a leader does, and has one more entry follow each record at once.
func (c *trio) removeThief(passes func(from, to uint64, message []byte) bool) {
	for _, command := range []record.Command{{Remove: new(view.MemberID(thief))}, {Update: &record.Update{Name: "coop", Countersign: ident.Hash{7}}}} {
		c.at(server).SealAfter(command)
		c.propose(server, c.at(server).Ledger().Encode(command))
		c.propose(server)
		c.run(passes)
	}
	if c.at(server).Ledger().View.Countersign() != (ident.Hash{7}) {
		c.Fatal("the countersign is not saved")
	}
}

// requireProven checks the blind replica's last entries.
func (c *trio) requireProven(count int) {
	c.Helper()
	body, entries := c.at(coop).SavedView().Body, c.seats[coop].entries
	for _, entry := range entries[len(entries)-count:] {
		id, _ := seal.KeyOf(entry.Data[1:])
		envelope, err := readEnvelope(c.seats[coop].state, id)
		testkit.Must(c.T, err)
		ring := seal.NewRing(body, openerOf(server))
		ring.Require(ident.Hash{7})
		if err, stolen := ring.Add(envelope), seal.NewRing(body, openerOf(thief)).Add(envelope); err != nil || stolen == nil {
			c.Fatalf("entry %d gives a member %v, and the thief %v", entry.Index, err, stolen)
		}
	}
}

// See journal/countersigns.md.
func TestAFetchTakesNoEntryThatARemovedMemberCouldHaveSealed(t *testing.T) {
	for name, keyOf := range map[string]func(*trio) (*seal.Key, seal.Envelope){
		"under its own key": func(c *trio) (*seal.Key, seal.Envelope) {
			v := c.at(server).Ledger().View
			return seal.Draw(v.Body, seal.AudienceOf(v), c.random)
		},
		"under a leader's earlier key": func(c *trio) (*seal.Key, seal.Envelope) {
			return c.at(server).sealing.key, c.at(server).sealing.envelope
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTrioWithAThief(t)
			key, envelope := keyOf(c)
			c.removeThief(everything)
			c.requireProven(1)
			c.now += commitDelay
			c.run(everything)
			before := c.at(laptop).Last()

			s := &c.at(server).sealing // The leader stands in for the thief.
			s.key, s.envelope = key, envelope
			c.propose(server)
			c.run(between(server, coop))
			if err := c.fetch(between(laptop, coop)); !errors.Is(err, seal.ErrUnproven) || c.at(laptop).Last() != before {
				t.Fatalf("the log went from %v to %v, with %v", before, c.at(laptop).Last(), err)
			}
		})
	}
}

func TestALeaderThatHasYetToApplyACountersignProvesIt(t *testing.T) {
	c := newTrioWithAThief(t)
	c.removeThief(func(_, to uint64, message []byte) bool {
		if kind := pb.MessageType(message[1]); to == laptop && message[0] == kindRaft && (kind == pb.MsgApp || kind == pb.MsgHeartbeat) {
			message[6] = 0 // the commit index
		}
		return true
	})
	if r := c.at(laptop); r.Ledger().View.Member(thief) == nil || r.Last() != c.at(server).Last() {
		t.Fatal("the script has gone astray")
	}
	c.elect(laptop, between(laptop, coop))
	c.requireProven(1)

	r := c.at(server)
	r.RaiseTerm(c.at(coop).Term())
	c.run(between(server, coop), func() {
		_, err := r.Fetch(r.Ledger().View.Body, coop, c.at(coop).Last())
		testkit.Must(t, err)
	})
	if r.Last() != c.at(coop).Last() {
		t.Fatalf("the fetch ended at %v", r.Last())
	}
}

// mute is a log that gives no entry, and no error.
type mute struct{ disk.Log }

func (mute) Entries(_, _ uint64, _ int) ([]disk.Entry, error) { return nil, nil }

func TestALeaderThatCannotReadItsUnappliedEntriesFails(t *testing.T) {
	c := newTrio(t)
	r := c.at(laptop)
	r.PostponeApplying(true)
	c.propose(server)
	c.run(between(server, laptop))
	r.log.disk, r.log.cache, r.leading = mute{}, nil, r.Term()+1
	if r.readUnapplied() || !errors.Is(r.Err(), disk.ErrDamaged) {
		t.Errorf("the replica has %v", r.Err())
	}
}
