package api

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/lang/kinds/history"
)

type (
	// Query says what to read from a history block: the History's name, and optionally Since, End, Step,
	// Key, Field and Limit, as `bodyline query` takes them.
	Query = history.Query
	// Point is one Value with its Time and Key. If the query has a step, it is the mean of one Field, with a Summary.
	Point = history.Point
)

// Series answers a Query.
type Series struct {
	Staleness
	history.Answer
}

// Continues says why a later part of an answer lacks something that the first gave no warning of. Each part is
// read at another moment, and maybe at another member, so whoever joins them must ask this of each.
func (s *Series) Continues(first *Series) error {
	switch {
	case s.Stale && !first.Stale:
		return Errorf(service.Unavailable, "the answer is incomplete from %s on: the host that has the rest reaches no majority, and may be out of date; ask again", s.Since.Format(time.RFC3339Nano))
	case s.KeptSince.After(first.KeptSince):
		return Errorf(service.Unavailable, "the answer is incomplete from %s on: the history has dropped some of the rest meanwhile; ask again, or from a later time", s.Since.Format(time.RFC3339Nano))
	}
	return nil
}
