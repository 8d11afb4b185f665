// Package history is the kind that keeps values with their times, and the queries that read them.
//
// It is an ordinary component: all that it keeps is keyed state and timers, so the Body saves, moves,
// backs up and renames it like any other. layout.go says what is stored, and journal/history.md why.
// These hold after every call:
//
//   - Each value is either in its key's open run, or is counted once in an hour and once in a day.
//   - The tally has the size of all that is stored, and each block has one place in its tier's queue.
//   - A history that is over its quota has a timer due at once, which makes room.
package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/wrapped"
)

const (
	defaultKeep                         = 30 * day
	defaultQuota, leastQuota, mostQuota = "256MiB", 64 << 10, 1 << 40
	// A value's JSON may have maxValueBytes, and no more than a tier's share of the quota.
	maxValueBytes = 1 << 20
	maxKeyBytes   = 1024
	// A run's tail becomes a piece at pieceBytes. The run is sealed at runPieces or runBytes.
	pieceBytes, runPieces, runBytes = 96, 64, 16 << 10
	// sweepTimer is due when the oldest block expires. Every other timer is named as the run that it seals.
	sweepTimer = ""
	// aheadSince is the first language whose histories keep a mark that is ahead of the clock.
	aheadSince = 5
)

// recorder is the Processor of a history block.
type recorder struct {
	of    *component.Type
	key   *component.Expr // or nil
	keep  time.Duration
	quota int64
	zone  *time.Location
	// keepsAhead is set if the tally may hold a queue's ahead.
	keepsAhead bool
}

// Build reads a history block. Its state depends on neither its type nor its key, so no edit discards that.
func Build(b component.Builder) component.Processor {
	r := &recorder{of: b.From(), keep: component.Optional(b, "keep", defaultKeep), zone: b.Zone(), keepsAhead: b.Language() >= aheadSince}
	if r.keep < time.Second {
		b.Fail("keep", "keep must be at least a second")
	}
	quota, err := humanize.ParseBytes(component.Optional(b, "quota", defaultQuota))
	if err != nil || quota < leastQuota || quota > mostQuota {
		b.Fail("quota", `quota is a size from "64KiB" to "1TiB"`)
	}
	if r.quota = int64(quota); b.Has("key") {
		r.key = b.Expr("key", nil, component.Var{Name: "value", Type: r.of}).AsKey(maxKeyBytes)
	}
	b.State(component.BytesType)
	b.(interface{ KeepsHistory(time.Duration, int64) }).KeepsHistory(r.keep, r.quota)
	return r
}

func (r *recorder) Process(ctx component.Context, _ int, v component.Value) error {
	var key component.Value
	if r.key != nil {
		var err error
		if key, err = ctx.Evaluator().Eval(r.key, v); err != nil {
			return err
		}
	}
	most := int(min(maxValueBytes, r.share()))
	text, whole := r.of.AppendJSONWithin(nil, v, most)
	if !whole || len(text) > most {
		return fmt.Errorf("this history keeps values of up to %s as JSON", humanize.IBytes(uint64(most)))
	}
	w := writer{recorder: r, ctx: ctx, asOf: ctx.Now()}
	w.add(key.Text(), entered(ctx), text)
	return w.finish()
}

// entered is the time of a call's value. Only on a host can one have waited while others went ahead.
func entered(ctx component.Context) time.Time {
	if host, onHost := wrapped.As[interface{ Entered() time.Time }](ctx); onHost {
		return host.Entered()
	}
	return ctx.Now()
}

// Begin applies a keep or a quota that a deploy has changed.
func (r *recorder) Begin(ctx component.Context) error {
	if _, used := ctx.Load(tallyKey); !used {
		return nil
	}
	return r.Wake(ctx, sweepTimer, ctx.Now())
}

func (r *recorder) Wake(ctx component.Context, name string, due time.Time) error {
	w := writer{recorder: r, ctx: ctx, asOf: due}
	if w.tally(); name != sweepTimer {
		if open, found := w.loadRun(name); found {
			w.seal(keyIn(name), open)
		}
	}
	return w.finish()
}

// share is the part of the quota of which no tier is deprived for another's sake.
func (r *recorder) share() int64 { return r.quota / int64(tiers) }

// writer is one call of a recorder. A runner that has yet to fetch a key says that it is absent, and makes
// the call again later, so no step here may count on finding one.
type writer struct {
	*recorder
	ctx component.Context
	// asOf is when the call was due. What it seals is at least that old.
	asOf time.Time
	// counts is nil until the call needs it. Most only lengthen a tail, and do not.
	counts *tally
	err    error
}

func (w *writer) check(err error) {
	if w.err == nil {
		w.err = err
	}
}

func (w *writer) load(name string) []byte {
	stored, _ := w.ctx.Load(name)
	return stored.Bytes()
}

func (w *writer) store(name string, data []byte) { w.ctx.Store(name, component.Bytes(data)) }

func (w *writer) tally() *tally {
	if w.counts == nil {
		counts, err := readTally(w.load(tallyKey))
		w.counts = &counts
		w.check(err)
	}
	return w.counts
}

func (w *writer) loadRun(name string) (open run, found bool) {
	data := w.load(name)
	if len(data) == 0 {
		return run{}, false
	}
	open, err := readRun(data)
	w.check(err)
	return open, true
}

func (w *writer) finish() error {
	if w.counts != nil {
		w.liftCeiling()
		w.counts.reviewAhead(w.ctx.Now())
		w.sweep()
		w.store(tallyKey, w.counts.encode())
	}
	return w.err
}

// liftCeiling ends the one that an earlier release set while a holder was short of room.
func (w *writer) liftCeiling() {
	if w.counts.skipped > 0 {
		w.ctx.Report(fmt.Sprintf("this history has skipped %d of its values while a holder was short of room", w.counts.skipped))
	}
	w.counts.ceiling, w.counts.skipped = 0, 0
}

// add puts a value at the end of its key's run.
func (w *writer) add(key string, at time.Time, text []byte) {
	name, now := folder(runs, key), w.ctx.Now()
	open, found := w.loadRun(name)
	if !found {
		w.tally().tiers[runs].bytes += runWeight(name)
		w.ctx.SetTimer(name, now.Add(min(w.keep, day)))
	}
	if open.add(at.UnixMilli(), text); len(open.tail) >= pieceBytes {
		piece := pieceKey(key, open.pieces)
		w.tally().tiers[runs].bytes += weight(piece, open.tail)
		w.store(piece, open.tail)
		open.pieces, open.bytes, open.tail = open.pieces+1, open.bytes+len(open.tail), nil
	}
	crowded := w.counts != nil && w.counts.tiers[runs].bytes > w.share()
	if open.pieces >= runPieces || open.bytes >= runBytes || crowded {
		w.seal(key, open)
	} else {
		w.store(name, open.encode())
	}
}

// A runner counts sealSteps for each byte that is sealed, up to mostSealSteps, so that
// others get their turn when many runs end together.
const sealSteps, mostSealSteps = 12, 100_000

// seal ends a run: its values become blocks, and are counted in their hours and days.
func (w *writer) seal(key string, open run) {
	counts, name := w.tally(), folder(runs, key)
	rows := make([]byte, 0, open.bytes+len(open.tail))
	for i := range open.pieces {
		piece := pieceKey(key, i)
		data := w.load(piece)
		rows = append(rows, data...)
		counts.tiers[runs].bytes -= weight(piece, data)
		w.ctx.Delete(piece)
	}
	counts.tiers[runs].bytes -= runWeight(name)
	w.ctx.Delete(name)
	w.ctx.CancelTimer(name)
	if len(rows) != open.bytes {
		w.check(wire.ErrMalformed)
		return
	}
	readings, err := appendReadings(nil, append(rows, open.tail...))
	w.check(err)
	slices.SortStableFunc(readings, func(a, b reading) int { return cmp.Compare(a.at, b.at) })
	w.ctx.Evaluator().Spent += min(sealSteps*int64(len(rows)), mostSealSteps)
	var u unpacker
	hourly := newTable(step{span: time.Hour}, w.zone)
	for rest := readings; len(rest) > 0; {
		n := inOneBlock(rest)
		block, err := packValues(rest[:n])
		w.check(cmp.Or(err, u.open(block), u.count(hourly, math.MinInt64, math.MaxInt64)))
		w.putBlock(values, valuesKey(key, rest[n-1].at, counts.tiers[values].next), nil, block)
		rest = rest[n:]
	}
	w.rollUp(key, hourly)
}

// rollUp adds a table of hours to the blocks of hours and days.
func (w *writer) rollUp(key string, hourly *table) {
	if counts := w.tally(); counts.zone != w.zone.String() {
		if counts.zone != "" {
			counts.rezoned = w.ctx.Now().UnixMilli()
		}
		counts.zone = w.zone.String()
	}
	daily := newTable(step{days: 1}, w.zone)
	for _, c := range hourly.columns {
		for _, s := range c.rows {
			daily.add(c.field, s)
		}
	}
	if full := w.merge(hours, key, hourly); w.merge(days, key, daily) || full || hourly.full {
		w.ctx.Report(fmt.Sprintf("a history rolls up %d fields for each key, with names of up to %d bytes; others are only kept in the values", maxFields, maxFieldBytes))
	}
}

// merge adds a table to the blocks of a tier, and reports whether any of them had no room for a field.
func (w *writer) merge(in tier, key string, fresh *table) (full bool) {
	for _, period := range fresh.periods(periodOf[in]) {
		name := summariesKey(in, key, period)
		before := w.load(name)
		block := newTable(fresh.step, w.zone)
		w.check(eachSummary(before, func(field string, s summary) { block.put(field, s) }))
		for _, c := range fresh.columns {
			for _, s := range c.rows {
				if floor(s.start, periodOf[in]) == period {
					block.put(c.field, s)
				}
			}
		}
		w.putBlock(in, name, before, block.encode())
		full = full || block.full
	}
	return full
}
