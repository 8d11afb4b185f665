package history

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
)

// Points gives an answer's points in order, each only for the call. A list of a large chart's
// would be so much garbage that collecting it held up live values. See journal/history.md.
type Points iter.Seq[*Point]

// Listed gives the points in a list.
func Listed(list []Point) Points {
	return func(yield func(*Point) bool) {
		for i := range list {
			if !yield(&list[i]) {
				return
			}
		}
	}
}

// List returns copies of the points. It is never nil.
func (points Points) List() []Point {
	list := []Point{}
	for p := range points {
		kept := *p
		if kept.Value = slices.Clone(p.Value); p.Summary != nil {
			kept.Summary = new(*p.Summary)
		}
		list = append(list, kept)
	}
	return list
}

// moment is the entries of one time.
type moment struct {
	count, bytes int
	// next is the place of the next one in the answer.
	next int
}

// sift ends the search at the first time for which an answer has no room, and gives the times before it their places.
// Only the times are sorted, since a chart of many keys has far fewer of those than entries.
func (r *reader) sift() map[int64]*moment {
	moments := map[int64]*moment{}
	for i := range r.found {
		e := &r.found[i]
		m := moments[e.start]
		if m == nil {
			m = &moment{}
			moments[e.start] = m
		}
		m.count, m.bytes = m.count+1, m.bytes+len(e.text)
	}
	r.sifted, r.bytes = 0, 0
	for _, at := range slices.Sorted(maps.Keys(moments)) {
		if at >= r.end || r.sifted >= r.query.Limit || r.bytes >= answerBytes {
			r.end, r.cut = min(r.end, at), true
			break
		}
		m := moments[at]
		m.next, r.sifted, r.bytes = r.sifted, r.sifted+m.count, r.bytes+m.bytes
	}
	r.siftedBytes = r.bytes
	return moments
}

// points puts in order what the answer has room for.
func (r *reader) points() Points {
	moments := r.sift()
	ordered := make([]*entry, r.sifted)
	for i := range r.found {
		if e := &r.found[i]; e.start < r.end {
			m := moments[e.start]
			ordered[m.next] = e
			m.next++
		}
	}
	return func(yield func(*Point) bool) {
		var p Point
		var numbers Summary
		for _, e := range ordered {
			if p.Key = r.keys[e.key]; !p.Time.Equal(time.UnixMilli(e.start)) {
				p.Time = r.timeOf(e.start)
			}
			if r.table != nil {
				mean := min(max(e.sum/float64(e.count), e.min), e.max) // Rounding could take it outside.
				numbers = Summary{e.min, e.max, e.sum, e.count}
				p.Field, p.Value, p.Summary = e.text, component.FloatType.AppendJSON(p.Value[:0], component.Float(mean)), &numbers
			} else {
				p.Field, p.Value = r.query.Field, append(p.Value[:0], e.text...)
			}
			if !yield(&p) {
				return
			}
		}
	}
}
