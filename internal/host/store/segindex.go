package store

import (
	"bytes"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// segmentIndex says where every retained entry is, and how much of each segment is needed.
type segmentIndex struct {
	logs map[uint64]*indexedLog
	// live counts each segment's needed bytes, and has only the segments that are needed.
	live      map[uint32]int64
	totalLive int64
}

type indexedLog struct {
	meta        []byte
	metaSegment uint32
	span        span
	places      []place // one for each index in span
}

func newSegmentIndex() segmentIndex {
	return segmentIndex{logs: map[uint64]*indexedLog{}, live: map[uint32]int64{}}
}

// apply adopts a durable record of the given segment.
func (x *segmentIndex) apply(r record, segment uint32) {
	log := x.logs[r.id]
	if log == nil {
		log = new(indexedLog)
		x.logs[r.id] = log
	} else {
		x.count(log.metaSegment, -recordHeaderSize-int64(len(log.meta)))
	}
	x.resize(log, r.span)
	if len(r.meta) == 0 {
		delete(x.logs, r.id)
		return
	}
	log.meta, log.metaSegment = bytes.Clone(r.meta), segment
	x.count(segment, recordHeaderSize+int64(len(r.meta)))
	for i, p := range r.places {
		at := int(r.index-r.span.first) + i
		if at == len(log.places) {
			log.places = append(log.places, p)
		} else {
			x.release(log.places[at : at+1])
			log.places[at] = p
		}
		x.count(p.segment, placeSize+int64(p.size))
	}
}

// resize forgets the entries outside a new span. The record that brings it supplies those it lacks.
func (x *segmentIndex) resize(log *indexedLog, to span) {
	from := log.span
	log.span = to
	if to.first < from.first || to.first >= from.end || to.first == to.end {
		x.release(log.places)
		log.places = nil
		return
	}
	lo, hi := to.first-from.first, min(to.end, from.end)-from.first
	x.release(log.places[:lo])
	x.release(log.places[hi:])
	log.places = log.places[lo:hi]
}

func (x *segmentIndex) release(places []place) {
	for _, p := range places {
		x.count(p.segment, -placeSize-int64(p.size))
	}
}

func (x *segmentIndex) count(segment uint32, size int64) {
	x.totalLive += size
	if x.live[segment] += size; x.live[segment] == 0 {
		delete(x.live, segment)
	}
}

func (log *indexedLog) extents() []disk.Extent {
	extents := make([]disk.Extent, len(log.places))
	for i, p := range log.places {
		extents[i] = disk.Extent{Index: log.span.first + uint64(i), Term: p.term, Size: int(p.size)}
	}
	return extents
}

// find returns a copy of the places that disk.Log.Entries should read.
func (x *segmentIndex) find(id, lo, hi uint64, maxBytes int) (places []place, err error) {
	log := x.logs[id]
	for index := lo; index < hi; index++ {
		if log == nil || index < log.span.first || index >= log.span.end {
			return nil, notRetained(id, index)
		}
		p := log.places[index-log.span.first]
		if maxBytes -= int(p.size); maxBytes < 0 && index > lo {
			break
		}
		places = append(places, p)
	}
	return places, nil
}

// pinning returns records that, written anew, free about budget bytes of a segment.
func (x *segmentIndex) pinning(segment uint32, budget int64) (records []record) {
	budget = min(budget, x.live[segment])
	for id, log := range x.logs {
		whole := record{id: id, meta: log.meta, span: log.span}
		if budget > 0 && log.metaSegment == segment {
			records = append(records, whole)
			budget -= recordHeaderSize + int64(len(log.meta))
		}
		for i := 0; i < len(log.places) && budget > 0; i++ {
			run := whole
			run.index = log.span.first + uint64(i)
			for ; i < len(log.places) && budget > 0 && log.places[i].segment == segment; i++ {
				run.places = append(run.places, log.places[i])
				budget -= placeSize + int64(log.places[i].size)
			}
			if len(run.places) > 0 {
				records = append(records, run)
			}
		}
	}
	return records
}
