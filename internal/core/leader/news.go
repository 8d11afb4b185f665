package leader

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/news"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// newsDesk tells a program of troubles. Whatever changes one sets newsDue to 0, so a Body at peace sets no timer, except for its backups.
type newsDesk struct {
	teller  news.Teller
	newsDue time.Duration
}

func (l *Leader) sleepsByHabit(m *view.Member) bool { return m.Dozes && l.speculative.View.Sleeps(m) }

func (l *Leader) pollNews() {
	if l.speculative.Graph.HearsTroubles == nil {
		l.newsDesk = newsDesk{}
		return
	}
	v := l.speculative.View
	if v.Plan.Term != l.term || v.Plan.Program != v.Program || !l.member.Due(l.newsDue) {
		return
	}
	var tell *record.Tell
	tell, l.newsDue = l.teller.Review(news.Facts{
		Now: l.member.Now, Time: l.clock.BodyTime(l.speculative), Told: l.speculative.Told,
		Troubles: slices.Concat(l.troublesOfMembers(), l.troublesOfComponents(), l.troublesOfBackups()),
		Removed:  func(name string) bool { return v.MemberByName(name) == nil },
		Dropped: func(name string) bool {
			_, stays := l.speculative.Graph.Index(name)
			return !stays
		},
	})
	if v.Backups.Schedule.Every > 0 {
		l.newsDue = min(l.newsDue, l.member.Now+backupReview)
	}
	if l.member.WakeAt(l.newsDue); tell != nil {
		l.decide(record.Command{Tell: tell}, nil)
	}
}

func (l *Leader) troublesOfMembers() (list []news.Trouble) {
	v := l.speculative.View
	for i := range v.Members {
		member := &v.Members[i]
		p, t := l.peers.ByKey(member.Key), news.Trouble{Subject: member.Name, Sleeper: l.sleepsByHabit(member)}
		var disk msg.Disk
		if member.ID == l.member.Self.Member {
			if p = l.peers.Me; l.member.Condition.Full {
				disk = msg.DiskNearlyFull
			}
		} else if p != nil {
			disk = p.Greeting.Disk
		}
		switch {
		case p == nil || l.streamServer(p) == nil:
			t.Kind, t.Text = record.Away, member.Name+" is not answering"
		case disk != "":
			t.Kind, t.Cause = record.BadDisk, string(disk)
			t.Text = "the disk of " + member.Name + " is " + t.Cause
		default:
			continue
		}
		list = append(list, t)
	}
	return list
}

// troublesOfComponents leaves out failed values, which errors has, and what only follows from a refusal.
func (l *Leader) troublesOfComponents() (list []news.Trouble) {
	v, g := l.speculative.View, l.speculative.Graph
	for _, t := range l.troubles {
		if t.Kind != record.Failed && t.Kind != record.Waiting {
			text, _ := news.InWords(t)
			list = append(list, news.Trouble{Kind: t.Kind, Subject: t.Component, Cause: t.Cause, Text: text})
		}
	}
	for _, refusal := range l.roster.Refusals(v, g) {
		for _, c := range refusal.Components {
			component := &g.Components[c]
			list = append(list, news.Trouble{Kind: record.Refused, Subject: component.Name, Cause: refusal.Reason, Sleeper: slices.Contains(v.Plan.Relays, c) || l.onlySleepersOffer(v, component.Needs)})
		}
	}
	return slices.DeleteFunc(list, func(t news.Trouble) bool { return g.HearsTroubles.Deaf[t.Subject] })
}

func (l *Leader) onlySleepersOffer(v *view.View, needs []string) (only bool) {
	for i := range v.Members {
		if m := &v.Members[i]; m.Works() && !slices.ContainsFunc(needs, func(need string) bool { return !slices.Contains(m.Offers, need) }) {
			if only = l.sleepsByHabit(m); !only {
				break
			}
		}
	}
	return only
}
