package leader

import (
	"cmp"
	"fmt"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

const (
	// A component is to blame for a full Body if it holds 1/blameShare of the most that any does.
	blameShare = 8
	// An input refuses values once this much waits for its host.
	lagValues = 32 << 10
	lagBytes  = 64 << 20
	// A sender within its share of the room for unsaved records is not what overloads the Body,
	// and is taken until there is trickleRoom times too much. The room has at least trickleShare shares.
	trickleShare = 128
	trickleRoom  = 16
)

// admission decides which inputs must refuse values.
type admission struct {
	// blocked gives the reason for each input or source, by name, that feeds a full backlog.
	blocked map[string]string
	// The Body is measured again once appliedBytes could have used up its headroom, or its limit changes.
	appliedBytes, headroom, limit int64
	admissionDue                  time.Duration
	// paused gives the reason for each component, by name, whose timers wait.
	paused   map[string]string
	overflow overflow
	// unsavedBy holds the bytes that each sender has in unsaved records.
	unsavedBy map[uint64]int
}

// charge adds to a sender's unsaved bytes.
func (a *admission) charge(sender uint64, bytes int) {
	if a.unsavedBy == nil {
		a.unsavedBy = map[uint64]int{}
	}
	if a.unsavedBy[sender] += bytes; a.unsavedBy[sender] == 0 {
		delete(a.unsavedBy, sender)
	}
}

// overloaded reports whether a send must wait for the disks. Bulk must not shut out small values.
func (l *Leader) overloaded(send ledger.Send, again bool) bool {
	room := l.member.Tuning.UnsavedBytes
	if l.unsavedBy[send.Sender]+len(send.Values) <= room/max(trickleShare, len(l.unsavedBy)) {
		return l.unsavedBytes >= trickleRoom*room
	}
	// Refusing a repeat would leave its sender in doubt, so repeats get more room.
	if again {
		room *= 4
	}
	return l.unsavedBytes >= room || l.member.Replica.Congested()
}

// refuse returns why a send cannot be taken now, or nil.
func (l *Leader) refuse(from *downlink, send ledger.Send, again bool) *msg.Error {
	sender := l.tip.Senders[send.Sender]
	if sender == nil || send.Last() <= sender.Cursor {
		return nil // it adds nothing, and the log has the answer
	}
	c, known := l.tip.Graph.Index(sender.Input)
	if !known {
		return nil
	}
	if refusal := l.obstacle(from, send, sender, c, again); refusal != nil {
		return refusal
	}
	// The log would reject it too, but only after a large value had travelled.
	if gap := send.Gap(max(sender.Cursor, from.lastInbound(send.Sender))); gap != nil {
		return errorOf(gap)
	}
	return nil
}

// obstacle returns why component c has no room or time for a send, or nil.
func (l *Leader) obstacle(from *downlink, send ledger.Send, sender *ledger.Sender, c int, again bool) *msg.Error {
	busy := func(reason string) *msg.Error { return &msg.Error{Code: msg.Busy, Reason: reason} }
	switch {
	case l.health != "" && !again:
		return busy(l.health)
	case l.overloaded(send, again):
		return msg.Overload("the holders' disks are not keeping up", timing.OverloadRetry)
	case l.blocked[sender.Input] != "":
		return busy(l.blocked[sender.Input])
	case sender.Source || again || !l.tip.Live(l.term) || l.tip.Graph.Hash != l.saved.Graph.Hash:
		return nil
	}
	if _, placed := l.tip.View.Plan.HostOf(c); !placed && l.planDue == timing.Never {
		return busy(fmt.Sprintf("%s is not placed: %s", sender.Input, l.tip.View.Plan.Reason(c)))
	}
	if l.lags(c) {
		return msg.Overload("the host of "+sender.Input+" is not keeping up", timing.OverloadRetry)
	}
	if link := l.bottleneck(from); link != nil {
		return msg.Overload("the host of "+link.name()+" has more work than time", link.shedsFor())
	}
	return nil
}

// lags reports whether an input's host has fallen far behind what is sent to it. An input only
// passes values on, so that is never the component's own fault.
func (l *Leader) lags(c int) bool {
	node := l.tip.Graph.Nodes[c]
	return node.Inbox != ledger.None &&
		(l.tip.Flows[node.Inbox].Head-l.tip.Cursors[node.In+node.Ins-1] >= lagValues || l.saved.RoughBacklog(node.Inbox) >= lagBytes)
}

// storageLimit is the owner's limit, or the least share that a host which keeps the log allows.
func (l *Leader) storageLimit() int64 {
	limit := cmp.Or(l.saved.View.Settings.LimitBytes, ledger.DefaultLimitBytes)
	for _, link := range l.downlinks {
		if share := link.hello.Condition.DiskShare; share > 0 && share < limit {
			if member := l.saved.View.Member(link.host.Member); member != nil && member.Seat != 0 {
				limit = share
			}
		}
	}
	return limit
}

func (l *Leader) pollAdmission() {
	limit := l.storageLimit()
	if limit == l.limit && l.appliedBytes < l.headroom && (l.admissionDue == timing.Never || !l.member.Due(l.admissionDue)) {
		return
	}
	l.limit = limit
	l.saved.Expire(ledger.ErrorStream, 0)
	l.saved.Tidy()
	// The error stream has a bound of its own, and must never hold up the program.
	stored := l.saved.StoredBytes() - l.saved.Backlog(ledger.ErrorStream)
	l.blocked, l.appliedBytes, l.admissionDue = nil, 0, timing.Never
	l.headroom = min(max(limit-stored, limit/64, 1), 64<<20)
	if stored >= limit {
		l.block(limit, stored)
		l.admissionDue = l.member.Now + timing.AdmissionInterval
		l.member.WakeAt(l.admissionDue)
	}
	l.hold(l.selfFed(limit, stored))
}

// block refuses the inputs that feed the components holding most of a full Body. Other branches
// go on, unless they take it a quarter past its limit.
func (l *Leader) block(limit, stored int64) {
	graph := l.saved.Graph
	for stream := range graph.Streams {
		l.expire(stream)
	}
	held := make([]int64, len(graph.Nodes))
	var most int64
	for c := range held {
		held[c] = l.saved.Holding(c)
		most = max(most, held[c])
	}
	l.blocked = map[string]string{}
	for c, bytes := range held {
		if bytes < most/blameShare && stored < limit+limit/4 {
			continue
		}
		reason := fmt.Sprintf("the Body is at its limit of %d MiB of state and backlog, %d MiB of it at %s",
			limit>>20, bytes>>20, graph.Components[c].Name)
		graph.Upstream(c, func(up int) bool {
			name := graph.Components[up].Name
			first := l.blocked[name] == ""
			l.blocked[name] = cmp.Or(l.blocked[name], reason)
			return first
		})
	}
}
