package leader

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// upkeep paces the records that only a Body at work needs. It never wakes an idle one.
type upkeep struct {
	expiredAt, auditedAt time.Duration
	sweep
	// The members' records have had so many bytes since each.
	sinceExpiry, sinceAudit int
	// forgetting is set while a record that forgets senders is unsaved.
	forgetting bool
	// keysKeptUntil is when to look again at brief senders that were too young for that.
	keysKeptUntil time.Duration
	keyShares     keyShares
	// toldOfDispute is set once this term has reported one, and savedDispute once that is saved.
	toldOfDispute, savedDispute bool
	// toldOfLoss is set once this term has reported a lost write.
	toldOfLoss bool
}

func (u *upkeep) count(w *waiter) {
	if w.link != nil || w.epoch != 0 {
		u.sinceExpiry, u.sinceAudit = u.sinceExpiry+w.size, u.sinceAudit+w.size
	}
}

func (l *Leader) pollUpkeep() {
	l.pollSenders()
	now := l.member.Now
	l.pollExpiry()
	if l.member.Disputed {
		l.pollDispute()
	} else if l.sinceAudit > 0 && now >= l.auditDue() && len(l.forwarded) == 0 { // It would read values that are about to go.
		l.auditedAt, l.sinceAudit = now, 0
		l.decide(record.Command{Barrier: &struct{}{}, Audit: true, Inspect: l.nextStretch()}, nil)
	}
	if l.member.LostWrite && !l.toldOfLoss {
		l.toldOfLoss = true
		l.reportDisk("is the only holder, and its last write before a reboot is unreadable; " +
			"if a power cut interrupted that write, nothing that was saved is lost, but if the disk is damaged, the last values before the reboot may be")
		l.confirm(func() {
			l.member.LostWrite = false
			l.member.Replica.Clear()
		})
	}
}

// auditDue spreads the audits of a shared host's Bodies. Those that a loss gave new leaders together would
// otherwise all read their states at the moment when the lost host is likely to return, and together ever after.
func (l *Leader) auditDue() time.Duration {
	if l.auditedAt < l.electedAt && l.member.Condition.Shared {
		return l.auditedAt + timing.AuditInterval + l.ownPartOf(timing.AuditInterval)
	}
	return l.auditedAt + timing.AuditInterval
}

// pollDispute saves a dispute that no majority has decided in time. This leader then resigns, and no other starts work until it is settled.
func (l *Leader) pollDispute() {
	if l.toldOfDispute {
		return
	}
	l.toldOfDispute = true
	l.reportDisk("had other contents than another holder, and no majority showed which was right, so the Body stopped; it may have used wrong state before that")
	stretch := l.member.Replica.Inspected().From
	l.decide(record.Command{Barrier: &struct{}{}, Inspect: &stretch, Disputed: true}, func(record.Result) { l.savedDispute = true })
}

// endDispute follows the opening of a leader, which has had to settle any.
func (l *Leader) endDispute() {
	if stretch := l.saved.Dispute; stretch != nil {
		l.decide(record.Command{Barrier: &struct{}{}, Inspect: stretch}, nil)
	}
}

// reportDisk tells the owner, through the error stream, of a doubt about this leader's data.
func (l *Leader) reportDisk(doubt string) {
	l.decide(record.Command{Refused: &record.Failure{Component: "disk", Cause: l.saved.View.NameOf(l.member.Self.Member) + " " + doubt}}, nil)
}

// nextStretch is the part of the state that an audit compares.
func (l *Leader) nextStretch() *record.Inspect {
	last := l.member.Replica.Inspected()
	if len(l.saved.View.Holders.Voters) == 1 { // It could only find damage that nobody can mend, and stop for that.
		return nil
	}
	return &last.Next
}

// spareLogBytes of log that nobody needs are worth an entry to say so.
const spareLogBytes = 1 << 20

// releaseLog lets the replicas of a Body that has gone quiet trim their logs, since only an entry tells them how far.
func (l *Leader) releaseLog() {
	if len(l.waiters) == 0 && l.member.Replica.LogBytes(l.saved.KeepFrom, l.keepFrom) >= spareLogBytes {
		l.decide(record.Command{Barrier: &struct{}{}}, nil)
	}
}
