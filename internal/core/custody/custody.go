// Package custody makes a member's blobs follow its replica: it has what is reserved or in use
// fetched, lets the rest be removed, and tells the leader how far that has come.
//
// No blob goes while a reservation that an earlier run may have answered for is still to be applied. The
// caller polls it after the replica has advanced.
package custody

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/leaderstream"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
)

// repairs at most are under way at once, so that new blobs get their turns between them.
const repairs = 8

// Custody is one member's duty to keep blobs. It is the blob.Catalog of its Store.
type Custody struct {
	member *local.Facts
	// saved is nil unless the member has state in a replica that counts.
	saved *ledger.Ledger
	// lacking holds the blobs in use that may not be on the disk, the oldest first.
	lacking []ledger.Use
	// swept is the checkpoint after which files were last removed.
	swept uint64
	// emptied is set once those of a replica that was handed back have been.
	emptied bool
	audit   audit
	famines map[blob.ID]famine
	missing msg.Missing
	untold  untold
}

// untold is holdings that are due on a stream once the log has reached the ledger that they describe.
type untold struct {
	msg.Holdings
	to    *leaderstream.Stream
	saved *ledger.Ledger
	index uint64
}

// New returns a Custody that has yet to look at the replica.
func New(m *local.Facts) *Custody { return &Custody{member: m} }

// Needs implements blob.Catalog.
func (c *Custody) Needs(id blob.ID) bool { return c.current() && c.saved.NeedsBlob(id) }

// Keeps implements blob.Catalog. An earlier run may have answered for any reservation in the log,
// so nothing goes until this one has applied as much.
func (c *Custody) Keeps(id blob.ID) bool {
	return !c.handedBack() && (!c.current() || !c.member.Replica.Replayed() || c.saved.KeepsBlob(id))
}

func (c *Custody) handedBack() bool { return c.member.Replica != nil && c.member.Replica.HandedBack() }

func (c *Custody) current() bool { return c.saved != nil && c.saved == c.member.Saved() }

// Damaged has a blob fetched again.
func (c *Custody) Damaged(id blob.ID) {
	c.lacking = slices.Insert(c.lacking, 0, ledger.Use{ID: id, Since: 1})
}

// Missing describes the blobs that have long been lacking, and that nobody in touch has.
func (c *Custody) Missing() msg.Missing { return c.missing }

// Poll follows the replica, and returns the blobs that have come into use there.
func (c *Custody) Poll() (gained []ledger.Use) {
	m := c.member
	saved := m.Saved()
	if c.handedBack() && !c.emptied {
		m.Blobs.Sweep()
	}
	c.emptied = c.handedBack()
	if saved == nil || m.View().Retired(m.Replica.ReplicaID()) || !m.Active() {
		c.saved, c.lacking, c.famines = nil, nil, nil
		return nil
	}
	gained = saved.GainedBlobs()
	if c.lacking = append(c.lacking, gained...); saved != c.saved {
		c.saved, c.lacking, c.swept, c.audit = saved, saved.Blobs(), 0, audit{}
	}
	if at := m.Replica.Checkpointed(); at != c.swept && m.Replica.Replayed() {
		c.swept = at
		m.Blobs.Sweep()
	}
	c.pollAudit()
	var starved []blob.ID
	if len(saved.Reserved)+len(c.lacking) > 0 {
		starved = c.fetch()
	}
	c.noteStarved(starved)
	return gained
}

// fetch returns the blobs that nobody in touch has.
func (c *Custody) fetch() (starved []blob.ID) {
	m, holders := c.member, c.saved.View.Holders
	replicas := slices.Concat(holders.Voters, holders.Learners)
	m.Blobs.Stagger(max(slices.Index(replicas, m.Replica.ReplicaID()), 0), len(replicas))
	for _, r := range c.saved.Reserved {
		var maker ident.Key
		if member := c.saved.View.Member(r.Maker); member != nil {
			maker = member.Key
		}
		if c.hasRoom(r.ID) {
			m.Blobs.Keep(r.ID, maker)
		}
	}
	// One that nobody in touch has must not hold up the rest.
	begun, bytes, looked, kept := 0, 0, 0, 0
	for ; looked < len(c.lacking) && begun < repairs && bytes < m.Tuning.FlightBytes; looked++ {
		use := c.lacking[looked]
		if c.has(use) {
			continue
		}
		if c.lacking[kept], kept = use, kept+1; !c.hasRoom(use.ID) {
			continue
		}
		if m.Blobs.Keep(use.ID, ident.Key{}); m.Blobs.Starved(use.ID) {
			starved = append(starved, use.ID)
		} else {
			begun, bytes = begun+1, bytes+use.Size
		}
	}
	c.lacking = slices.Delete(c.lacking, kept, looked)
	return starved
}

func (c *Custody) hasRoom(id blob.ID) bool {
	return credit.Fits(int64(id.Size)*int64(c.member.Tuning.DiskScale), c.member.Condition.DiskFree)
}

func (c *Custody) has(use ledger.Use) bool {
	return c.member.Blobs.Sealed(use.ID) || !c.saved.UsesBlob(use.ID)
}

// Lacking returns the size of the blobs in use, and of the segments, that the disk is without.
func (c *Custody) Lacking() (bytes int64) {
	if r := c.member.Replica; r != nil {
		bytes = r.LackedBytes()
	}
	for _, use := range c.lacking {
		if c.current() && !c.has(use) {
			bytes += int64(use.Size)
		}
	}
	return bytes
}

// Installing reports whether the disk lacks blobs that were in use before it had its state, or were damaged, and are to be had. Segments count likewise.
func (c *Custody) Installing() bool {
	return c.lacksSegments() || len(c.lacking) > 0 && c.lacking[0].Since == 1 && !c.missing.Only
}

func (c *Custody) lacksSegments() bool {
	return c.member.Replica != nil && c.member.Replica.LacksSegments()
}

// Tell sends the leader the member's holdings, if they are not those that it was last told, and returns them.
// A leader's ledger may be ahead of its log. Holdings then wait for that, or a restart would remove the blobs that they answer for.
func (c *Custody) Tell(to *leaderstream.Stream, told msg.Holdings) msg.Holdings {
	u := &c.untold
	waited := u.to == to && c.current() && u.saved == c.saved
	if !waited {
		if *u = (untold{Holdings: c.holdings()}); !c.isNews(u.Holdings, told) {
			return told
		}
		if c.current() {
			u.to, u.saved, u.index = to, c.saved, c.saved.Index
		}
	}
	if u.to != nil && u.index > c.member.Replica.Last().Index {
		return told
	}
	if told, *u = u.Holdings, (untold{}); waited {
		c.member.WakeAt(c.member.Now) // There may be more by now.
	}
	to.PutJSON(msg.UpHoldings, 0, told)
	return told
}

func (c *Custody) holdings() (h msg.Holdings) {
	if c.current() {
		h.ReplicaID, h.Missing = c.member.Replica.ReplicaID(), c.missing
		// Only a change of holders waits for this, and telling it at every plan would wake the leader.
		if c.audited() {
			h.Height = c.saved.View.Height
		}
		if len(c.lacking) > 0 {
			h.LacksSince = c.lacking[0].Since
		}
		// The leader always has the segments, so they are never given up as missing.
		if c.lacksSegments() {
			h.LacksSegments, h.LacksSince, h.Missing.Only = true, 1, false
		}
		for _, r := range c.saved.Reserved {
			if c.member.Blobs.Sealed(r.ID) {
				h.Reserved = append(h.Reserved, r.Number)
			}
		}
	}
	return h
}

func (c *Custody) isNews(h, told msg.Holdings) bool {
	// A reservation that has ended need not be taken back.
	differs := c.current() && slices.ContainsFunc(c.saved.Reserved, func(r judge.Reservation) bool { return h.Has(r.Number) != told.Has(r.Number) })
	return differs || h.Height != told.Height || h.LacksSince != told.LacksSince || h.LacksSegments != told.LacksSegments || h.Missing != told.Missing ||
		h.ReplicaID != told.ReplicaID && told.ReplicaID != 0
}
