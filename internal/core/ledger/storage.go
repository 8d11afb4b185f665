package ledger

import (
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// keptLinks is how much recent history stays readable. The rest is folded into the head.
const keptLinks = 1000

// droppedFolders lists the stored keys that a deploy discards.
func (l *Ledger) droppedFolders(k *judge.Carry) []folder {
	var dropped []folder
	for c, heir := range judge.Heirs(k.States, len(l.Accounts)) {
		if heir == graph.None && (l.Graph.Components[c].State != "" || l.Accounts[c].Timers > 0) {
			dropped = append(dropped, l.stateFolder(c, false), l.stateFolder(c, true), folder{layoutKeys, l.Accounts[c].ID})
		}
		if heir == graph.None {
			dropped = append(dropped, folder{traceKeys, l.Accounts[c].ID})
		}
	}
	for stream, heir := range judge.Heirs(k.Streams, len(l.Flows)) {
		if flow := l.Flows[stream]; heir == graph.None && flow.Head > 0 {
			dropped = append(dropped, folder{chunkKeys, flow.ID}, folder{doubtKeys, flow.ID}, folder{traceKeys, flow.ID})
		}
	}
	return dropped
}

// savedShelf is a Ledger as the judge sees it.
type savedShelf struct{ *Ledger }

func (l savedShelf) Write(account uint64, part *record.Part) {
	l.write(folder{stateKeys, account}, part.StateWrites, part.Named)
	l.write(folder{timerKeys, account}, part.TimerWrites, false)
	if part.Counts {
		l.keepCounted(part)
	}
}

func (l savedShelf) AddLink(link record.Link) {
	l.put(folder{kind: historyKeys}, numberKey(link.Height), wire.MustJSON(link))
	if link.Height > keptLinks+1 {
		l.put(folder{kind: historyKeys}, numberKey(link.Height-keptLinks), nil)
	}
}

func (l savedShelf) LetGo(id blob.ID) { l.letGo(id) }

func (l savedShelf) Leave(k *judge.Carry) {
	l.file()
	if k.Edit != nil {
		// A first deploy has a handover too: it gives a gate the start of its variable.
		l.handOver(k)
		if !l.View.Program.IsZero() {
			l.archive(k)
		}
	}
	for _, f := range l.droppedFolders(k) {
		l.dropped = append(l.dropped, f)
		l.endUses(f)
		if from := l.lenders[f]; from != nil {
			from.discarded = true
		}
	}
}

func (l savedShelf) Reshape(program []byte, kept []int) {
	l.put(folder{kind: programKeys}, nil, program)
	for stream, heir := range judge.Heirs(kept, len(l.stocks)) {
		if s := l.stocks[stream]; s != nil && heir == graph.None {
			for _, n := range s.named {
				l.sharing.remove(s, n.largeValue)
			}
		}
	}
	l.stocks, l.heard = carryOver(l.stocks, kept), carryOver(l.heard, kept)
	l.touched, l.holding, l.naming = touched{}, touched{}, touched{}
	for stream := range l.eachStock {
		l.naming.add(stream)
		l.holding.add(stream)
	}
}
