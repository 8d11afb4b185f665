package ledger

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

const (
	// Unless its Look says otherwise, a Glance has at most glancePairs keys and timers, and no state larger than glanceStateBytes.
	glancePairs      = 100
	glanceStateBytes = 16 << 10
	// glanceBytes bounds the state in one answer.
	glanceBytes = 4 << 20
)

// Look asks where components stand.
type Look struct {
	// Component, if set, is the only one, and all its keys are listed unless Key names one.
	// Otherwise each component gives only the state that has no key.
	Component string  `json:"component,omitempty"`
	Key       *string `json:"key,omitempty"`
	// A list of keys starts with the first that follows After, and has at most Limit, unless that is zero.
	After *string `json:"after,omitempty"`
	Limit int     `json:"limit,omitempty"`
	// Whole leaves out no state for its size. A list then ends early, but has at least one key.
	Whole bool `json:"whole,omitempty"`
}

// Glance is where one component stands, in its stored forms.
type Glance struct {
	// Heard and Handed are the last values of its inbox and outbox, unless those were large.
	Heard  []byte `json:"heard,omitempty"`
	Handed []byte `json:"handed,omitempty"`
	// Untaken is set if it has yet to take the last value of its inbox.
	Untaken bool `json:"untaken,omitempty"`
	// Read is the last value that a source emitted, if that is kept, and Reading says when.
	Read    []byte  `json:"read,omitempty"`
	Reading Reading `json:"reading,omitzero"`
	// Emitted counts the values of each port, if there are several.
	Emitted []uint64 `json:"emitted,omitempty"`
	// State has an empty Value where that is too large to show. More says that keys were left out.
	State   []Pair            `json:"state,omitempty"`
	More    bool              `json:"more,omitempty"`
	Layouts []handover.Layout `json:"layouts,omitempty"`
	Timers  []Alarm           `json:"timers,omitempty"`
	// Held counts the values that it took, and neither passed by its first port nor failed on.
	Held uint64 `json:"held,omitempty"`
}

// Alarm is a timer, and when it is due in Unix nanoseconds as the time stood in Epoch.
type Alarm struct {
	Name  string `json:"name"`
	Due   int64  `json:"due"`
	Epoch uint64 `json:"epoch"`
}

// Glances answers a Look, by component name.
func (l *Ledger) Glances(look Look) map[string]Glance {
	all, room := map[string]Glance{}, glanceBytes
	for c := range l.Graph.Components {
		if name := l.Graph.Components[c].Name; look.Component == "" || look.Component == name {
			all[name] = l.glance(c, look, &room)
		}
	}
	return all
}

func (l *Ledger) glance(c int, look Look, room *int) (g Glance) {
	node, account := l.Graph.Nodes[c], l.Accounts[c]
	if node.Inbox != graph.None {
		g.Heard, g.Untaken = l.heard[node.Inbox], l.Consumed(node.Inbox) < l.Flows[node.Inbox].Head
	}
	if node.Outbox != graph.None {
		g.Handed = l.heard[node.Outbox]
	}
	ports := len(l.Graph.Components[c].Ports)
	if ports > 0 && l.Graph.HasReadings(node.Out) && l.stockOf(node.Out).Reading.Seq == l.Flows[node.Out].Head {
		g.Read, g.Reading = l.heard[node.Out], l.stockOf(node.Out).Reading
	}
	for port := 0; ports > 1 && port < ports; port++ {
		g.Emitted = append(g.Emitted, l.Flows[node.Out+port].Head)
	}
	g.Held = uint64(max(0, l.Unpassed(c)-account.Unmet))
	switch {
	case account.Bytes == 0:
	case look.Component != "" && look.Key == nil:
		g.State, g.More = l.listState(c, look)
	default:
		var key []byte
		if look.Key != nil {
			key = []byte(*look.Key)
		}
		if value := l.State(c, key); len(value) > 0 {
			g.State = []Pair{{Key: key, Value: value}}
		}
	}
	for i, pair := range g.State {
		if !look.Whole && len(pair.Value) > min(glanceStateBytes, *room) {
			g.State[i].Value = nil
		}
		*room -= len(g.State[i].Value)
	}
	if len(g.State) > 0 {
		g.Layouts = l.Layouts(c)
	}
	if account.Timers > 0 && *room > 0 {
		g.Timers = l.alarms(c, look, room)
	}
	return g
}

// alarms returns the timer of a Look's key, or else a page of them. An overview always has the time of the first that is due.
func (l *Ledger) alarms(c int, look Look, room *int) (list []Alarm) {
	from, most := []byte(nil), glancePairs
	if look.Key != nil {
		from, most = []byte(*look.Key), 1
	} else if look.After != nil {
		from = append([]byte(*look.After), 0)
	}
	timers, _ := l.page(l.stateFolder(c, true), from, most, glanceBytes)
	for _, timer := range timers {
		if stored := wire.NewReader(timer.Value); look.Key == nil || string(timer.Key) == *look.Key {
			list = append(list, Alarm{Name: string(timer.Key), Due: stored.Int(), Epoch: stored.Uint()})
			*room -= len(timer.Key) + len(timer.Value)
		}
	}
	// To find its name could take a million reads, on the loop.
	if first, known := l.FirstDue(c); known && look.Component == "" && l.Accounts[c].Timers > int64(len(list)) &&
		!slices.ContainsFunc(list, func(a Alarm) bool { return l.View.Clock.Corrected(a.Due, a.Epoch) <= first }) {
		list = append(list[:min(len(list), most-1)], Alarm{Due: l.Accounts[c].Due, Epoch: l.Accounts[c].ClockEpoch})
	}
	return list
}

// listState returns a page of a component's state, and whether more follows.
func (l *Ledger) listState(c int, look Look) (pairs []Pair, more bool) {
	var from []byte
	if look.After != nil {
		from = append([]byte(*look.After), 0)
	}
	limit := cmp.Or(look.Limit, glancePairs)
	pairs, more = l.page(l.stateFolder(c, false), from, limit+1, glanceBytes)
	if more && len(pairs) <= limit { // It ended for its size, perhaps with the last key.
		next, _ := l.page(l.stateFolder(c, false), append(slices.Clone(pairs[len(pairs)-1].Key), 0), 1, 1)
		more = len(next) > 0
	}
	size := 0
	for i, pair := range pairs {
		if i == limit || look.Whole && size >= glanceBytes {
			return pairs[:i], true
		}
		if ref, large := blob.Read(pair.Value); large {
			size += ref.Bytes()
		}
		size += len(pair.Value)
	}
	return pairs, more
}

// Traffic counts what has passed through one component.
type Traffic struct {
	// In counts the values consumed, Out those emitted or handed, and Waiting those queued for it.
	In, Out, Waiting uint64
	// Unacknowledged counts the values in its outbox.
	Unacknowledged uint64
	StateBytes     int64
	Timers         int
	// Failed counts what it has put in the error stream.
	Failed uint64
}
