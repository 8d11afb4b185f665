package tracer

import (
	"fmt"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/trace"
)

// A note has the first textBytes of a value's JSON, and nothing of a value of over readBytes.
const textBytes, readBytes = 256, 4 << 10

// paired is a Processor to whose values the program may have added the variables that it reads.
type paired interface{ IsPaired(input int) bool }

// The fields of such a pair.
const pairedValue, pairedVariables = 1, 2

// noteValues shows only what travels on connections, as a tap would. Actions and raw messages can hold
// addresses, headers and fields that the program does not pass on.
func (t *Tracer) noteValues(n *trace.Note, spec *shape.Component) {
	c, instance := &t.call, &t.instances[t.call.Component]
	show := func(of *component.Type, v component.Value, ifCut trace.Facts) []byte {
		start := len(t.texts)
		if v.Size() <= readBytes {
			t.texts = of.AppendJSON(t.texts, v)
		}
		if len(t.texts) == start || len(t.texts) > start+textBytes {
			n.Facts |= ifCut
		}
		return t.cutFrom(start)
	}
	if c.Err != nil {
		start := len(t.texts)
		t.texts = fmt.Appendf(t.texts, "%.*v", textBytes, c.Err)
		n.Failure = t.cutFrom(start)
	}
	if c.Handed != nil {
		n.Took = show(instance.Outbox, *c.Handed, trace.TookIsCut)
	}
	if n.Facts.Has(trace.Linked) {
		p, pairs := instance.Processor.(paired)
		switch v, read := t.read(c.Type, c.Row, c.Value); {
		case !read:
			n.Facts |= trace.TookIsCut
		case !pairs || !p.IsPaired(c.Input):
			n.Took = show(c.Type, v, trace.TookIsCut)
		default:
			fields := c.Type.Fields()
			if n.With = show(fields[pairedVariables].Type, v.Index(pairedVariables), trace.WithIsCut); v.Index(pairedValue).Len() == 0 {
				n.Facts |= trace.Followed
			} else {
				n.Took = show(fields[pairedValue].Type.Elem(), v.Index(pairedValue).Index(0), trace.TookIsCut)
			}
		}
	}
	if c.HasState && (spec.Kind == "gate" && !n.Facts.Has(trace.Filled) || spec.Kind == "variable") {
		if v, read := t.read(instance.State, c.Packed, c.State); read {
			n.Held = show(instance.State, v, trace.HeldIsCut)
		} else {
			n.Facts |= trace.HeldIsCut
		}
	}
}

// read decodes a small value, or returns the one that stands for it if encoded is nil.
func (t *Tracer) read(of *component.Type, encoded []byte, decoded component.Value) (v component.Value, ok bool) {
	if encoded == nil || len(encoded) > readBytes {
		return decoded, encoded == nil
	}
	v, err := of.DecodeWithin(&t.arena, encoded, readBytes)
	return v, err == nil
}

// cutFrom ends the text that begins at start within textBytes, between characters, and returns it.
func (t *Tracer) cutFrom(start int) []byte {
	if end := start + textBytes; end < len(t.texts) {
		for end > start && !utf8.RuneStart(t.texts[end]) {
			end--
		}
		t.texts = t.texts[:end]
	}
	return t.texts[start:]
}
