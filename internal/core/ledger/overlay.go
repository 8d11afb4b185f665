package ledger

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// overlay holds the changes to stored keys that no checkpoint has yet. Most replicas never read
// them before the checkpoint, so a step's writes are only copied to the end of one list, as the log has
// them. The first read of any state or timer does the indexing.
type overlay struct {
	// blocks hold runs: a folder, and some writes to it. A checkpoint may be reading them, and touches nothing else.
	blocks [][]byte
	bytes  int
	// latest has the runs before byte at of this block, and all that were not from steps.
	latest    changedKeys
	block, at int
	// unindexed is the bytes of the writes that it lacks.
	unindexed int
	// states has a bit for each account whose state has been written, in words of 64, so that a program's are in a line or two.
	states map[uint64]uint64
	// sliceAt is when the next slice may be indexed at leisure.
	sliceAt time.Duration
	// sorted has the keys of the folders that are read a page at a time, again and again.
	sorted map[folder]*sortedKeys
}

// changedKeys gives each key's last value, which is empty for a deletion. Both point into blocks.
type changedKeys map[uint64]map[string][]byte

// Blocks grow with the overlay, so that a quiet Body's are small.
const leastBlockBytes, mostBlockBytes = 256, 64 << 10

// sliceBytes take about a tenth of a millisecond to index, and leisureBytes under one, which a host spends once in a sliceInterval at most.
// In smaller doses it would find each key out of the cache.
const sliceBytes, leisureBytes, sliceInterval = 16 << 10, 128 << 10, 400 * time.Millisecond

func (f folder) number() uint64 { return f.id<<8 | uint64(f.kind) }

func folderOf(number uint64) folder { return folder{byte(number), number >> 8} }

func (f folder) takesSteps() bool { return f.kind == stateKeys || f.kind == timerKeys }

func (o *overlay) write(f folder, writes []byte) {
	last := len(o.blocks) - 1
	if need := len(writes) + 2*binary.MaxVarintLen64; last < 0 || need > cap(o.blocks[last])-len(o.blocks[last]) {
		o.blocks, last = append(o.blocks, make([]byte, 0, max(need, min(max(o.bytes, leastBlockBytes), mostBlockBytes)))), last+1
	}
	before := len(o.blocks[last])
	o.blocks[last] = wire.AppendBytes(binary.AppendUvarint(o.blocks[last], f.number()), writes)
	o.bytes += len(o.blocks[last]) - before
	writes = o.blocks[last][len(o.blocks[last])-len(writes):]
	if !f.takesSteps() {
		o.latest.index(f.number(), writes)
		o.keepSorted(f, writes)
		return
	}
	if o.unindexed += len(writes); f.kind == stateKeys && !o.hasChanged(f.id) {
		if o.states == nil {
			o.states = map[uint64]uint64{}
		}
		o.states[f.id/64] |= 1 << (f.id % 64)
	}
}

// dropIfAlone frees the block of a value that has been replaced, if it was put by itself and is too large to share that.
func (o *overlay) dropIfAlone(value []byte) {
	if len(value) < mostBlockBytes {
		return
	}
	i := slices.IndexFunc(o.blocks, func(block []byte) bool { return &block[len(block)-1] == &value[len(value)-1] })
	o.bytes -= len(o.blocks[i])
	if o.blocks = slices.Delete(o.blocks, i, i+1); i < o.block {
		o.block--
	} else if i == o.block {
		o.at = 0
	}
}

// changed returns a folder's keys, which must not be modified.
func (o *overlay) changed(f folder) map[string][]byte {
	for f.takesSteps() && o.indexSome(math.MaxInt) {
	}
	return o.latest[f.number()]
}

// indexSome takes about so many bytes of steps' writes into latest, and reports false if there were none.
func (o *overlay) indexSome(bytes int) bool {
	if o.unindexed == 0 {
		return false
	}
	runs := map[uint64][][]byte{}
	for bytes > 0 && o.unindexed > 0 {
		if o.at == len(o.blocks[o.block]) {
			o.block, o.at = o.block+1, 0
		}
		r := wire.NewReader(o.blocks[o.block][o.at:])
		number, writes := r.Uint(), r.Bytes()
		if o.at = len(o.blocks[o.block]) - len(r.Rest()); folderOf(number).takesSteps() { // write has indexed the others
			runs[number] = append(runs[number], writes)
			bytes, o.unindexed = bytes-len(writes), o.unindexed-len(writes)
		}
	}
	var sifter sifter
	for number, own := range runs {
		sifter.index(o.latest.of(number), own)
	}
	return true
}

// PrepareReads does a little of the work that the first read of state would, and reports false once none is left.
func (l *Ledger) PrepareReads() bool {
	return l.fresh.indexSome(sliceBytes) || l.flushing.indexSome(sliceBytes)
}

// PrepareReadsAtLeisure indexes now and then, once so much has changed that the first read could take a while.
func (l *Ledger) PrepareReadsAtLeisure(now time.Duration) {
	if o := &l.fresh; o.unindexed >= leisureBytes && now >= o.sliceAt {
		o.sliceAt = now + sliceInterval
		o.indexSome(leisureBytes)
	}
}

// runsOf lists each folder's writes, in order.
func runsOf(blocks [][]byte) map[uint64][][]byte {
	runs := map[uint64][][]byte{}
	for _, block := range blocks {
		prefetch.Slice(block)
		for r := wire.NewReader(block); r.More(); {
			number := r.Uint()
			runs[number] = append(runs[number], r.Bytes())
		}
	}
	return runs
}

// keysOf is changed for a folder with these runs. It changes nothing in o, whose index the loop may be completing.
func (o *overlay) keysOf(number uint64, runs [][]byte) map[string][]byte {
	if o.unindexed == 0 {
		return o.latest[number]
	}
	if !folderOf(number).takesSteps() {
		var again changedKeys
		for _, writes := range runs {
			again.index(number, writes)
		}
		return again[number]
	}
	keys := map[string][]byte{}
	new(sifter).index(keys, runs)
	return keys
}

// all returns every folder's keys, which must not be modified. It changes nothing in o.
func (o *overlay) all() changedKeys {
	all := changedKeys{}
	for number, runs := range runsOf(o.blocks) {
		all[number] = o.keysOf(number, runs)
	}
	return all
}

// hasChanged reports whether an account's state has been written.
func (o *overlay) hasChanged(account uint64) bool { return o.states[account/64]>>(account%64)&1 != 0 }

// of returns one folder's keys, to add to.
func (c *changedKeys) of(number uint64) map[string][]byte {
	if *c == nil {
		*c = changedKeys{}
	}
	keys := (*c)[number]
	if keys == nil {
		keys = map[string][]byte{}
		(*c)[number] = keys
	}
	return keys
}

// index takes in one folder's writes.
func (c *changedKeys) index(number uint64, writes []byte) {
	keys, once := c.of(number), folderOf(number).isWrittenOnce()
	for key, value := range record.EachWrite(writes) {
		if once && len(value) == 0 && len(keys[string(key)]) > 0 { // It has come and gone, so nothing beneath has it.
			delete(keys, string(key))
		} else {
			keys[wire.View(key)] = value
		}
	}
}
