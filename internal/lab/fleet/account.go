package fleet

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// fate says why a Body ended a run without all of its values, or without a majority. It excuses no violation.
type fate string

const (
	lostDisks   fate = "lost the disks of most holders"
	unanswering fate = "has no member that answers"
	stillWaits  fate = "waits after a reboot"
	leaderless  fate = "has no majority"
	onlyLate    fate = "was still delivering"
	standsStill fate = "has a majority, and delivers nothing"
)

// ending is what was known of a Body when its time was up.
type ending struct {
	at time.Duration
	// owed counts the saved values that had not been delivered, and the inputs without an outcome.
	owed int64
	// status is the newest that a member then gave, or nil.
	status *bodyline.Status
}

// account tells the digest what became of a Body that has had its verdict.
func (h *household) account(ctx context.Context, end ending) {
	answers := make([]*bodyline.Status, len(h.members))
	var asking sync.WaitGroup
	for i, s := range h.members {
		asking.Go(func() { answers[i], _ = h.glance(ctx, s, end.at) }) // silence is a fate too
	}
	asking.Wait()
	for _, status := range answers {
		if status != nil && (end.status == nil || status.Epoch > end.status.Epoch || status.Epoch == end.status.Epoch && status.Majority) {
			end.status = status
		}
	}
	if end.owed > 0 || end.status == nil || !end.status.Majority {
		h.run.digest.account(h.fate(end), h.describe(end))
	}
}

func (h *household) fate(end ending) fate {
	status := cmp.Or(end.status, h.holders)
	lostMost := func(holders []string) bool {
		return 2*count(holders, func(name string) bool { return h.lacksDisk(name, status) }) > len(holders)
	}
	switch {
	case !status.Majority && (lostMost(status.Holders) || lostMost(status.Outgoing)):
		return lostDisks
	case end.at-time.Duration(h.movedAt.Load()) <= history.RecoveryLimit:
		return onlyLate
	case end.status == nil:
		return unanswering
	case status.Wait != nil:
		return stillWaits
	case !status.Majority:
		return leaderless
	}
	return standsStill
}

// lacksDisk reports whether a holder's host has been replaced, or its disk wiped and not refilled.
func (h *household) lacksDisk(name string, status *bodyline.Status) bool {
	return slices.ContainsFunc(h.outages, func(o outage) bool {
		return name == h.name(o.site, o.site.generation(o.from)) && (o.how == replaced || o.how == wiped && isUnfilled(name, status))
	})
}

func isUnfilled(name string, status *bodyline.Status) bool {
	return strings.Contains(status.Reason, name+" has lost its data") || strings.Contains(status.Reason, name+" has no data") ||
		slices.ContainsFunc(status.Members, func(m bodyline.MemberStatus) bool { return m.Name == name && m.Disk == "being refilled" })
}

func (h *household) describe(end ending) string {
	status := cmp.Or(end.status, h.holders)
	text := fmt.Sprintf("Body %d (%.12s) %s. It owes %d values, and last delivered %v before the end. Holders: %s",
		h.number, h.id, h.fate(end), end.owed, (end.at - time.Duration(h.movedAt.Load())).Round(slot), strings.Join(status.Holders, ", "))
	if len(status.Outgoing) > 0 {
		text += ", after " + strings.Join(status.Outgoing, ", ")
	}
	for _, o := range h.outages {
		if o.how != wiped && o.how != replaced {
			continue
		}
		name, mended := h.name(o.site, o.site.generation(o.from)), "refilled"
		if took, done := h.replacedIn[o.to]; done && o.how == replaced {
			mended = fmt.Sprint("replaced in ", took.Round(slot))
		} else if h.lacksDisk(name, status) {
			mended = "never made good"
		}
		text += fmt.Sprintf(". %s lost its disk at %v: %s", name, o.from.Round(slot), mended)
	}
	reasons := append([]string{status.Reason}, slices.Sorted(maps.Values(status.Refused))...)
	for _, trouble := range status.Troubles {
		reasons = append(reasons, trouble.Summary)
	}
	if reason := cmp.Or(reasons...); reason != "" {
		text += fmt.Sprintf(". %s says: %s", status.Host, reason)
	}
	return text
}
