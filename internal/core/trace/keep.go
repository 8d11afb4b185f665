package trace

import (
	"hash/crc32"
	"slices"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

const (
	// Burst is the most values that may come at once and still be traced.
	Burst = 100
	// A hop has the sides of its component's first mostSides slots.
	mostSides = 4
	// A wait that finds no room looks at so many others.
	sweptWaits = 8
)

// keeper files the notes of one step.
type keeper struct {
	*judge.Metadata
	store Store
	host  string
	// share is in bytes. See Begin.
	share uint64
	note  Note
	// fresh has the chains of the step's own values, which are in memory.
	fresh           map[place]Chain
	memory, scratch []byte
	// tally is that of the note's account, if counted is set.
	account uint64
	tally   tally
	counted bool
}

type place struct {
	stream int
	seq    uint64
}

var spareKeepers = sync.Pool{New: func() any { return &keeper{fresh: map[place]Chain{}} }}

// Begin starts the notes of a step. Each component may use about share bytes for its longest list, and as many for its waits and each backlog.
func Begin(dst []byte, share int) []byte { return wire.AppendUint(dst, uint64(share)) }

// Keep files the notes of a member's step, which the Metadata has just accepted. It stops at any that makes no sense.
func Keep(m *judge.Metadata, store Store, member view.MemberID, notes []byte) {
	each(m, store, member, notes, (*keeper).file)
}

// Forgo is Keep for a replica that stores no chains. It still notes their gaps, since another may get a copy of its state.
func Forgo(m *judge.Metadata, store Store, notes []byte) {
	each(m, store, 0, notes, func(k *keeper) {
		if n := &k.note; n.Facts.Has(Gap|Filled) || len(n.Begins)+len(n.Ends) > 0 {
			k.noteGap()
		}
	})
}

func each(m *judge.Metadata, store Store, member view.MemberID, notes []byte, take func(*keeper)) {
	k := spareKeepers.Get().(*keeper)
	k.Metadata, k.store, k.host = m, store, ""
	if known := m.View.Member(member); known != nil {
		k.host = known.Name
	}
	r := wire.NewReader(notes)
	for k.share = min(r.Uint(), MostKept*chainBytes); r.More(); {
		if k.note.readNext(&r); r.Err() != nil || !k.fitsProgram() {
			break
		}
		k.account, k.counted = k.Accounts[k.note.Component].ID, false
		take(k)
	}
	clear(k.fresh)
	k.Metadata, k.store, k.note.Deed, k.memory = nil, nil, Deed{}, k.memory[:0]
	spareKeepers.Put(k)
}

func (k *keeper) fitsProgram() bool {
	n := &k.note
	return n.Component < len(k.Accounts) && (!n.Facts.Has(Linked) || n.Link < len(k.Graph.Components[n.Component].From)) &&
		!slices.ContainsFunc(n.Emitted, func(run Run) bool { return run.Outlet >= k.Graph.Nodes[n.Component].Outs })
}

// counts reads the account's tally when a note first needs it, which most never do.
func (k *keeper) counts() *tally {
	if !k.counted {
		k.tally, k.counted = readTally(k.store, k.account), true
	}
	return &k.tally
}

func (k *keeper) saveCounts() {
	k.scratch = k.tally.append(k.scratch[:0])
	k.store.Put(k.account, tallyKey, k.scratch)
}

func (k *keeper) put(id uint64, key []byte, e entry) {
	k.scratch = e.append(k.scratch[:0])
	k.store.Put(id, key, k.scratch)
}

func (k *keeper) noteGap() {
	k.counts().era++
	k.saveCounts()
}

func (k *keeper) file() {
	n := &k.note
	if n.Facts.Has(Gap) {
		k.noteGap()
	}
	if !n.Facts.Has(Linked | Entered | Rang | Began) {
		return
	}
	chain := k.extend()
	for _, run := range n.Emitted {
		k.pass(run, chain)
	}
	wait := entry{chain: chain}
	if n.Facts.Has(Filled) {
		k.put(k.account, slotKey(k.filledSlot()), entry{era: k.counts().era, chain: chain.asSide()})
	} else if len(n.Emitted) == 0 && n.Facts.Has(Linked|Failed) && n.Facts&(Followed|Failed) != Followed {
		k.counts().stopped++
		wait.stopNumber = k.tally.stopped
		wait.stop = k.list(stops, entry{number: wait.stopNumber, chain: chain})
	}
	for _, ended := range n.Ends {
		k.putWait(entry{number: ended})
	}
	for _, wait.number = range n.Begins {
		k.putWait(wait)
	}
}

// putWait replaces what a wait had. It leaves nothing if the entry has no chain, or there is no room for it.
func (k *keeper) putWait(e entry) {
	t, key := k.counts(), waits.key(e.number)
	t.waitBytes -= uint64(len(k.store.Get(k.account, key)))
	for i := uint64(0); i < sweptWaits && t.waitBytes > k.share; i++ { // Nothing else would end those from before a gap.
		other := waits.key(k.note.Seq*sweptWaits + i)
		if stored := k.store.Get(k.account, other); len(stored) > 0 && string(other) != string(key) && entryOf(stored).era != t.era {
			t.waitBytes -= uint64(len(stored))
			k.store.Put(k.account, other, nil)
		}
	}
	if e.era, k.scratch = t.era, k.scratch[:0]; len(e.chain) > 0 && t.waitBytes <= k.share {
		k.scratch = e.append(k.scratch)
	}
	t.waitBytes += uint64(len(k.scratch))
	k.store.Put(k.account, key, k.scratch)
	k.saveCounts()
}

// extend returns the chain that ends with the note's call.
func (k *keeper) extend() Chain {
	n, spec := &k.note, &k.Graph.Components[k.note.Component]
	hop := Hop{Deed: n.Deed, Host: k.host, Name: spec.Name, Kind: spec.Kind, Sides: k.sides(spec)}
	var cause Chain
	if n.Facts.Has(Linked) {
		link := spec.From[n.Link]
		cause, hop.Port = k.chainAt(place{k.Graph.Nodes[link.Component].Out + link.Port, n.Seq}), k.Graph.Components[link.Component].Ports[link.Port].Name
	} else if n.Facts.Has(Resumed) {
		cause = k.resume()
	} else if inbox := k.Graph.Nodes[n.Component].Inbox; n.Facts.Has(Numbered) && inbox != graph.None {
		if hop.By = signerOf(k.store, k.Flows[inbox].ID, n.Seq); len(hop.By) > 0 {
			hop.Facts |= Signed
		}
	}
	if len(cause) == 0 && n.Facts.Has(Linked|Resumed) {
		hop.Facts |= Orphan
	}
	start := len(k.memory)
	k.memory = hop.append(append(k.memory, cause...), new(cause.Last()))
	return Chain(k.memory[start:]).within(chainBytes)
}

func (k *keeper) chainAt(p place) Chain {
	if chain, found := k.fresh[p]; found {
		return chain
	}
	flow, key := k.Flows[p.stream].ID, waiting.key(p.seq)
	e := readEntry(k.store, flow, key)
	if e.number != p.seq {
		return nil
	}
	if k.fresh[p] = e.chain; p.seq <= k.Consumed(p.stream) { // Only this step can still need it.
		k.store.Put(flow, key, nil)
	}
	return e.chain
}

// resume returns the chain that began the note's wait. If that now leads on, it has not stopped after all.
func (k *keeper) resume() Chain {
	e := readEntry(k.store, k.account, waits.key(k.note.Resumes))
	if e.number != k.note.Resumes || e.era != k.counts().era {
		return nil
	}
	if len(k.note.Emitted) > 0 && len(e.stop) > 0 && readEntry(k.store, k.account, e.stop).number == e.stopNumber {
		k.store.Put(k.account, e.stop, nil)
	}
	return e.chain
}

// pass leaves the chain where the readers of some values will look for it.
func (k *keeper) pass(run Run, chain Chain) {
	stream := k.Graph.Nodes[k.note.Component].Out + run.Outlet
	if stream == EndOf(k.Graph, k.note.Component) {
		k.list(arrivals, entry{number: run.First, count: run.Count, chain: chain})
	}
	if k.Graph.IsOutbox(stream) {
		return
	}
	consumed := k.Consumed(stream)
	for i := range min(run.Count, Burst) {
		seq := run.First + i
		if k.fresh[place{stream, seq}] = chain; seq > consumed && (seq-consumed-1)*uint64(len(chain)) <= k.share {
			k.put(k.Flows[stream].ID, waiting.key(seq), entry{number: seq, chain: chain})
		}
	}
}

// list adds an entry to the arrivals or the stops, and returns its key.
func (k *keeper) list(which int, e entry) []byte {
	n, t, sort := &k.note, k.counts(), changes
	k.scratch = append(append(append(k.scratch[:0], n.Took...), n.With...), n.Held...)
	sum := 1 + uint64(crc32.Update(uint32(n.Facts&^(Gap|Numbered)), crc32.IEEETable, k.scratch))
	if sum == t.sums[which] && !n.Facts.Has(TookIsCut|HeldIsCut) {
		sort = repeats
	}
	into, l := lists[which][sort], &t.laps[which][sort]
	if l.next == into.size || l.bytes > k.share*into.size/MostKept {
		for unused := l.next; unused < l.end; unused++ {
			k.store.Put(k.account, into.key(unused), nil)
		}
		*l = lap{end: l.next}
	}
	key := into.key(l.next)
	t.sums[which], l.next, l.bytes = sum, l.next+1, l.bytes+uint64(len(e.chain))
	k.put(k.account, key, e)
	k.saveCounts()
	return key
}

// OwnSlot is where a variable has its value, whichever way that came.
const OwnSlot = "value"

// SlotOf returns the slot that a call fills if it stores anything, or "". Its link is negative unless it took a value from one.
func SlotOf(spec *shape.Component, link int) string {
	if spec.Kind == "variable" {
		return OwnSlot
	} else if link < 0 {
		return ""
	}
	return spec.Slot(link)
}

func (k *keeper) filledSlot() string {
	if !k.note.Facts.Has(Filled) {
		return ""
	}
	return SlotOf(&k.Graph.Components[k.note.Component], k.note.Link)
}

// sides explains the slots that the call has read, other than those to which nothing has ever come.
func (k *keeper) sides(spec *shape.Component) (sides []Side) {
	if k.note.Facts.Has(Began) || k.note.Facts.Has(Filled) && len(k.note.Emitted) == 0 {
		return nil
	}
	filled := k.filledSlot()
	for link := 0; link < len(spec.From) && len(sides) < mostSides; link++ {
		slot := SlotOf(spec, link)
		if slot == "" || slot == filled || slices.ContainsFunc(sides, func(s Side) bool { return s.Slot == slot }) {
			continue
		}
		if e := readEntry(k.store, k.account, slotKey(slot)); len(e.chain) > 0 && e.era == k.counts().era {
			sides = append(sides, Side{slot, e.chain})
		} else if k.Cursors[k.Graph.Nodes[k.note.Component].In+link] > 0 {
			sides = append(sides, Side{Slot: slot})
		}
	}
	return sides
}
