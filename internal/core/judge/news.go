package judge

import (
	"github.com/hearthnet/bodyline/internal/core/record"
)

// hearFailure gives the program a failure with the record that saves it, so that it comes exactly once.
func (b *Metadata) hearFailure(component, cause string) {
	if listener := b.Graph.HearsErrors; listener != nil && !listener.Deaf[component] {
		b.AppendValues(b.Graph.Nodes[listener.Component].Inbox, record.NewsOfFailure(component, cause).Append(nil))
	}
}

// tell saves news together with what it changes, so that the next leader neither repeats nor misses any.
func (b *Metadata) tell(tell *record.Tell) *record.Rejection {
	listener := b.Graph.HearsTroubles
	if listener == nil {
		return record.Reject(record.Invalid, "the program does not read troubles")
	}
	for _, news := range tell.News {
		b.AppendValues(b.Graph.Nodes[listener.Component].Inbox, news.Append(nil))
	}
	b.Told = tell.Told
	return nil
}
