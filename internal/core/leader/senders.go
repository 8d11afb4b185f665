package leader

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// keptSenders is how many shelved senders of each pool a Body remembers.
var keptSenders = [...]int{judge.AnonymousPool: 65_536, judge.LastingPool: judge.MaxNamedSenders, judge.BriefPool: 70_000}

// A brief name outlasts its last use by keyLife, however many follow it. See journal/bugs/keys-shut-out-every-client.md.
const keyLife = 5 * time.Minute

// A Body has room for as many as would fill a quarter of its limit, at up to keyBytes each, and for at least leastKeyRoom.
const keyBytes, leastKeyRoom = 512, 250_000

// keyShares counts the brief names that each credential has opened since a time at most keyLife ago.
type keyShares struct {
	since  time.Duration
	opened map[view.Credential]int64
}

// markKeyed refuses a new name only while the room is full, and only to a caller that has had an equal share of it.
func (l *Leader) markKeyed(open *record.OpenSender, by *service.Caller) {
	open.Keyed, open.OnlyKnown = l.speculative.View.Version >= record.KeyedSince && l.speculative.IsBrief(open.Name), false
	if !open.Keyed {
		return
	}
	shares := &l.keyShares
	if shares.opened == nil || l.member.Now-shares.since >= keyLife {
		*shares = keyShares{l.member.Now, map[view.Credential]int64{}}
	}
	var who view.Credential
	if by != nil {
		who = by.Credential
	}
	if kept, had := int64(l.speculative.Shelved[judge.BriefPool]), shares.opened[who]; kept >= leastKeyRoom && had > 0 {
		room := max(l.storage.LimitNow(l.saved.View)/4/keyBytes, leastKeyRoom)
		open.OnlyKnown = kept >= room && had >= room/int64(len(shares.opened))
	}
	if !open.OnlyKnown {
		shares.opened[who]++
	}
}

// forgettable returns the oldest shelved senders of a pool, unless the last of them is too young.
func (l *Leader) forgettable(pool judge.Pool, count int) []uint64 {
	if pool == judge.BriefPool && l.member.Now < l.keysKeptUntil {
		return nil
	}
	ids := l.saved.OldestSenders(pool, count)
	if len(ids) == 0 {
		return nil
	}
	if used := l.saved.LastUse(ids[len(ids)-1]); used != (view.Noted{}) {
		if left := keyLife - time.Duration(l.clock.BodyTime(l.speculative)-l.speculative.Corrected(used)); left > 0 {
			l.keysKeptUntil = l.member.Now + min(left, time.Second)
			return nil
		}
	}
	return ids
}

// pollSenders keeps between Tuning.Senders and twice as many in the Metadata, and the Storage within its bounds.
// It appends at most one record of each kind in a round, so that the many senders of an old Body do not hold the loop.
func (l *Leader) pollSenders() {
	batch := l.member.Tuning.Senders
	if len(l.speculative.Senders)-len(l.speculative.View.Tenures) >= 2*batch {
		opened := slices.DeleteFunc(slices.Collect(maps.Values(l.speculative.Senders)), func(s *judge.KnownSender) bool { return s.Source })
		slices.SortFunc(opened, func(a, b *judge.KnownSender) int { return cmp.Compare(a.Used, b.Used) })
		var ids []uint64
		for _, sender := range opened[:batch] {
			ids = append(ids, sender.ID)
		}
		l.decide(record.Command{ShelveSenders: ids}, nil)
	}
	for pool, kept := range keptSenders {
		if l.forgetting || l.saved.Shelved[pool] < kept+batch {
			continue
		}
		if ids := l.forgettable(judge.Pool(pool), batch); ids != nil {
			l.forgetting = true
			l.decide(record.Command{ForgetSenders: ids}, func(record.Result) { l.forgetting = false })
		}
	}
}
