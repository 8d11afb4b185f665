package leader

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/stall"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// troubleList is what the leader last told every member of the Body's troubles. A member can then
// report them without asking, and a Body that has none sets no timer and sends nothing.
type troubleList struct {
	troubles record.Troubles
	// The list was made at version troublesOf of the saved state. If refusing, it has more than that state says.
	troublesOf  uint64
	refusing    bool
	troublesDue time.Duration
	// stallsOf is the log index at which the list was made, if any later record may begin a wait for a component that does not run.
	stallsOf                 uint64
	overloaded, remoteBehind spell
}

// spell is a condition that has been seen again and again. The zero spell is none.
type spell struct {
	cause string
	// since is in the Body's time, and the others in the member's.
	since       int64
	first, last time.Duration
}

// prolong notes that a spell's condition holds now, if it has a cause.
func (l *Leader) prolong(s *spell, cause string) {
	if cause == "" {
		return
	}
	if s.cause == "" {
		s.since, s.first = l.clock.BodyTime(l.speculative), l.member.Now
	}
	s.cause, s.last = cause, l.member.Now
}

// lasts ends a spell whose condition has stayed away, and reports whether it goes on.
func (s *spell) lasts(now time.Duration) bool {
	if now-s.last > timing.CreditPatience {
		*s = spell{}
	}
	return s.cause != ""
}

func (s *spell) as(kind record.TroubleKind) record.Trouble {
	return record.Trouble{Kind: kind, Count: 1, Cause: s.cause, Since: s.since}
}

func (l *Leader) pollTroubles() {
	l.prolong(&l.overloaded, l.overload())
	l.prolong(&l.remoteBehind, l.remoteLag())
	outdated := l.troublesOf != l.saved.TroubleVersion() || l.stallsOf != 0 && l.stallsOf != l.saved.Index
	if (outdated || l.refusing || l.refuses()) && l.member.Due(l.troublesDue) {
		l.expire(graph.ErrorStream) // or failures would pass for kept until a reader came
		l.tellTroubles()
	}
}

func (l *Leader) refuses() bool {
	return len(l.storage.Blocked)+len(l.storage.Paused)+len(l.oversized) > 0 || l.storage.CappedBy() != "" || l.overloaded.cause != "" || l.remoteBehind.cause != "" ||
		l.missingBlobs() > 0 || l.brokerFailed
}

// missingBlobs counts the leader's own, since it is in touch with a majority.
func (l *Leader) missingBlobs() uint64 {
	for _, link := range l.servers {
		if link.host == l.member.Self {
			return link.holdings.Missing.Count
		}
	}
	return 0
}

func (l *Leader) tellTroubles() {
	l.troublesOf, l.refusing, l.troublesDue = l.saved.TroubleVersion(), l.refuses(), l.member.Now+timing.TroubleInterval
	if l.stallsOf = 0; l.storage.MayStall(l.saved.Graph, l.speculative) {
		l.stallsOf = l.saved.Index
	}
	list := slices.Concat(l.refusals(), l.oversizedTroubles(), l.waitingTroubles(), l.saved.Troubles())
	if slices.Equal(list, l.troubles) {
		return
	}
	l.troubles, l.newsDue = list, 0
	for _, link := range l.servers {
		link.PutJSON(msg.DownTroubles, 0, list)
	}
}

// refusals lists what takes no values at present. Inputs that share a reason make one entry.
func (l *Leader) refusals() (list record.Troubles) {
	first, refused := map[string]string{}, new(big.Int)
	for c := range l.saved.Graph.Components {
		component := &l.saved.Graph.Components[c]
		if reason := l.storage.Blocked[component.Name]; reason != "" && (component.TakesSends() || component.Edge == shape.Source) {
			refused.SetBit(refused, c, 1)
			first[reason] = cmp.Or(first[reason], component.Name)
			list = list.Add(record.Trouble{Kind: record.AtLimit, Component: first[reason], Count: 1, Cause: reason})
		}
		if host := l.storage.CappedBy(); host != "" && component.History {
			list = list.Add(record.Trouble{Kind: record.Capped, Component: component.Name, Count: 1, Cause: host})
		}
		if reason := l.storage.Paused[component.Name]; reason != "" {
			list = list.Add(record.Trouble{Kind: record.Paused, Component: component.Name, Count: 1, Cause: reason})
		}
	}
	list.NoteRefusedInputs(refused)
	if l.brokerFailed {
		list = append(list, record.Trouble{Kind: record.Paused, Component: record.BrokerName, Count: 1, Cause: l.brokerFault()})
	}
	if count := l.missingBlobs(); count > 0 {
		list = append(list, record.Trouble{Kind: record.Missing, Count: count})
	}
	if l.overloaded.lasts(l.member.Now) {
		list = append(list, l.overloaded.as(record.Overloaded))
	}
	// The leader has the patience here, since members of the last release do not know this kind.
	if s := &l.remoteBehind; s.lasts(l.member.Now) && s.last-s.first >= timing.TroublePatience {
		list = append(list, s.as(record.Behind))
	}
	return list
}

// waitingTroubles lists the components that run, but have values or timers that wait for one that does not.
func (l *Leader) waitingTroubles() (list record.Troubles) {
	g, waits, awaited := l.speculative.Graph, l.storage.Waits(l.saved.Graph, l.speculative), map[int]int{}
	for _, byEdge := range []map[int]stall.Wait{waits.Presents, waits.Values} {
		for _, edge := range slices.Sorted(maps.Keys(byEdge)) {
			if wait := byEdge[edge]; wait.Begun {
				awaited[g.Edges[edge].Reader] = wait.For
			}
		}
	}
	for c, wait := range waits.Timers {
		if wait.Begun {
			awaited[c] = wait.For
		}
	}
	l.addWaitingOutputs(awaited)
	for _, c := range slices.Sorted(maps.Keys(awaited)) {
		list = list.Add(record.Trouble{Kind: record.Waiting, Component: g.Components[c].Name, Count: 1, Cause: g.Components[awaited[c]].Name})
	}
	return list
}

func (l *Leader) stops() stall.Stops {
	return stall.Stops{Graph: l.speculative.Graph, Plan: &l.speculative.View.Plan, Paused: l.storage.Held}
}

// addWaitingOutputs adds those to the broker whose wait leads to a component that does not run.
func (l *Leader) addWaitingOutputs(awaited map[int]int) {
	if l.broker == nil || !l.storage.MayStall(l.saved.Graph, l.speculative) {
		return
	}
	outputs := l.broker.Awaited()
	for known := -1; known < len(awaited); {
		known = len(awaited)
		for output, at := range outputs {
			if cause, waits := awaited[at]; l.stops().Has(at) {
				awaited[output] = at
			} else if waits {
				awaited[output] = cause
			}
		}
	}
}
