package bodyline

import (
	"github.com/hearthnet/bodyline/api"
)

// Queries of history blocks.
type (
	// Query says what Client.Query is to read: the History's name, and optionally Since, End, Step, Key, Field and Limit.
	Query = api.Query
	// Series answers a Query with Points, oldest first.
	Series = api.Series
	// Point is one Value with its Time and Key. If the query has a step, it is the mean of one Field, with a Summary.
	Point = api.Point
	// TraceQuery chooses the traces for Client.WhyAt.
	TraceQuery = api.TraceQuery
	// Summary is the Min, Max, Sum and Count of the numbers in one step.
	Summary = api.PointSummary
)
