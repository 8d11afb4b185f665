package record

import (
	"encoding/binary"
	"iter"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// The components of a chain are numbered in a row, and mostly pass on the same number of values. So
// each item of a step starts with its distance from the item before, and two flags that say what else
// follows. A component inside a chain then takes one byte.
const (
	// differs marks a count that is not that of the item before, or a part that grows.
	differs = 1 << iota
	// carries marks an emission with values, or a part with writes.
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

// counted is a position and its count, as takes, passes and emissions all begin.
type counted struct{ at, count int }

// append writes the item after c, which c then is.
func (c *counted) append(dst []byte, at, count int, isCarrying bool) []byte {
	if dst = appendItem(dst, at-c.at, count != c.count, isCarrying); count != c.count {
		dst = binary.AppendUvarint(dst, uint64(count))
	}
	c.at, c.count = at, count
	return dst
}

func (c *counted) read(r *wire.Reader) (isCarrying bool) {
	flags := readItem(r, &c.at)
	if flags&differs != 0 {
		c.count = r.Small()
	}
	return flags&carries != 0
}

// Size is about that of the step's record.
func (s *Step) Size() int {
	const itemBytes = 8
	size := len(s.Failures) + len(s.Notes) + itemBytes*(8+len(s.Takes)+len(s.Passes)+len(s.Emissions)+len(s.Parts))
	for i := range s.Emissions {
		size += len(s.Emissions[i].Values) + len(s.Emissions[i].Origins)
	}
	for i := range s.Parts {
		size += len(s.Parts[i].StateWrites) + len(s.Parts[i].TimerWrites) + len(s.Parts[i].Counted)
	}
	return size
}

// Append encodes the step as a record.
func (s *Step) Append(dst []byte) []byte {
	dst = wire.AppendBool(wire.AppendUints(dst, KindStep, s.Epoch, uint64(s.Host.Member), s.Host.Boot, s.Version), s.Shipped)
	var take, pass, emission counted
	dst = wire.AppendUints(dst, uint64(len(s.Takes)))
	for _, t := range s.Takes {
		dst = take.append(dst, t.Edge, t.Count, false)
	}
	dst = wire.AppendUints(dst, uint64(len(s.Passes)))
	for _, p := range s.Passes {
		dst = pass.append(dst, p.Stream, p.Count, false)
	}
	dst = wire.AppendUints(dst, uint64(len(s.Emissions)))
	for i := range s.Emissions {
		e := &s.Emissions[i]
		written := e.Written != 0 || len(e.Values) > 0
		if dst = emission.append(dst, e.Stream, e.Count, written); written {
			dst = wire.AppendBytes(binary.AppendUvarint(dst, uint64(e.Written)), e.Values)
		}
	}
	dst = wire.AppendBytes(wire.AppendUints(s.appendParts(dst), uint64(s.Failed)), s.Failures)
	return s.appendOptional(dst)
}

// A step ends with its optional fields. Each has one of these tags, the position of its emission or part,
// and its content. A tag keeps its number and meaning for good.
const (
	originsField    = 1 // Emission.Origins
	timesField      = 2 // Part.Clock, Due and Last
	foldedKeysField = 3 // Part.StateWrites, folded
	owedField       = 4 // Part.Owed
	countedField    = 5 // Part.Counts and Counted
	notesField      = 6 // Step.Notes, at position 0
	skimField       = 7 // one of Step.Skims, at its edge
)

func (s *Step) appendOptional(dst []byte) []byte {
	for i := range s.Emissions {
		if origins := s.Emissions[i].Origins; len(origins) > 0 {
			dst = wire.AppendBytes(wire.AppendUints(dst, originsField, uint64(i)), origins)
		}
	}
	for i := range s.Parts {
		p := &s.Parts[i]
		if p.HasTimes() {
			dst = p.Last.Append(wire.AppendInt(wire.AppendInt(wire.AppendUints(dst, timesField, uint64(i)), p.Clock), p.Due))
		}
		if p.folded != nil {
			dst = wire.AppendBytes(wire.AppendUints(dst, foldedKeysField, uint64(i)), p.folded)
		}
		if p.Owed {
			dst = wire.AppendUints(dst, owedField, uint64(i))
		}
		if p.Counts {
			dst = wire.AppendBytes(wire.AppendUints(dst, countedField, uint64(i)), p.Counted)
		}
	}
	for _, skim := range s.Skims {
		dst = wire.AppendUints(dst, skimField, uint64(skim.Edge), skim.Through)
	}
	if len(s.Notes) > 0 {
		dst = wire.AppendBytes(wire.AppendUints(dst, notesField, 0), s.Notes)
	}
	return dst
}

// readOptional fails the reader at a tag that it does not know.
func (s *Step) readOptional(r *wire.Reader) {
	for r.More() {
		switch tag, at := r.Uint(), r.Small(); {
		case tag == originsField && at < len(s.Emissions):
			s.Emissions[at].Origins = r.Bytes()
		case tag == timesField && at < len(s.Parts):
			s.Parts[at].Clock, s.Parts[at].Due, s.Parts[at].Last = r.Int(), r.Int(), ReadTurn(r)
		case tag == foldedKeysField && at < len(s.Parts):
			s.Parts[at].ReadFoldedKeys(r)
		case tag == owedField && at < len(s.Parts):
			s.Parts[at].Owed = true
		case tag == countedField && at < len(s.Parts):
			s.Parts[at].Counts, s.Parts[at].Counted = true, r.Bytes()
		case tag == notesField && at == 0:
			s.Notes = r.Bytes()
		case tag == skimField:
			s.Skims = append(s.Skims, Skim{at, r.Uint()})
		default:
			r.Fail()
		}
	}
}

// ReadFoldedKeys decodes StateWrites that Step.Pack has folded.
func (p *Part) ReadFoldedKeys(r *wire.Reader) {
	p.StateWrites, p.Unfolded = unfoldKeys(r.Bytes()), true
}

// ReadFields decodes all that follows the kind of a step's record.
func (s *Step) ReadFields(r *wire.Reader) {
	s.ReadRequired(r)
	s.readOptional(r)
}

// ReadRequired decodes the fields that every step has.
func (s *Step) ReadRequired(r *wire.Reader) {
	s.Reset()
	s.Epoch, s.Host, s.Version, s.Shipped = r.Uint(), view.Host{Member: view.MemberID(r.Uint()), Boot: r.Uint()}, r.Uint(), r.Bool()
	var take, pass, emission counted
	for range r.Count() {
		take.read(r)
		s.Takes = append(s.Takes, Take{take.at, take.count})
	}
	for range r.Count() {
		pass.read(r)
		s.Passes = append(s.Passes, Pass{pass.at, pass.count})
	}
	for range r.Count() {
		written := emission.read(r)
		e := Emission{Stream: emission.at, Count: emission.count}
		if written {
			e.Written, e.Values = r.Small(), r.Bytes()
		}
		s.Emissions = append(s.Emissions, e)
	}
	s.readParts(r)
	s.Failed, s.Failures = r.Small(), r.Bytes()
}

func (s *Step) appendParts(dst []byte) []byte {
	dst = wire.AppendUints(dst, uint64(len(s.Parts)))
	before := 0
	for i := range s.Parts {
		p := &s.Parts[i]
		grows, writes := p.Bytes != 0 || p.Timers != 0, len(p.StateWrites)+len(p.TimerWrites) > 0
		if dst, before = appendItem(dst, p.Component-before, grows, writes), p.Component; grows {
			dst = wire.AppendInt(wire.AppendInt(dst, p.Bytes), p.Timers)
		}
		if writes {
			dst = wire.AppendBytes(wire.AppendBytes(dst, p.StateWrites), p.TimerWrites)
		}
	}
	return dst
}

func (s *Step) readParts(r *wire.Reader) {
	c := 0
	for range r.Count() {
		flags := readItem(r, &c)
		p := Part{Component: c}
		if flags&differs != 0 {
			p.Bytes, p.Timers = r.Int(), r.Int()
		}
		if flags&carries != 0 {
			p.StateWrites, p.TimerWrites = r.Bytes(), r.Bytes()
		}
		s.Parts = append(s.Parts, p)
	}
}

// AppendWrite adds a key and its value to a Part's writes.
func AppendWrite(writes, key, value []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(writes, key), value)
}

func EachWrite(writes []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for r := wire.NewReader(writes); r.More() && yield(r.Bytes(), r.Bytes()); {
		}
	}
}

// Read decodes what Append wrote, and reports whether it could.
func (s *Step) Read(record []byte) bool {
	r := wire.NewReader(record)
	kind := r.Uint()
	s.ReadFields(&r)
	return kind == KindStep && r.Err() == nil
}

// StepHost returns who claims to have made a step record.
func StepHost(record []byte) (host view.Host, ok bool) {
	r := wire.NewReader(record)
	kind, _ := r.Uint(), r.Uint()
	host = view.Host{Member: view.MemberID(r.Uint()), Boot: r.Uint()}
	return host, kind == KindStep && r.Err() == nil
}
