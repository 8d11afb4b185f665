package ledger

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/former"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

const (
	// Neighbouring chunks are stored as one, up to this size and this spread in time.
	storedChunkBytes = 64 << 10
	storedChunkSpan  = int64(time.Second)
	// storedPartBytes is the most under one key. The store copies a value several times over.
	storedPartBytes = 512 << 10
	// maxPointDeletes is where one range deletion, which slows later reads, becomes the cheaper.
	maxPointDeletes = 64
)

// storedMetadata is the record that makes a checkpoint whole.
type storedMetadata struct {
	// Format follows the Body's version, so that a host can go back for as long as that has not risen.
	Format   version.Number  `json:"format"`
	Index    uint64          `json:"index"`
	Term     uint64          `json:"term"`
	Metadata *judge.Metadata `json:"books"`
	Stocks   []stock         `json:"stocks"`
	Broker   brokerBytes     `json:"broker,omitzero"`
	Paged    paging          `json:"paged,omitempty"`
}

// Open loads the checkpoint in one area of state.
func Open(state disk.Reader, area byte) (*Ledger, error) {
	return OpenUpTo(version.Newest, state, area)
}

// OpenUpTo is Open for a member that can work at no version above newest. The Ledger fails with version.TooNew if it meets one.
func OpenUpTo(newest version.Number, state disk.Reader, area byte) (*Ledger, error) {
	l := newLedger(state, area)
	l.newest = newest
	stored := storedMetadata{Metadata: &l.Metadata}
	text := l.get(folder{kind: metadataKeys}, nil)
	if l.err != nil {
		return nil, l.err
	}
	err := wire.StrictJSON(text, &stored)
	if unknown := err; err != nil {
		// Formats from before versions have fields that are no longer read.
		if err = json.Unmarshal(text, &stored); err == nil && stored.Format > former.LastFormat && stored.Format <= newest {
			return nil, fmt.Errorf("a later build of Bodyline wrote this checkpoint, so install that: %w", unknown)
		}
	}
	if stored.Format > newest {
		return nil, version.TooNew{Needed: stored.Format, Newest: newest}
	}
	if err == nil && !l.View.Program.IsZero() {
		l.Graph, err = graph.Decode(l.Source())
	}
	l.loadParcels()
	switch {
	case l.err != nil:
		return nil, l.err
	case err != nil:
		return nil, fmt.Errorf("%w: checkpoint: %w", disk.ErrDamaged, err)
	case l.Graph.Hash != l.View.Program || len(l.Accounts) != len(l.Graph.Nodes) || len(l.Cursors) != len(l.Graph.Edges) ||
		len(l.Flows) != len(l.Graph.Streams) || len(stored.Stocks) != len(l.Flows):
		return nil, fmt.Errorf("%w: the checkpoint does not match its program", disk.ErrDamaged)
	}
	// The copy is without the room that decoding left to grow in.
	l.Metadata, l.stocks, l.broker = l.Clone(savedShelf{l}), make([]*stock, len(stored.Stocks)), stored.Broker
	l.paged, l.next = stored.Paged, stored.Paged
	l.Index, l.Term, l.heard = stored.Index, stored.Term, make([][]byte, len(l.stocks))
	for stream := range stored.Stocks {
		s := &stored.Stocks[stream]
		if l.heard[stream], s.Heard = s.Heard, nil; !reflect.ValueOf(s).Elem().IsZero() {
			*l.stockOf(stream) = *s
		}
		if stored.Format <= former.LastFormat {
			l.stockOf(stream).FormerThrough = l.Flows[stream].Head
			l.countFormerMessage(stream)
		}
	}
	if stored.Format >= SegmentsSince {
		l.getJSON(segmentsFolder, nil, &l.segments)
	}
	l.loadUses()
	l.findDroppedLenders()
	l.measureDoubts()
	return l, l.err
}

func newLedger(state disk.Reader, area byte) *Ledger {
	l := &Ledger{newest: version.Newest, keys: keys{state: state, area: area}, stocks: make([]*stock, 1), heard: make([][]byte, 1)}
	l.uses, l.blobs = map[folder]map[string]blob.ID{}, map[blob.ID]*usedBlob{}
	l.Metadata, l.lenders = judge.New(savedShelf{l}), map[folder]*lender{}
	return l
}

// Checkpoint is everything that changed up to one log position, ready to be written.
type Checkpoint struct {
	Index, Term uint64

	keys     keys
	metadata []byte
	streams  []streamChange
	parcels  []disk.Change
	dropped  []folder
	unused   []blob.ID
	implied  int
}

type streamChange struct {
	folder folder
	// stock is only for EndCheckpoint.
	stock *stock
	// The values after cleared, up to floor, are deleted; add, which starts at offset, is stored.
	cleared, floor uint64
	add            []record.Chunk
	offset         int64
	hasOrigins     bool
}

// Unstored is about how many bytes a checkpoint would write now, besides Rewritten. Held is quicker, but also counts each
// earlier value of a key, and the values that are kept only for watchers.
func (l *Ledger) Unstored() (total int) {
	l.file()
	for _, changed := range l.fresh.all() {
		for key, value := range changed {
			total += len(key) + len(value)
		}
	}
	for stream, s := range l.eachStock {
		total += int(sizeOf(s.recent.from(l.spareThrough(stream) + 1)))
	}
	for _, f := range l.discardedLenders() {
		total += int(sizeOf(l.unstoredIn(f).list))
	}
	return total
}

// BeginCheckpoint freezes the changes so far. One checkpoint is written at a time.
func (l *Ledger) BeginCheckpoint() *Checkpoint {
	l.file()
	l.forgetSegments()
	parcels, unused := l.stowParcels(), l.beginDropping()
	l.next, _ = l.choosePages()
	l.turnOver()
	l.reviewLenders()
	lent := l.endLoans()
	c := &Checkpoint{Index: l.Index, Term: l.Term, keys: l.keys, parcels: parcels, dropped: l.takeDropped(lent), unused: unused, implied: l.Implied}
	stocks := make([]stock, len(l.stocks))
	for stream, s := range l.eachStock {
		change := s.changeIn(l.streamFolder(stream), l.spareThrough(stream), l.Graph.HasOrigins(stream))
		change.floor = min(l.Gone(stream), s.Stored)
		if unlent, lends := lent[change.folder]; lends {
			change.floor = min(change.floor, unlent)
		}
		stocks[stream] = *s
		change.noteIn(&stocks[stream])
		if len(change.add) > 0 || change.floor > change.cleared {
			c.streams = append(c.streams, change)
		}
	}
	for _, f := range l.discardedLenders() {
		from := l.lenders[f]
		c.streams = append(c.streams, from.changeIn(f, max(from.lentAfter, from.Stored), from.hasOrigins))
	}
	for stream, heard := range l.heard {
		stocks[stream].Heard = heard
	}
	c.metadata = wire.MustJSON(storedMetadata{Format: max(version.Oldest, l.View.Version), Index: l.Index, Term: l.Term, Metadata: &l.Metadata, Stocks: stocks, Broker: l.broker, Paged: l.next})
	return c
}

// ValueBytes is the size of the waiting values that it stores.
func (c *Checkpoint) ValueBytes() (total int64) {
	for _, change := range c.streams {
		total += sizeOf(change.add)
	}
	return total
}

// changeIn stores the values in memory that come after one, and deletes none.
func (s *stock) changeIn(f folder, after uint64, hasOrigins bool) streamChange {
	add := slices.Clone(s.recent.from(after + 1))
	return streamChange{folder: f, stock: s, cleared: s.Cleared, add: add, offset: s.Added - sizeOf(add), hasOrigins: hasOrigins}
}

// noteIn says in a stock what the disk has after the change.
func (c streamChange) noteIn(s *stock) {
	if s.Cleared = max(s.Cleared, c.floor); len(c.add) > 0 {
		s.Stored = c.add[len(c.add)-1].Last()
	}
}

// Write stores the checkpoint atomically. It may run on any goroutine.
func (c *Checkpoint) Write(state disk.State) error {
	k := &c.keys
	changes, err := k.changes(state)
	if err != nil {
		return err
	}
	changes = append(changes, c.parcels...)
	for _, stream := range c.streams {
		deletions, err := c.deletions(state, stream)
		if err != nil {
			return err
		}
		changes = c.appendChunks(append(changes, deletions...), stream)
	}
	for _, f := range c.dropped {
		changes = append(changes, disk.Change{Key: k.path(f, nil), End: k.end(f)})
	}
	changes = append(changes, disk.Change{Key: k.path(folder{kind: metadataKeys}, nil), Value: c.metadata})
	return state.Write(changes)
}

func (c *Checkpoint) deletions(state disk.State, s streamChange) ([]disk.Change, error) {
	if s.floor <= s.cleared {
		return nil, nil
	}
	lo, hi := c.keys.path(s.folder, numberKey(s.cleared+1)), c.keys.path(s.folder, numberKey(s.floor+1))
	var deletions []disk.Change
	err := state.Keys(lo, hi, func(key []byte) bool {
		deletions = append(deletions, disk.Change{Key: bytes.Clone(key)})
		return len(deletions) <= maxPointDeletes
	})
	if len(deletions) > maxPointDeletes {
		deletions = []disk.Change{{Key: lo, End: hi}}
	}
	return deletions, err
}

func (c *Checkpoint) appendChunks(changes []disk.Change, s streamChange) []disk.Change {
	var values, origins []byte
	for rest := s.add; len(rest) > 0; {
		joined, size := rest[0], rest[0].Size()
		n := joinable(rest)
		if n > 1 {
			values, origins = values[:0], origins[:0]
			joined, size = record.Chunk{First: joined.First, Epoch: joined.Epoch, Member: joined.Member}, 0
			for _, next := range rest[:n] {
				joined.Count, joined.Time, values, size = joined.Count+next.Count, next.Time, append(values, next.Values...), size+next.Size()
				if s.hasOrigins { // which keep each one's own time
					origins = next.AppendOrigins(origins)
				}
			}
			joined.Values, joined.Origins = values, origins
		}
		changes = c.storeChunk(changes, s, joined)
		rest, s.offset = rest[n:], s.offset+int64(size)
	}
	return changes
}

// joinable counts the chunks at the start of a list that are stored as one.
func joinable(list []record.Chunk) (n int) {
	for size := 0; n < len(list) && size < storedChunkBytes; n++ {
		next := &list[n]
		if next.Size() >= storedChunkBytes || next.Named() || next.Retry != nil ||
			n > 0 && (next.Epoch != list[0].Epoch || next.First != list[n-1].Last()+1 || next.Time-list[0].Time > storedChunkSpan) {
			break
		}
		size += next.Size()
	}
	return max(n, 1)
}

// storeChunk adds the writes of a stream's next chunk. A large one goes on under longer keys.
func (c *Checkpoint) storeChunk(changes []disk.Change, s streamChange, chunk record.Chunk) []disk.Change {
	key, first := c.keys.path(s.folder, numberKey(chunk.Last())), min(len(chunk.Values), storedPartBytes)
	head := chunk.AppendHeader(wire.AppendInt(make([]byte, 0, first+64), s.offset))
	changes = append(changes, disk.Change{Key: key, Value: append(head, chunk.Values[:first]...)})
	for part := range slices.Chunk(chunk.Values[first:], storedPartBytes) {
		changes = append(changes, disk.Change{Key: slices.Concat(key, numberKey(uint64(first))), Value: part})
		first += len(part)
	}
	return changes
}

// EndCheckpoint follows a successful Write.
func (l *Ledger) EndCheckpoint(c *Checkpoint) {
	l.flushing, l.Implied = overlay{}, l.Implied-c.implied
	l.paged, l.read = l.next, nil
	l.endDropping(c.unused)
	for _, change := range c.streams {
		if s := change.stock; len(change.add) > 0 && change.floor == s.Stored { // nothing older waits
			s.start = storedOffset{change.add[0].First, change.offset}
		}
		change.noteIn(change.stock)
	}
	l.Tidy()
}
