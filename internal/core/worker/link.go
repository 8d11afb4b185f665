package worker

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// runnerLink is the Worker as its runner sees it.
type runnerLink struct{ *Worker }

func (l runnerLink) Now() time.Duration { return l.member.Env.Now() }

func (l runnerLink) Apart(work, then func()) { l.member.Env.Apart(work, then) }

func (l runnerLink) Open(feed uint64, stream int, next uint64, credit int) {
	next, credit = l.skipFirst(feed, stream, next, credit)
	l.leaderStream.PutUints(msg.UpOpen, l.plan.Epoch, feed, uint64(stream), next, uint64(credit))
}

func (l runnerLink) Credit(feed uint64, bytes int) {
	if q := l.queues[feed]; q != nil {
		q.Done(bytes)
	} else {
		l.refill(feed, bytes)
	}
}

func (l runnerLink) Close(feed uint64) {
	if q := l.queues[feed]; q != nil {
		q.Close()
		delete(l.queues, feed)
	}
	l.leaderStream.PutUints(msg.UpClose, l.plan.Epoch, feed)
}

func (l runnerLink) Step(step *record.Step) int {
	size := l.leaderStream.PutStep(step)
	l.steps.add(size, l.member.Now)
	return size
}

func (l runnerLink) Read(c int, key string, floor uint64) ([]byte, bool) {
	saved, plan := l.member.Saved(), l.plan
	if saved == nil || saved.Index < floor || saved.View.Plan.RunnersEpoch() > plan.Epoch || saved.Graph.Hash != plan.Program {
		return nil, false
	}
	stored := saved.State(c, []byte(key))
	_, named := blob.Read(stored)
	return stored, saved.Err() == nil && !named
}

func (l runnerLink) Fetch(c int, keys []string) {
	payload := wire.AppendUints(nil, uint64(c))
	for _, key := range keys {
		payload = wire.AppendBytes(payload, key)
	}
	l.leaderStream.Put(msg.UpFetch, l.plan.Epoch, payload)
}

func (l runnerLink) Ask(question []byte) { l.leaderStream.Put(msg.UpInquire, l.plan.Epoch, question) }

func (l runnerLink) Ship(record []byte) { l.ship(record) }
