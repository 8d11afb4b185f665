package leader

import (
	"cmp"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

const (
	// A leader stream carries what arrives in time, and at most lineWindows windows of values. Past that,
	// a feed may still send 1/lightShare of a window, so that small values do not wait for bulk.
	lineWindows = 4
	lightShare  = 256
)

// feed sends one stream's values to one member, as far as its credit goes.
type feed struct {
	link   *streamServer
	id     uint64
	stream int
	next   uint64
	credit int
	// turn is the link's count of chunks as of this feed's last.
	turn uint64
	// sibling is the stream's next feed in the index.
	sibling *feed

	begun, queued, parked, closed bool
	// drains is set while it reads from the disk.
	drains bool
	// ahead marks a runner's feed, which gets values before they are saved. The others serve a Follow.
	ahead  bool
	follow service.Follow
	// starvedAt is a value whose blob the follower cannot find, or 0.
	starvedAt uint64
}

// Followers read the saved ledger, and runners the speculative state.
const (
	ofFollowers = iota
	ofRunners
)

// feeds is the leader's index of feeds.
type feeds struct {
	byStream [2]feedIndex
	habits   [2]prefetch.Habit
	queue    []*feed
	starved  []*feed
	chunks   []record.Chunk
	// indexed is the program whose streams the followers' feeds are listed under.
	indexed ident.Hash
	// recheck is set when a follower's stream or reader may have changed.
	recheck    bool
	unwatchDue time.Duration
}

// feedIndex has the first feed of each stream.
type feedIndex []*feed

func (x feedIndex) first(stream int) *feed {
	if stream < 0 || stream >= len(x) {
		return nil
	}
	return x[stream]
}

// place returns where a stream's list points to f, or else its end.
func (x feedIndex) place(f *feed) **feed {
	at := &x[f.stream]
	for *at != nil && *at != f {
		at = &(*at).sibling
	}
	return at
}

func (x *feedIndex) add(f *feed) {
	*x = append(*x, make([]*feed, max(0, f.stream+1-len(*x)))...)
	if at := x.place(f); *at == nil {
		*at, f.sibling = f, nil
	}
}

func (x feedIndex) remove(f *feed) {
	if x.first(f.stream) == nil {
		return
	}
	if at := x.place(f); *at == f {
		*at = f.sibling
	}
}

func (f *feed) tables() (byID map[uint64]*feed, byStream *feedIndex) {
	if f.ahead {
		return f.link.runnerFeeds, &f.link.leader.byStream[ofRunners]
	}
	return f.link.follows, &f.link.leader.byStream[ofFollowers]
}

func (l *Leader) openFeed(f *feed) {
	byID, byStream := f.tables()
	byID[f.id], f.closed = f, false
	byStream.add(f)
	l.enqueue(f)
}

func (l *Leader) closeFeed(f *feed) {
	if f == nil {
		return
	}
	byID, byStream := f.tables()
	f.closed = true
	delete(byID, f.id)
	byStream.remove(f)
	if !f.ahead && !f.follow.Outbox {
		l.unwatchDue = l.member.Now + timing.UnwatchDelay
	}
}

func (l *Leader) closeFeeds(link *streamServer) {
	for _, table := range [...]map[uint64]*feed{link.follows, link.runnerFeeds} {
		for _, f := range table {
			l.closeFeed(f)
		}
	}
}

func (l *Leader) credit(f *feed, bytes int) {
	if f == nil {
		return
	}
	if f.follow.Outbox && f.credit <= 0 && !f.closed && l.indexed == l.saved.Graph.Hash {
		l.skipUnkept(f)
	}
	f.credit += bytes
	l.enqueue(f)
}

func (l *Leader) enqueue(f *feed) {
	if !f.queued && !f.parked && f.credit > 0 {
		f.queued = true
		l.queue = append(l.queue, f)
	}
}

// pollFeeds passes on what each stream has gained since the last time.
func (l *Leader) pollFeeds() {
	l.reindex()
	l.pollStarved()
	for readers, touched := range [...][]int{ofFollowers: l.saved.Touched(), ofRunners: l.speculative.Touched()} {
		if len(touched) >= waveFeeds {
			l.habits[readers].Begin()
		}
		for _, stream := range touched {
			for f := l.byStream[readers].first(stream); f != nil; f = f.sibling {
				if len(touched) >= waveFeeds {
					prefetch.Note(&l.habits[readers], &l.byStream[readers][stream])
					prefetch.Note(&l.habits[readers], f)
				}
				l.enqueue(f)
			}
		}
	}
	l.pumpQueue()
	l.speculative.Tidy()
	if l.unwatchDue != timing.Never && l.member.Due(max(l.unwatchDue, l.openedAt+timing.UnwatchDelay)) {
		l.unwatchIdle()
	}
}

// pumpQueue reads backlogs only for a slice of the host's loop, on which other Bodies' values wait meanwhile. The rest have the next turn.
func (l *Leader) pumpQueue() {
	later, read := 0, false
	for i := 0; i < len(l.queue); i++ { // A feed may queue again.
		f := l.queue[i]
		if f.drains && !f.closed {
			if spent, slice := l.member.Env.Turn(); read && spent > slice {
				l.queue[later], later = f, later+1
				continue
			}
			read = true
		}
		if f.queued = false; !f.closed {
			l.pump(f)
		}
	}
	clear(l.queue[later:])
	if l.queue = l.queue[:later]; later > 0 {
		l.member.WakeAt(l.member.Now)
	}
}

// pump sends a feed its next values, until it runs out of them or of credit, or its leader stream is full.
func (l *Leader) pump(f *feed) {
	read, head := l.saved.Read, l.saved.Flows
	if f.ahead {
		read, head = l.speculative.Read, l.speculative.Flows
	}
	light := l.member.Tuning.WindowBytes / lightShare
	for f.credit > 0 && f.next <= head[f.stream].Head && !f.parked {
		most, onDisk := f.credit, l.saved.OnDisk(f.stream, f.next)
		resumes := onDisk && !f.drains
		switch {
		case onDisk && f.link.full():
			f.park()
			return
		case resumes: // Every reader of a backlog gets something before any gets a window.
			most = 1
		case onDisk: // What does not fit would be read again.
			most = min(most, f.link.room())
		}
		f.drains = onDisk
		if l.chunks = read(f.stream, f.next, most, l.chunks[:0]); len(l.chunks) == 0 {
			return
		}
		for _, chunk := range l.chunks {
			if chunk.Epoch <= l.saved.View.Inherited {
				chunk.Member = 0
			}
			if light -= len(chunk.Values); light < 0 && f.link.full() {
				f.park()
				break
			}
			f.send(chunk)
		}
		if clear(l.chunks); resumes {
			l.enqueue(f)
			return
		}
	}
}

func (f *feed) send(chunk record.Chunk) {
	f.link.turns++
	f.next, f.credit, f.turn = chunk.Last()+1, f.credit-len(chunk.Values), f.link.turns
	if link := f.link; f.ahead {
		link.fed = link.fed || !chunk.Named() // no entry waits for a blob to be fetched
		link.travel(link.PutFeed(link.epoch, f.id, chunk))
	} else {
		link.travel(link.PutChunk(msg.DownChunk, f.id, chunk))
	}
}

func (f *feed) park() { f.parked, f.link.parked = true, append(f.link.parked, f) }

func (link *streamServer) travel(bytes int) {
	link.travelling.Send(bytes, link.ArrivalBytes(), link.member.Now)
}

func (link *streamServer) widest() int { return lineWindows * link.member.Tuning.WindowBytes }

// room leaves out what the member may have without yet saying so.
func (link *streamServer) room() int {
	return min(link.travelling.Size(), link.widest()) + link.ArrivalBytes() - link.travelling.Flying()
}

func (link *streamServer) full() bool { return link.room() <= 0 }

// arrived lets the parked feeds try again, the one that has gone longest without a value first.
func (link *streamServer) arrived(bytes int) {
	link.travelling.Path = link.Path()
	if link.travelling.Arrived(bytes, link.member.Env.Now(), link.widest()); link.full() {
		return
	}
	slices.SortStableFunc(link.parked, func(a, b *feed) int { return cmp.Compare(a.turn, b.turn) })
	for _, f := range link.parked {
		f.parked = false
		link.leader.enqueue(f)
	}
	link.parked = nil
}
