package record

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// BrokerTable numbers one folder of the MQTT broker's keys. Package broker gives the others their meaning.
type BrokerTable byte

// BrokerUsers holds a BrokerUser for each name. Commands write it, and the broker only reads it.
const BrokerUsers BrokerTable = 0

// BrokerCertificates has one key, for the certificate that listeners show. A command writes that too.
const BrokerCertificates BrokerTable = 255

// BrokerWaiting and BrokerInFlight hold the messages that are queued for clients. A recovery must know whether there are any.
const BrokerWaiting, BrokerInFlight BrokerTable = 1, 2

// BrokerBatches holds the orders that listeners have yet to confirm, and BrokerLarge the messages that are too large to copy.
const BrokerBatches, BrokerLarge BrokerTable = 5, 10

// IsWrittenOnce reports whether each of the table's keys gets one value, and never another, not even after its deletion.
func (t BrokerTable) IsWrittenOnce() bool {
	return t == BrokerWaiting || t == BrokerInFlight || t == BrokerBatches || t == BrokerLarge
}

// BrokerStep is what the broker has changed in one turn. Only the leader makes one, so no epoch needs to fence it.
type BrokerStep struct {
	// Stored is the size of the broker's state after the step.
	Stored int64
	// Writes holds what AppendBrokerWrite has made.
	Writes []byte
	// Reports tell the owner of messages that were dropped or refused.
	Reports []string
	Feeds   []BrokerFeed
	Takes   []BrokerTake
	// Missed has the causes of possible losses. Each is a constant sentence.
	Missed []string `since:"5"`
	// Unsure has, in order, the positions of the Reports that know of no loss, and only cannot rule one out.
	Unsure []int `since:"6"`
	// Quoting has, in order, those of other Reports that have the only copy of a value, and so are never just counted.
	Quoting []int `since:"7"`
}

// BrokerFeed adds values to the inbox of a component that uses the broker.
type BrokerFeed struct {
	Inbox, Count int
	Values       []byte
	// Time, unless it is 0, replaces that of the log entry as the time at which the values entered the Body.
	Time int64 `since:"5"`
	// Age is how old they were by then.
	Age int64 `since:"5"`
	// Gaps, unless empty, has a number for each value after the first: how much later it entered than the one before.
	Gaps []byte `since:"6"`
}

// Times yields the feed's values in runs: how many, and when they entered.
func (f *BrokerFeed) Times(yield func(count int, at int64) bool) {
	count, at := 1, f.Time
	if len(f.Gaps) == 0 {
		count = f.Count
	}
	for r := wire.NewReader(f.Gaps); r.More(); count++ {
		if gap := int64(r.Uint()); gap != 0 {
			if !yield(count, at) {
				return
			}
			count, at = 0, at+gap
		}
	}
	yield(count, at)
}

// BrokerTake confirms that the broker has published an outbox's values, up to Through.
type BrokerTake struct {
	Outbox  int
	Through uint64
}

// BrokerName stands for the broker in reports. No component can have it.
const BrokerName = "the MQTT broker"

// AppendBrokerWrite sets a key, or deletes it if the value is empty.
func AppendBrokerWrite(writes []byte, table BrokerTable, key string, value []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(wire.AppendUints(writes, uint64(table)), key), value)
}

// EachWrite visits the writes in order, and reports whether all are well formed.
func (s *BrokerStep) EachWrite(visit func(table BrokerTable, key, value []byte)) bool {
	r := wire.NewReader(s.Writes)
	for r.More() {
		if table, key, value := r.Uint(), r.Bytes(), r.Bytes(); r.Err() == nil {
			visit(BrokerTable(table), key, value)
		}
	}
	return r.Err() == nil
}

// Record encodes the step for the log.
func (s *BrokerStep) Record() []byte {
	size := len(s.Writes) + 32
	for _, feed := range s.Feeds {
		size += len(feed.Values) + len(feed.Gaps) + 20
	}
	rec := wire.AppendInt(append(make([]byte, 0, size), KindBrokerStep), s.Stored)
	rec = wire.AppendUints(wire.AppendBytes(rec, s.Writes), uint64(len(s.Reports)+len(s.Unsure)+2*len(s.Quoting)))
	for i, report := range s.Reports {
		if slices.Contains(s.Unsure, i) {
			rec = wire.AppendBytes(rec, "") // which is no report
		} else if _, quoting := slices.BinarySearch(s.Quoting, i); quoting {
			rec = wire.AppendBytes(wire.AppendBytes(rec, ""), "")
		}
		rec = wire.AppendBytes(rec, report)
	}
	rec = wire.AppendUints(rec, uint64(len(s.Feeds)))
	for _, feed := range s.Feeds {
		rec = wire.AppendBytes(wire.AppendUints(rec, uint64(feed.Inbox), uint64(feed.Count)), feed.Values)
	}
	rec = wire.AppendUints(rec, uint64(len(s.Takes)))
	for _, take := range s.Takes {
		rec = wire.AppendUints(rec, uint64(take.Outbox), take.Through)
	}
	if len(s.Missed) > 0 || slices.ContainsFunc(s.Feeds, func(feed BrokerFeed) bool { return feed.Time != 0 || feed.Age != 0 }) {
		for _, feed := range s.Feeds {
			rec = wire.AppendInt(rec, feed.Time)
		}
	}
	for _, cause := range s.Missed {
		rec = wire.AppendBytes(rec, cause)
	}
	gaps := slices.ContainsFunc(s.Feeds, func(feed BrokerFeed) bool { return len(feed.Gaps) > 0 })
	if gaps || slices.ContainsFunc(s.Feeds, func(feed BrokerFeed) bool { return feed.Age != 0 }) {
		rec = wire.AppendBytes(rec, "") // which is no cause
		for _, feed := range s.Feeds {
			rec = wire.AppendInt(rec, feed.Age)
		}
	}
	for i := 0; gaps && i < len(s.Feeds); i++ {
		rec = wire.AppendBytes(rec, s.Feeds[i].Gaps)
	}
	return rec
}

// ReadBrokerStep reads what follows the record's kind, and reports whether it is well formed.
func ReadBrokerStep(r *wire.Reader) (s BrokerStep, ok bool) {
	s.Stored, s.Writes = r.Int(), r.Bytes()
	for range r.Count() {
		if report := r.Bytes(); len(report) > 0 {
			s.Reports = append(s.Reports, string(report))
		} else if last := len(s.Unsure) - 1; last >= 0 && s.Unsure[last] == len(s.Reports) {
			s.Unsure, s.Quoting = s.Unsure[:last], append(s.Quoting, len(s.Reports))
		} else {
			s.Unsure = append(s.Unsure, len(s.Reports))
		}
	}
	for range r.Count() {
		s.Feeds = append(s.Feeds, BrokerFeed{Inbox: r.Small(), Count: r.Small(), Values: r.Bytes()})
	}
	for range r.Count() {
		s.Takes = append(s.Takes, BrokerTake{Outbox: r.Small(), Through: r.Uint()})
	}
	if r.More() {
		for i := range s.Feeds {
			s.Feeds[i].Time = r.Int()
		}
	}
	for r.More() {
		if cause := r.Bytes(); len(cause) > 0 {
			s.Missed = append(s.Missed, string(cause))
			continue
		}
		for i := range s.Feeds {
			s.Feeds[i].Age = r.Int()
		}
		for i, gaps := 0, r.More(); gaps && i < len(s.Feeds); i++ {
			s.Feeds[i].Gaps = r.Bytes()
		}
		if r.More() || len(s.Feeds) == 0 {
			r.Fail()
		}
	}
	return s, r.Err() == nil && s.EachWrite(func(BrokerTable, []byte, []byte) {})
}
