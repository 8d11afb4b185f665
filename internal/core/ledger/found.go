package ledger

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// New founds a Body in an empty area of state. Nothing is stored until a checkpoint.
func New(state disk.Reader, area byte, found record.Found, now int64) (*Ledger, error) {
	l := newLedger(state, area)
	return l, l.found(found, nil, now)
}

// Refound turns the ledger into the start of a new Body that keeps the old one's program, labels, state
// and waiting values, and none of its members or history. Its schedule of backups starts afresh.
// It is held whatever its program does, since it also inherits an address, a place for backups and perhaps credentials.
func (l *Ledger) Refound(found record.Found, now int64) error {
	old, legacy := *l.View, l.Legacy()
	old.Tenures = maps.Clone(old.Tenures)
	for _, name := range slices.Sorted(maps.Keys(old.Tenures)) {
		c, _ := l.Graph.Index(name)
		l.EndTenure(&old, c)
	}
	l.doubtQueuedActions()
	l.DistrustNumbers()
	for _, link := range l.History() {
		l.put(folder{kind: historyKeys}, numberKey(link.Height), nil)
	}
	for _, term := range l.all(folder{kind: termKeys}) {
		l.put(folder{kind: termKeys}, term.Key, nil)
	}
	found.Ancestor, found.AncestorHead, found.Held = old.Body, old.Head, true
	// Epochs go on rising, for receivers that refuse a lower one.
	l.View = &view.View{Rules: old.Rules, Version: old.Version, OldStamps: old.OldStamps, Program: old.Program, Settings: old.Settings, Labels: old.Labels, FirstNames: old.FirstNames, Inherited: old.Plan.Epoch, Plan: view.Plan{Epoch: old.Plan.Epoch}}
	if old.Backups.Schedule.Every > 0 {
		l.View.Backups = view.Backups{Schedule: old.Backups.Schedule, Round: 1, Asked: now}
	}
	l.View.Forebears, l.View.ForebearsEpochs = old.HeirsForebears()
	l.View.Recovery = old.RecoveryAfter(l.Time, now)
	if max(found.Founder.Newest, old.Version) >= view.UntilVersion {
		l.View.Recovery.Until = l.Time
	}
	l.View.Clock.Corrections, l.View.Clock.Outages = old.Clock.Corrections, old.Clock.Outages
	if err := l.found(found, legacy, now); err != nil {
		return err
	}
	l.inheritDevices(&old, found.KeptDevices)
	return l.err
}

// inheritedDoubtBytes bounds the values that Refound copies, in memory, to put them in doubt.
const inheritedDoubtBytes = 64 << 20

// doubtQueuedActions keeps the new Body from repeating what the old one may have gone on to do.
// It leaves room for later doubts, since effects stop when there is none. The effect's host puts
// the rest in doubt as their turn comes.
func (l *Ledger) doubtQueuedActions() {
	room := inheritedDoubtBytes
	for c := range l.Graph.Components {
		component := &l.Graph.Components[c]
		if component.Edge != shape.Effect {
			continue
		}
		outbox := l.Graph.Nodes[c].Outbox
		flow := &l.Flows[outbox]
		for flow.Acked < flow.Head && len(l.Doubts) < judge.MaxDoubts/2 && room > 0 {
			l.DoubtInherited(outbox)
			room -= len(l.DoubtValue(outbox, flow.Acked))
		}
		flow.Claimed = flow.Acked
	}
}

func (l *Ledger) found(found record.Found, legacy *record.Legacy, now int64) error {
	l.Index, l.Term, l.Time = 1, 1, max(now, l.Time)
	command := record.Command{Found: &found, Rules: view.MendedRules, Raise: max(version.Oldest, found.Founder.Newest, l.View.Version), Legacy: legacy}
	if _, rejection := l.Judge(l.Term, l.Encode(command)); rejection != nil {
		return rejection
	}
	return nil
}
