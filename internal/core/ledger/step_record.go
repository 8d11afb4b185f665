package ledger

import (
	"encoding/binary"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// The components of a chain are numbered in a row, and mostly have the same version and pass on the
// same number of values. So each item of a step starts with its distance from the item before, and
// two flags that say what else follows. A component inside a chain then takes three bytes in all.
const (
	// differs marks a version or count that is not that of the item before.
	differs = 1 << iota
	// carries marks a part that grows, an emission with values, or the write of a timer.
	carries
	flagBits = iota
)

func appendItem(dst []byte, distance int, isDifferent, isCarrying bool) []byte {
	head := int64(distance) << flagBits
	if isDifferent {
		head |= differs
	}
	if isCarrying {
		head |= carries
	}
	return binary.AppendVarint(dst, head)
}

// readItem moves position to that of the next item, and returns its flags.
func readItem(r *wire.Reader, position *int) (flags int64) {
	head := r.Int()
	*position = r.Narrow(uint64(int64(*position) + head>>flagBits))
	return head
}

// Append encodes the step as a record.
func (s *Step) Append(dst []byte) []byte {
	dst = wire.AppendUints(dst, kindStep, s.Epoch, uint64(s.Host.Member), s.Host.Boot)
	dst = s.appendWrites(s.appendEmissions(s.appendTakes(s.appendParts(dst))))
	return wire.AppendBytes(wire.AppendUints(dst, uint64(s.Failed)), s.Failures)
}

func (s *Step) appendParts(dst []byte) []byte {
	dst = wire.AppendUints(dst, uint64(len(s.Parts)))
	var before Part
	for _, p := range s.Parts {
		grows := p.Bytes != 0 || p.Timers != 0
		if dst = appendItem(dst, p.Component-before.Component, p.Version != before.Version, grows); p.Version != before.Version {
			dst = wire.AppendInt(dst, int64(p.Version-before.Version))
		}
		if before = p; grows {
			dst = wire.AppendInt(wire.AppendInt(dst, p.Bytes), p.Timers)
		}
	}
	return dst
}

func (s *Step) readParts(r *wire.Reader) {
	var p Part
	for range r.Count() {
		flags := readItem(r, &p.Component)
		if flags&differs != 0 {
			p.Version += uint64(r.Int())
		}
		if p.Bytes, p.Timers = 0, 0; flags&carries != 0 {
			p.Bytes, p.Timers = r.Int(), r.Int()
		}
		s.Parts = append(s.Parts, p)
	}
}

func (s *Step) appendTakes(dst []byte) []byte {
	dst = wire.AppendUints(dst, uint64(len(s.Takes)))
	var before Take
	for _, t := range s.Takes {
		if dst = appendItem(dst, t.Edge-before.Edge, t.Count != before.Count, false); t.Count != before.Count {
			dst = wire.AppendUints(dst, uint64(t.Count))
		}
		before = t
	}
	return dst
}

func (s *Step) readTakes(r *wire.Reader) {
	var t Take
	for range r.Count() {
		if readItem(r, &t.Edge)&differs != 0 {
			t.Count = r.Small()
		}
		s.Takes = append(s.Takes, t)
	}
}

func (s *Step) appendEmissions(dst []byte) []byte {
	dst = wire.AppendUints(dst, uint64(len(s.Emissions)))
	var before Emission
	for _, e := range s.Emissions {
		written := e.Written != 0 || len(e.Values) > 0
		if dst = appendItem(dst, e.Stream-before.Stream, e.Count != before.Count, written); e.Count != before.Count {
			dst = wire.AppendUints(dst, uint64(e.Count))
		}
		if before = e; written {
			dst = wire.AppendBytes(wire.AppendUints(dst, uint64(e.Written)), e.Values)
		}
	}
	return dst
}

func (s *Step) readEmissions(r *wire.Reader) {
	var e Emission
	for range r.Count() {
		flags := readItem(r, &e.Stream)
		if flags&differs != 0 {
			e.Count = r.Small()
		}
		if e.Written, e.Values = 0, nil; flags&carries != 0 {
			e.Written, e.Values = r.Small(), r.Bytes()
		}
		s.Emissions = append(s.Emissions, e)
	}
}

func (s *Step) appendWrites(dst []byte) []byte {
	dst = wire.AppendUints(dst, uint64(len(s.Writes)))
	before := 0
	for _, w := range s.Writes {
		dst, before = appendItem(dst, w.Component-before, false, w.Timer), w.Component
		dst = wire.AppendBytes(wire.AppendBytes(dst, w.Key), w.Value)
	}
	return dst
}

func (s *Step) readWrites(r *wire.Reader) {
	var w Write
	for range r.Count() {
		w.Timer = readItem(r, &w.Component)&carries != 0
		w.Key, w.Value = r.Bytes(), r.Bytes()
		s.Writes = append(s.Writes, w)
	}
}

// Read decodes what Append wrote, and reports whether it could.
func (s *Step) Read(record []byte) bool {
	r := wire.NewReader(record)
	kind := r.Uint()
	s.read(kind, &r)
	return kind == kindStep && r.Err() == nil
}

func (s *Step) read(kind uint64, r *wire.Reader) {
	s.Reset()
	s.Epoch, s.Host = r.Uint(), Host{Member: MemberID(r.Uint()), Boot: r.Uint()}
	if kind == kindLongStep {
		s.readLong(r)
	} else {
		s.readParts(r)
		s.readTakes(r)
		s.readEmissions(r)
		s.readWrites(r)
	}
	s.Failed, s.Failures = r.Small(), r.Bytes()
}

// readLong reads the items of format 1, which has every field in full.
func (s *Step) readLong(r *wire.Reader) {
	for range r.Count() {
		s.Parts = append(s.Parts, Part{Component: r.Small(), Version: r.Uint(), Bytes: r.Int(), Timers: r.Int()})
	}
	for range r.Count() {
		s.Takes = append(s.Takes, Take{Edge: r.Small(), Count: r.Small()})
	}
	for range r.Count() {
		s.Emissions = append(s.Emissions, Emission{Stream: r.Small(), Count: r.Small(), Written: r.Small(), Values: r.Bytes()})
	}
	for range r.Count() {
		s.Writes = append(s.Writes, Write{Component: r.Small(), Timer: r.Bool(), Key: r.Bytes(), Value: r.Bytes()})
	}
}

// StepHost returns who claims to have made a step record.
func StepHost(record []byte) (host Host, ok bool) {
	r := wire.NewReader(record)
	kind, _ := r.Uint(), r.Uint()
	host = Host{Member: MemberID(r.Uint()), Boot: r.Uint()}
	return host, kind == kindStep && r.Err() == nil
}
