package record

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// This file says where each kind of record has a blob.Ref in place of something large. Packing
// hashes and expanding copies, so both are done off the loop.

// Pack names the send's large values.
func (s *Send) Pack(p *blob.Packer) { s.Values = p.Values(s.Values, false) }

// Pack names the step's large values, stretches of small ones, state and failures, and folds its keys if they are many. It is then only for Append.
// With a program, a large failure says whose call it is. That must wait for NamedCallsSince.
func (s *Step) Pack(p *blob.Packer, program *graph.Graph) {
	for i := range s.Emissions {
		s.Emissions[i].Values = p.Values(s.Emissions[i].Values, true)
	}
	for i, part := range s.Parts {
		s.Parts[i].StateWrites = nil
		for key, value := range EachWrite(part.StateWrites) {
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
	s.Failures = packFailures(p, s.Failures, program)
}

func (s *Step) Blobs() (ids []blob.ID) {
	for _, e := range s.Emissions {
		ids = blob.AppendIDs(ids, e.Values)
	}
	for _, part := range s.Parts {
		for _, value := range EachWrite(part.StateWrites) {
			if ref, ok := blob.Read(value); ok && !slices.Contains(ids, ref.ID) {
				ids = append(ids, ref.ID)
			}
		}
	}
	return blob.AppendIDs(ids, s.Failures)
}

// packFailures leaves each failure's component, cause and call in the log.
func packFailures(p *blob.Packer, failures []byte, program *graph.Graph) (packed []byte) {
	for text := range wire.Each(failures) {
		text = finish(text)
		if _, _, head := Blame(text); p.Large(len(text) - head) {
			ref := p.Whole(text[head:])
			ref.Head = appendCall(text[:head:head], text, program)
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

// Pack names an effect's large outcomes, or a program, as a Step's does. It changes nothing that the command points to.
func (c *Command) Pack(p *blob.Packer, program *graph.Graph) {
	if c.Ack != nil {
		ack := *c.Ack
		results, failures := ack.Outcomes()
		ack.Results, ack.Failures, ack.PackedResults, ack.PackedFailures = nil, nil, p.Values(results, true), packFailures(p, failures, program)
		c.Ack = &ack
	}
	if c.Deploy != nil && c.Deploy.Program != nil {
		deploy := *c.Deploy
		deploy.Program, deploy.Whole = graph.Outline(deploy.Program), new(p.Whole(graph.EncodeProgram(deploy.Program)).ID)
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

// Outcomes returns the results and failures as packed values.
func (a *Ack) Outcomes() (results, failures []byte) {
	results, failures = slices.Clip(a.PackedResults), slices.Clip(a.PackedFailures)
	for _, result := range a.Results {
		results = wire.AppendBytes(results, result)
	}
	for _, failure := range a.Failures {
		failures = failure.Append(failures)
	}
	return results, failures
}

// Encoded returns a copy whose StoredProgram costs nothing more. Its program must not change.
func (d Deploy) Encoded() *Deploy {
	d.stored = d.StoredProgram()
	return &d
}

// StoredProgram is what the log holds of a deploy's program: all of it, or a Ref that has its outline.
func (d *Deploy) StoredProgram() []byte {
	if d.stored != nil {
		return d.stored
	}
	if d.Whole == nil {
		return graph.EncodeProgram(d.Program)
	}
	return blob.Ref{ID: *d.Whole, Note: graph.EncodeProgram(d.Program)}.Append(nil)
}

// Expand returns the packed values that a Ref from a stream stands for. Those that are lost, or
// cannot be converted, are empty, which no type that can be large reads.
func Expand(ref blob.Ref, data []byte) []byte {
	if ref.Size == 0 {
		return make([]byte, ref.Count())
	}
	values := ref.Expand(data)
	stages := stagesOf(ref)
	if len(stages) == 0 {
		return values
	}
	steps, err := ParseWidening(stages...)
	if err != nil {
		return make([]byte, ref.Count())
	}
	return steps.appendEach(nil, values)
}
