package ledger

import (
	"errors"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shield"
	"github.com/hearthnet/bodyline/internal/core/trace"
)

// traceStore is a Ledger as package trace sees it.
type traceStore struct{ *Ledger }

func (l traceStore) Get(id uint64, key []byte) []byte { return l.get(folder{traceKeys, id}, key) }

func (l traceStore) Put(id uint64, key, value []byte) {
	l.keys.put(folder{traceKeys, id}, key, value)
	l.Implied += len(value)
}

// Trace first runs after the commit, and again at every replay, so a panic in it would stop all holders for good.
func (l savedShelf) Trace(step *record.Step) {
	// Nobody asks a remote holder, and it holds many homes.
	if l.Remote() || !l.survives(func() { trace.Keep(&l.Metadata, traceStore(l), step.Host.Member, step.Notes) }) {
		l.survives(func() { trace.Forgo(&l.Metadata, traceStore(l), step.Notes) })
	}
}

// survives does work on which no verdict rests, and reports false if that panics.
func (l *Ledger) survives(work func()) bool {
	err := shield.Call(func() error { work(); return nil })
	if bug, is := errors.AsType[*shield.Panic](err); is {
		l.Mishap = bug
	}
	return err == nil
}

func (l savedShelf) Sign(inbox, count int, by string) {
	if flow := &l.Flows[inbox]; !l.Remote() {
		l.survives(func() { trace.Sign(traceStore(l), flow.ID, flow.Head+1-uint64(count), flow.Head, by) })
	}
}

func (unsavedShelf) Trace(*record.Step) {}

func (unsavedShelf) Sign(int, int, string) {}

// Traces answers a search for the chains behind recent values.
func (l *Ledger) Traces(search trace.Search) *trace.Found {
	return search.Run(&l.Metadata, traceStore{l})
}
