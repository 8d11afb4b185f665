package leader

import (
	"fmt"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// follow serves a Follow, or says why it cannot.
func (l *Leader) follow(link *streamServer, id uint64, request msg.FollowRequest) {
	l.reindex()
	l.closeFeed(link.follows[id])
	link.follows[id] = &feed{link: link, id: id, next: request.Follow.Next, credit: request.Credit, follow: request.Follow}
	l.resolve(link.follows[id])
}

// resolve opens a follower's feed, or ends it. The follower may know of records that this leader
// has yet to apply, so a refusal stands only if it still holds once everything so far is saved.
func (l *Leader) resolve(f *feed) {
	if f.closed = true; l.tryFollow(f) == "" {
		return
	}
	l.confirm(func() {
		if l.reindex(); f.link.follows[f.id] != f || !f.closed {
			return
		}
		if reason := l.tryFollow(f); reason != "" {
			delete(f.link.follows, f.id)
			f.link.PutJSON(msg.DownEnded, f.id, service.Error{Code: service.Closed, Reason: reason})
		}
	})
}

func (l *Leader) tryFollow(f *feed) (refusal string) {
	g, follow := l.saved.Graph, f.follow
	switch f.stream = follow.Name().In(g); {
	case f.stream == graph.None:
		return "the program has no such stream from " + follow.Component
	case g.Streams[f.stream].Type != follow.Type:
		return "a deploy changed the type of " + follow.Component
	case follow.Stream != 0 && l.saved.Flows[f.stream].ID != follow.Stream:
		return "a deploy replaced " + follow.Component
	case follow.Reader == 0 && follow.Next > l.saved.Flows[f.stream].Head+1:
		return fmt.Sprintf("%s has had only %d values, so number %d is from another stream", follow.Component, l.saved.Flows[f.stream].Head, follow.Next-1)
	case follow.To != "" && !g.Reads(follow.To, f.stream):
		return "a deploy removed the connection from " + follow.Component + " to " + follow.To
	case follow.Reader != 0 && l.saved.Flows[f.stream].Reader != follow.Reader:
		return "another reader has taken over " + follow.Component
	}
	l.openFeed(f)
	if f.next == 0 {
		f.next = l.saved.Flows[f.stream].Head + 1
		f.link.travel(f.link.PutChunk(msg.DownChunk, f.id, record.Chunk{First: f.next}))
	}
	if follow.Outbox && !f.begun {
		l.skipUnkept(f)
	}
	f.begun = true
	if stream := l.speculative.Graph.Port(follow.Component, follow.Port); !follow.Outbox && stream != graph.None {
		l.watch(stream, true)
	}
	return ""
}

// reindex checks every open follower against the saved program and readers.
func (l *Leader) reindex() {
	if !l.recheck && l.indexed == l.saved.Graph.Hash {
		return
	}
	l.recheck, l.indexed = false, l.saved.Graph.Hash
	clear(l.byStream[ofFollowers])
	for _, link := range l.servers {
		for _, id := range slices.Sorted(maps.Keys(link.follows)) {
			if f := link.follows[id]; !f.closed {
				l.resolve(f)
			}
		}
	}
}

// skipUnkept moves a follower that starts, or has been held up, past what the outbox has let go.
// One that keeps up gets every value, however little the outbox keeps.
func (l *Leader) skipUnkept(f *feed) {
	f.next = max(f.next, l.expire(f.stream)+1)
}

// watch makes a port's host write all its values, or stop doing so.
func (l *Leader) watch(stream int, on bool) {
	if l.speculative.Flows[stream].Watched == on {
		return
	}
	graph := l.speculative.Graph
	c := graph.Streams[stream].Owner
	port := graph.Components[c].Ports[stream-graph.Nodes[c].Out].Name
	l.decide(record.Command{Watch: &record.Watch{Component: graph.Components[c].Name, Port: port, On: on}}, func(record.Result) {
		host, _ := l.speculative.View.Plan.HostOf(c)
		for _, link := range l.servers {
			if link.host == host && l.running != 0 && link.epoch == l.running {
				var flag uint64
				if on {
					flag = 1
				}
				link.PutUints(msg.DownWatch, link.epoch, uint64(stream), flag)
			}
		}
	})
}

func (l *Leader) unwatchIdle() {
	if l.speculative.Graph.Hash != l.indexed {
		l.unwatchDue = l.member.Now + timing.UnwatchDelay
		return
	}
	l.unwatchDue = timing.Never
	for stream, flow := range l.speculative.Flows {
		if flow.Watched && l.byStream[ofFollowers].first(stream) == nil {
			l.watch(stream, false)
		}
	}
}
