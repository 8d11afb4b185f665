// Package news decides what a program that reads troubles is told, and when. It takes facts and returns a record.
//
// What has been told is in the log, and only the waits are in the leader's memory. So an election delays news, and never
// repeats it. For each trouble, beginnings and ends alternate. The reasons are in journal/hearing-of-trouble.md.
package news

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

const (
	// maxTold bounds the refusals that the log keeps at once: those of sleepers, and the others. The rest are told as those end.
	// It also bounds the ended troubles that it remembers. Other kinds come bounded.
	maxTold = 256
	// subjectBytes bounds the names in one piece of news, so that a key of 1 KiB has room for them and for more.
	subjectBytes = 768
	// named is how many subjects a text spells out.
	named = 8
)

// Trouble is one that holds at present.
type Trouble struct {
	Kind    record.TroubleKind
	Subject string
	Sleeper bool
	Cause   string
	// Text is empty for a refused component, since those are told together.
	Text string
}

type key struct {
	kind    record.TroubleKind
	subject string
}

// Teller is one leader's memory. The zero Teller is ready.
type Teller struct {
	// differs has, for each trouble that is not as it was told, since when.
	differs map[key]time.Duration
}

// Facts is what a review goes by.
type Facts struct {
	// Now is the member's clock, and Time the Body's.
	Now  time.Duration
	Time int64
	// Troubles has those that hold now, and Told is the log's.
	Troubles []Trouble
	Told     []record.Told
	// Removed reports whether no member has this name, and Dropped whether no component has.
	Removed, Dropped func(name string) bool
}

// Review returns what to tell now, or nil, and when to ask again if no fact changes.
func (t *Teller) Review(f Facts) (tell *record.Tell, due time.Duration) {
	before, holds, news := t.differs, map[key]bool{}, []record.News(nil)
	t.differs, due = map[key]time.Duration{}, timing.Never
	untold := false
	lasted := func(k key, wait time.Duration) bool {
		since, known := before[k]
		if !known {
			since = f.Now
		}
		if f.Now-since >= wait {
			return true
		}
		t.differs[k], due = since, min(due, since+wait)
		return false
	}
	told := slices.DeleteFunc(slices.Clone(f.Told), func(old record.Told) bool {
		return old.Over && time.Duration(f.Time-old.At).Abs() > timing.NewsMemory
	})
	places, refusals := make(map[key]int, len(told)), map[bool]int{}
	for i, old := range told {
		if places[key{old.Kind, old.Subject}] = i; old.Kind == record.Refused && !old.Over {
			refusals[old.Sleeper]++
		}
	}
	for _, trouble := range f.Troubles {
		k := key{trouble.Kind, trouble.Subject}
		i, known := places[k]
		if holds[k] = true; k.kind == record.Away { // Nobody knows whether its disk is mended.
			holds[key{record.BadDisk, k.subject}] = true
		}
		if known && !told[i].Over || !lasted(k, timing.NewsPatience) {
			continue
		}
		if k.kind == record.Refused {
			if refusals[trouble.Sleeper]++; refusals[trouble.Sleeper] > maxTold {
				t.differs[k], untold = before[k], true
				continue
			}
		}
		begun := record.Told{Kind: k.kind, Subject: k.subject, Sleeper: trouble.Sleeper, At: f.Time}
		if known {
			begun.Relapses = min(told[i].Relapses+1, mostRelapses)
			told[i] = begun
		} else {
			places[k], told = len(told), append(told, begun)
		}
		news = add(news, begun, trouble.Cause, trouble.Text)
	}
	for i := range told {
		old := &told[i]
		if k := (key{old.Kind, old.Subject}); !old.Over && !holds[k] && lasted(k, holdDown(old.Relapses)) {
			old.Over, old.At = true, f.Time
			news = add(news, *old, "", ending(old, f))
		}
	}
	if len(news) == 0 {
		return nil, due
	}
	for i := range news {
		if news[i].Kind == record.Refused {
			news[i].Text = refusal(&news[i])
		}
	}
	if untold { // This news may have made room.
		due = min(due, f.Now+time.Second)
	}
	return &record.Tell{News: news, Told: forgetOldest(told)}, due
}

// forgetOldest leaves at most maxTold of the components' troubles that are over.
func forgetOldest(told []record.Told) []record.Told {
	var ends []int64
	for _, old := range told {
		if old.Over {
			ends = append(ends, old.At)
		}
	}
	if len(ends) <= maxTold {
		return told
	}
	slices.Sort(ends)
	last := ends[len(ends)-maxTold-1]
	return slices.DeleteFunc(told, func(old record.Told) bool { return old.Over && old.At <= last && !ofMember(old.Kind) })
}

func ofMember(kind record.TroubleKind) bool { return kind == record.Away || kind == record.BadDisk }

// mostRelapses is enough to bring holdDown to its limit.
const mostRelapses = 4

// holdDown is how long a trouble must stay away to be over. It grows while the trouble keeps coming back.
func holdDown(relapses int) time.Duration {
	return min(timing.NewsPatience<<(2*relapses), timing.NewsMemory)
}

// add puts refused components together, so that a host with fifty of them makes one or two pieces of news.
func add(list []record.News, told record.Told, cause, text string) []record.News {
	if i := slices.IndexFunc(list, func(n record.News) bool {
		return told.Kind == record.Refused && n.Kind == told.Kind && n.Over == told.Over && n.Sleeper == told.Sleeper && n.Text == text &&
			len(strings.Join(n.Subjects, ", ")+", "+told.Subject) <= subjectBytes
	}); i >= 0 {
		list[i].Subjects = append(list[i].Subjects, told.Subject)
		return list
	}
	return append(list, record.News{Kind: told.Kind, Subjects: []string{told.Subject}, Over: told.Over, Sleeper: told.Sleeper, Cause: record.Clip(cause), Text: text})
}

func refusal(n *record.News) string {
	who := strings.Join(n.Subjects[:min(len(n.Subjects), named)], ", ")
	if rest := len(n.Subjects) - named; rest > 0 {
		who += fmt.Sprintf(" and %d more", rest)
	}
	switch {
	case n.Over:
		return who + " " + n.Text
	case len(n.Subjects) == 1:
		return who + " cannot run: " + n.Cause
	}
	return fmt.Sprintf("%s cannot run; for %s, %s", who, n.Subjects[0], n.Cause)
}

// ending words the end of a trouble. That of refused components lacks their names, which refusal adds.
func ending(told *record.Told, f Facts) string {
	switch {
	case told.Kind == record.Refused && f.Dropped(told.Subject):
		return "left the program"
	case told.Kind == record.Refused:
		return "can run again"
	case ofMember(told.Kind) && f.Removed(told.Subject):
		return told.Subject + " has been removed"
	case told.Kind == record.Away:
		return told.Subject + " is back"
	case told.Kind == record.BadDisk:
		return "the disk of " + told.Subject + " is in order again"
	case told.Subject == "":
		return fmt.Sprintf("the Body's trouble (%s) is over", told.Kind)
	}
	return fmt.Sprintf("the trouble with %s (%s) is over", told.Subject, told.Kind)
}
