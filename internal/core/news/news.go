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
	// maxTold bounds the troubles of components that the log keeps at once. The others are told as those end.
	maxTold = 256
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
	places := make(map[key]int, len(told))
	for i, old := range told {
		places[key{old.Kind, old.Subject}] = i
	}
	for _, trouble := range f.Troubles {
		k := key{trouble.Kind, trouble.Subject}
		i, known := places[k]
		if holds[k] = true; known && !told[i].Over || !known && len(told) >= maxTold && !ofMember(k.kind) || !lasted(k, timing.NewsPatience) {
			continue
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
	return &record.Tell{News: news, Told: told}, due
}

func ofMember(kind record.TroubleKind) bool { return kind == record.Away || kind == record.BadDisk }

// mostRelapses is enough to bring holdDown to its limit.
const mostRelapses = 4

// holdDown is how long a trouble must stay away to be over. It grows while the trouble keeps coming back.
func holdDown(relapses int) time.Duration {
	return min(timing.NewsPatience<<(2*relapses), timing.NewsMemory)
}

// add puts refused components together, so that a host with fifty of them makes one piece of news.
func add(list []record.News, told record.Told, cause, text string) []record.News {
	if i := slices.IndexFunc(list, func(n record.News) bool {
		return told.Kind == record.Refused && n.Kind == told.Kind && n.Over == told.Over && n.Sleeper == told.Sleeper && n.Text == text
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
