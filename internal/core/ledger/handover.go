package ledger

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// No verdict depends on what a deploy hands over, so only a Ledger keeps it.

// Handover returns the present values that the last deploy gave to new connections.
func (l *Ledger) Handover() (plan handover.Plan) {
	if l.HandedOver {
		l.decode(l.get(folder{kind: handoverKeys}, nil), func(stored []byte) (err error) {
			plan, err = handover.Decode(stored, l.bareSource)
			return err
		})
	}
	return plan
}

// Layouts returns the earlier layouts that a component's stored state may still have.
func (l *Ledger) Layouts(c int) (earlier []handover.Layout) {
	if l.Accounts[c].Converted {
		l.getJSON(folder{layoutKeys, l.Accounts[c].ID}, nil, &earlier)
	}
	return earlier
}

func (l *Ledger) getJSON(f folder, key []byte, into any) {
	l.decode(l.get(f, key), func(stored []byte) error { return json.Unmarshal(stored, into) })
}

// decode reads what is stored, if anything is, and fails the Ledger if it cannot.
func (l *Ledger) decode(stored []byte, read func([]byte) error) {
	if stored == nil {
		return
	}
	if err := read(stored); err != nil {
		l.fail(fmt.Errorf("%w: %w", disk.ErrDamaged, err))
	}
}

// handOver notes what the next program needs of this one, which is still deployed.
func (l *Ledger) handOver(k *judge.Carry) {
	plan, stored := l.planHandover(k), []byte(nil)
	for c, old := range k.States {
		if edit := k.Edit.Of(k.Graph.Components[c].Name); old != graph.None && edit.Converted {
			l.put(folder{layoutKeys, l.Accounts[old].ID}, nil, wire.MustJSON(l.layoutsAfter(k, c)))
		}
	}
	if len(plan) > 0 {
		stored = wire.MustJSON(plan)
	}
	l.put(folder{kind: handoverKeys}, nil, stored)
	l.keepPresents(plan)
	for stream, old := range k.Streams {
		if old == graph.None {
			continue
		}
		if from, to := l.regroupedStage(k, stream), k.Graph.Streams[stream].Type; from.Type != to || from.Regroup != "" {
			l.retype(old, from, to)
		}
	}
}

func (l *Ledger) layoutsAfter(k *judge.Carry, c int) []handover.Layout {
	earlier := l.Layouts(k.States[c])
	if edit := k.Edit.Of(k.Graph.Components[c].Name); edit.Converted {
		layout := handover.LayoutOf(edit, l.Time)
		if layout.Zone != "" {
			layout.ZoneRules = k.Edit.ZoneRules
		}
		return append(earlier, layout)
	}
	return earlier
}

// Unprimed returns what is still due of the last handover. A present value no longer acts where newer ones are queued.
func (l *Ledger) Unprimed() handover.Plan { return l.unprimedAt(&l.Metadata) }

// unprimedAt is Unprimed as of a Metadata with the same program.
func (l *Ledger) unprimedAt(b *judge.Metadata) handover.Plan {
	plan := l.Handover()
	maps.DeleteFunc(plan, func(c int, _ *handover.Part) bool { return c >= len(b.Accounts) || !plan.Due(c, b.Accounts[c].Version) })
	for c, part := range plan {
		part.Advance(b.Accounts[c].Version)
		for i, prime := range part.Primes {
			edge := b.Graph.Nodes[c].In + prime.Input
			part.Primes[i].Acts = prime.Acts && !b.HasWaiting(edge)
		}
	}
	return plan
}

func (l *Ledger) planHandover(k *judge.Carry) handover.Plan {
	change := l.ChangeFor(k, l.Unprimed())
	plan := change.Plan()
	tooLarge := l.TooLarge(k, plan)
	for _, c := range slices.Sorted(maps.Keys(plan)) {
		part, node := plan[c], k.Graph.Nodes[c]
		for edge := range node.Edges {
			old := k.Edges[edge]
			waits := old != graph.None && l.HasWaiting(old)
			if part.Busy = part.Busy || waits; waits && k.Edit.Exact {
				part.Waits = append(part.Waits, edge-node.In)
			}
			if waits && k.Edit.Ahead {
				part.Queue(edge-node.In, l.Flows[l.Graph.Edges[old].Stream].Head)
			}
		}
		old := k.States[c]
		if old == graph.None {
			continue
		}
		part.Version, part.Timed = l.Accounts[old].Version, l.Accounts[old].Timers > 0
		if k.Graph.Components[c].Presents {
			part.Earlier = l.layoutsAfter(k, c)
			if !k.Graph.Components[c].Keyed {
				part.Add("", l.State(old, nil))
			} else if !slices.Contains(tooLarge, c) {
				for _, pair := range l.AllState(old) {
					part.Add(string(pair.Key), pair.Value)
				}
			}
		} else if node.Inbox != graph.None && k.Streams[node.Inbox] != graph.None {
			inbox := k.Streams[node.Inbox]
			part.Heard = l.widened(l.LastValue(inbox, k.Edit), l.StageBefore(k, node.Inbox), k.Graph.Streams[node.Inbox].Type)
		}
	}
	if k.Edit.Ahead {
		l.noteTurns(k, plan, change.Unprimed)
	}
	if k.Edit.Exact {
		l.noteQueuedKeys(k, plan)
		change.Carry(plan, l.Handover(), l.bareSource(), l.heirsOfInlets(k), func(c int) uint64 {
			if k.States[c] == graph.None {
				return 0
			}
			return l.Accounts[k.States[c]].Version
		})
		l.noteUntimed(k, plan, change.Unprimed)
	}
	if k.Edit.InTurn {
		change.TakeTurns(plan)
	}
	return plan
}

// bareSource is Source without the outline that a blob.Ref to it carries.
func (l *Ledger) bareSource() []byte {
	if ref, ok := blob.Read(l.Source()); ok {
		ref.Note = nil
		return ref.Append(nil)
	}
	return l.Source()
}

// hear keeps the last value of a chunk, for a component that is added later, and for the owner to see.
func (l *Ledger) hear(stream int, packed []byte) {
	r := wire.NewReader(packed)
	if last := r.Bytes(); len(last) <= MaxHeardBytes {
		l.heard[stream] = append(l.heard[stream][:0], last...)
		prefetch.NoteSlice(&l.Habit, l.heard[stream])
	} else {
		l.heard[stream] = nil
	}
}
