package ledger

import (
	"encoding/json"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// This file says where each kind of record has a blob.Ref in place of something large. Packing
// hashes and expanding copies, so both are done off the loop.

// Pack names the send's large values.
func (s *Send) Pack(p *blob.Packer) { s.Values = p.Values(s.Values, false) }

// Pack names the step's large values, stretches of small ones, state and failures, and folds its keys if they are many. It is then only for Append.
func (s *Step) Pack(p *blob.Packer) {
	for i := range s.Emissions {
		s.Emissions[i].Values = p.Values(s.Emissions[i].Values, true)
	}
	for i, part := range s.Parts {
		s.Parts[i].StateWrites = nil
		for key, value := range eachWrite(part.StateWrites) {
			if p.Large(len(value)) {
				value = p.Value(value).Append(nil)
			}
			s.Parts[i].StateWrites = AppendWrite(s.Parts[i].StateWrites, key, value)
		}
		if writes := s.Parts[i].StateWrites; p.Large(len(writes)) {
			if folded := foldKeys(writes); len(folded) < len(writes) {
				s.Parts[i].StateWrites, s.Parts[i].folded = nil, folded
			}
		}
	}
	s.Failures = packFailures(p, s.Failures)
}

func (s *Step) blobs() (ids []blob.ID) {
	for _, e := range s.Emissions {
		ids = blob.AppendIDs(ids, e.Values)
	}
	for _, part := range s.Parts {
		for _, value := range eachWrite(part.StateWrites) {
			if ref, ok := blob.Read(value); ok && !slices.Contains(ids, ref.ID) {
				ids = append(ids, ref.ID)
			}
		}
	}
	return blob.AppendIDs(ids, s.Failures)
}

// packFailures leaves each failure's component and cause in the log.
func packFailures(p *blob.Packer, failures []byte) (packed []byte) {
	for text := range wire.Each(failures) {
		text = finish(text)
		if _, _, head := blame(text); p.Large(len(text) - head) {
			ref := p.Whole(text[head:])
			ref.Head = text[:head]
			packed = ref.AppendField(packed)
		} else {
			packed = wire.AppendBytes(packed, text)
		}
	}
	return packed
}

// Bulk is about how many bytes of a command Pack could name.
func (c *Command) Bulk() (bytes int) {
	if c.Ack != nil {
		for _, result := range c.Ack.Results {
			bytes += len(result)
		}
		for i := range c.Ack.Failures {
			bytes += c.Ack.Failures[i].Size()
		}
	}
	if c.Deploy != nil && c.Deploy.Program != nil {
		bytes += len(c.Deploy.Program.Source)
		for _, file := range c.Deploy.Program.Files {
			bytes += len(file)
		}
	}
	return bytes
}

// Pack names an effect's large outcomes, or a program. It changes nothing that the command points to.
func (c *Command) Pack(p *blob.Packer) {
	if c.Ack != nil {
		ack := *c.Ack
		results, failures := ack.outcomes()
		ack.Results, ack.Failures, ack.PackedResults, ack.PackedFailures = nil, nil, p.Values(results, true), packFailures(p, failures)
		c.Ack = &ack
	}
	if c.Deploy != nil && c.Deploy.Program != nil {
		deploy := *c.Deploy
		deploy.Program, deploy.Whole = Outline(deploy.Program), new(p.Whole(EncodeProgram(deploy.Program)).ID)
		c.Deploy = &deploy
	}
}

// Blobs returns those that a command names.
func (c *Command) Blobs() (ids []blob.ID) {
	if c.Ack != nil {
		ids = blob.AppendIDs(blob.AppendIDs(nil, c.Ack.PackedResults), c.Ack.PackedFailures)
	}
	if c.Deploy != nil && c.Deploy.Whole != nil {
		ids = append(ids, *c.Deploy.Whole)
	}
	return ids
}

// outcomes returns the results and failures as packed values.
func (a *Ack) outcomes() (results, failures []byte) {
	results, failures = slices.Clip(a.PackedResults), slices.Clip(a.PackedFailures)
	for _, result := range a.Results {
		results = wire.AppendBytes(results, result)
	}
	for _, failure := range a.Failures {
		failures = failure.Append(failures)
	}
	return results, failures
}

// Outline returns a program without its source and files, on which no verdict depends.
func Outline(p *shape.Program) *shape.Program {
	outline := *p
	outline.Source, outline.Files = "", nil
	return &outline
}

// storedProgram is what the log holds of a deploy's program: all of it, or a Ref that has its outline.
func (d *Deploy) storedProgram() []byte {
	if d.Whole == nil {
		return EncodeProgram(d.Program)
	}
	return blob.Ref{ID: *d.Whole, Note: EncodeProgram(d.Program)}.Append(nil)
}

// ProgramHash names a stored program, whether or not it is a blob.
func ProgramHash(stored []byte) ident.Hash {
	if ref, ok := blob.Read(stored); ok {
		return ref.Hash
	}
	return ident.Sum(stored)
}

func programBytes(stored []byte) int {
	if ref, ok := blob.Read(stored); ok {
		return ref.Size
	}
	return len(stored)
}

// widenRef notes, in a Ref among values, the types that they have to pass through once they are fetched.
func widenRef(ref blob.Ref, earlier []narrower, to string) []byte {
	var types []string
	if json.Unmarshal(ref.Note, &types) == nil {
		types = types[:len(types)-1]
	}
	for _, n := range earlier {
		types = append(types, n.Type)
	}
	ref.Note = wire.MustJSON(append(types, to))
	return ref.AppendField(nil)
}

// Expand returns the packed values that a Ref from a stream stands for. Those that are lost, or
// cannot be converted, are empty, which no type that can be large reads.
func Expand(ref blob.Ref, data []byte) []byte {
	if ref.Size == 0 {
		return make([]byte, ref.Count())
	}
	values := ref.Expand(data)
	var types []string
	if json.Unmarshal(ref.Note, &types) != nil {
		return values
	}
	steps, err := parseWidening(types)
	if err != nil {
		return make([]byte, ref.Count())
	}
	var widened, one []byte
	for data := range wire.Each(values) {
		one = steps.append(one[:0], data)
		widened = wire.AppendBytes(widened, one)
	}
	return widened
}
