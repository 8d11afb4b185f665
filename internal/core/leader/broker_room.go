package leader

import (
	"math"

	"github.com/hearthnet/bodyline/internal/core/graph"
)

func (l brokerProgram) Behind(c int) bool {
	return l.paths.Slowed(&l.speculative.Metadata, c, math.MaxInt32) != ""
}

func (l brokerProgram) Storage() (stored, room int64) {
	return l.saved.StoredBytes() - l.saved.Backlog(graph.ErrorStream), l.storage.LimitNow(l.saved.View)
}
