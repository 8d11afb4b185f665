package history

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

// An answer has about DefaultLimit points, or one for each key if that is more, unless its query asks for up to MaxLimit.
const DefaultLimit, MaxLimit = 10_000, 50_000

// Query says what to read from a history. Its texts are as `bodyline query` takes them.
type Query struct {
	// History is the name of the block.
	History string
	// Since is the first time, and End the first after the last. Each is an age such as "1h", a time
	// in RFC 3339, or a date or time in the program's zone. Left empty, it sets no bound.
	Since, End string
	// Step, such as "5m", "1d" or "1mo", asks for summaries of the numbers in place of the values.
	// Since and End are then widened to whole steps.
	Step string
	// Key, unless it is nil, is the only key to read.
	Key *string
	// Field, unless it is empty, is the only field of a record to read. Dots reach into nested ones.
	Field string
	// Limit is how many points an answer has, except that those of one time stay together.
	Limit int
}

// Point is one value, or the summary of one field in one step.
type Point struct {
	// Time is when the value entered the Body, to the millisecond, or when the step starts.
	Time  time.Time `json:"time"`
	Key   string    `json:"key,omitempty"`
	Field string    `json:"field,omitempty"`
	// Value is the value, or the mean of the step.
	Value json.RawMessage `json:"value"`
	// Summary is nil unless the query has a step.
	*Summary
}

// Summary describes the numbers in one step.
type Summary struct {
	Min   float64 `json:"min"`
	Max   float64 `json:"max"`
	Sum   float64 `json:"sum"`
	Count int64   `json:"count"`
}

// Answer is the points that a query asked for, in order of time, then key, and then field or arrival.
type Answer struct {
	// Since and End are the query's. If it has no end, End is the Body's time.
	Since  time.Time `json:"since,omitzero"`
	End    time.Time `json:"end"`
	Zone   string    `json:"zone"`
	Points []Point   `json:"points"`
	// More says that the answer was cut short. The same query from Next on gives the rest.
	More bool      `json:"more,omitempty"`
	Next time.Time `json:"next,omitzero"`
	// KeptSince is set if some of what was asked for is no longer kept so finely. From then on it is.
	KeptSince time.Time `json:"kept_since,omitzero"`
}

// After returns the query for what follows an answer that has More.
func (q Query) After(part Answer) Query {
	if q.Since = part.Next.Format(time.RFC3339Nano); q.End != "" { // An age would move on meanwhile.
		q.End = part.End.Format(time.RFC3339Nano)
	}
	return q
}

// Every time of a Body is between these, which are in the years 1677 and 2262.
const earliest, latest = -1 << 63 / 1_000_000, 1 << 63 / 1_000_000

// Search is a query that has been understood.
type Search struct {
	query Query
	// limited is set if the query has given its Limit.
	limited    bool
	step       step
	since, end int64
	now        time.Time
	zone       *time.Location
}

// Parse checks a query that is made at the Body's time now, of a program in this zone.
func (q Query) Parse(now time.Time, zone *time.Location) (s Search, err error) {
	limited := q.Limit != 0
	if q.Limit = cmp.Or(q.Limit, DefaultLimit); q.Limit < 0 || q.Limit > MaxLimit {
		return s, fmt.Errorf("limit is from 1 to %d", MaxLimit)
	}
	s = Search{query: q, limited: limited, since: earliest, end: latest, now: now, zone: zone}
	if q.Since != "" {
		s.since, err = ParseTime("since", q.Since, now, zone)
	}
	if q.End != "" && err == nil {
		s.end, err = ParseTime("end", q.End, now, zone)
	}
	if q.Step != "" && err == nil {
		s.step, err = parseStep(q.Step)
	}
	if err == nil && q.Since != "" && q.End != "" && s.end < s.since {
		err = errors.New("end is before since")
	}
	s.since, s.end = min(max(s.since, earliest), latest), min(max(s.end, earliest), latest)
	if err == nil && q.Step != "" {
		s.since, _ = s.calendar().around(s.since)
		s.end = s.ceiling(s.end)
	}
	return s, err
}

func (s Search) calendar() *calendar { return &calendar{step: s.step, zone: s.zone} }

// ceiling returns the first start of a step from a time on.
func (s Search) ceiling(at int64) int64 {
	_, end := s.calendar().around(at - 1)
	return end
}

// timeOf gives a time in the program's zone, unless that had an offset then which RFC 3339 cannot say.
func (s Search) timeOf(at int64) time.Time {
	local := time.UnixMilli(at).In(s.zone)
	if _, offset := local.Zone(); offset%60 != 0 {
		return local.UTC()
	}
	return local
}

// source chooses the tier to read. Days that were summed up in another zone are worked out from their hours, while those last.
func (s Search) source(counts tally) tier {
	if s.query.Step == "" {
		return values
	}
	rezoned := counts.zone != s.zone.String() || counts.rezoned != 0 && s.since < counts.rezoned+dayMillis
	if hourly := counts.tiers[hours]; s.step.source() == days && rezoned && (hourly.first == 0 || hourly.complete <= s.since) {
		return hours
	}
	return s.step.source()
}

// Run answers from a history's state. The points come apart from the Answer, and no longer need that state.
func (s Search) Run(state State) (Answer, Points, error) {
	r := reader{Search: s, state: state}
	counts, err := readTally(r.get(tallyKey))
	r.check(err)
	counts.reviewAhead(s.now)
	answer := Answer{End: s.timeOf(s.now.UnixMilli()), Zone: s.zone.String()}
	if s.query.Since != "" {
		answer.Since = s.timeOf(s.since)
	}
	if s.query.End != "" {
		answer.End = s.timeOf(s.end)
	}
	r.from = s.source(counts)
	if kept := &counts.tiers[r.from]; kept.complete != 0 && kept.complete > s.since {
		answer.KeptSince = s.timeOf(r.leaveOutRagged(kept))
	}
	r.readKeys()
	points := r.points()
	if r.cut {
		answer.More, answer.Next = true, s.timeOf(r.end)
	}
	return answer, points, r.err
}

// leaveOutRagged passes over the steps of which a part may be gone, since their sums would be wrong. It returns where they end.
func (r *reader) leaveOutRagged(kept *queue) int64 {
	if r.query.Step == "" {
		return kept.complete
	}
	whole := r.ceiling(kept.complete)
	if ragged := kept.ragged(r.from); ragged > r.now.UnixMilli() { // A wrong clock dated those. What has come since is whole.
		r.gap[0], _ = r.calendar().around(ragged)
		r.gap[1] = whole
	} else {
		r.since = whole
	}
	return whole
}
