package device

import (
	"errors"
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// making is what went into an order beside its value. It is saved as the cause's Recipe, so that orders keep their
// type, and a rollback to a program of an earlier language keeps those that wait.
type making struct {
	recipe []byte
	// stamp is that of the block's answers. It is nil, like the rest, for an order from before makingSince.
	stamp *Stamp
	// sources are the connections by which the value may have come.
	sources []source
	// variables is a record of this type. Both are empty if the block read none, or they were too large.
	variablesType, variables []byte
}

// source fingerprints a connection under its present name, and under the one before any rename, which a rollback brings back.
type source [2]uint64

const (
	// makingSince is the first language whose orders have more than a recipe, which then starts with makingMark.
	makingSince = 5
	makingMark  = "\xff\xfemade\x05"
	// variableBytes bounds the variables that an order carries, since each has its own copy.
	variableBytes = 4 << 10
	// carriedSources bounds its sources likewise. The loss of a later one goes unnoticed.
	carriedSources = 64
)

var (
	errNoVariables = errors.New("the variables that it reads were not kept")
	errRewired     = errors.New("its value may be from a source that the block no longer reads")
)

// maker is the side of a block that writes and reads makings.
type maker struct {
	// start is how each of its makings begins, or nil in an earlier language.
	start   []byte
	sources []source
	// variables is the record of those that it reads, and formerNames has the name of each before a rename.
	variables   *component.Type
	formerNames []string
}

func newMaker(b component.Builder, recipe []byte, stamp Stamp) (m maker) {
	m.variables, m.formerNames = b.(Variables).VariablesRead()
	present, former := b.(interface {
		Sources() (present, former []string)
	}).Sources()
	for i := range present {
		m.sources = append(m.sources, source{uint64(FrameOf(present[i])), uint64(FrameOf(former[i]))})
	}
	if b.Language() >= makingSince {
		carried := m.sources[:min(len(m.sources), carriedSources)]
		m.start = wire.AppendUints(wire.AppendBytes([]byte(makingMark), recipe), uint64(stamp.Address), uint64(stamp.Reading), uint64(len(carried)))
		for _, s := range carried {
			m.start = wire.AppendUints(m.start, s[:]...)
		}
	}
	return m
}

func (m *maker) readsVariables() bool { return len(m.formerNames) > 0 }

// write returns the making of an order for which the block saw these variables.
func (m *maker) write(variables component.Value) []byte {
	if m.readsVariables() {
		if data := m.variables.Append(nil, variables); len(data) <= variableBytes {
			return append(wire.AppendBytes(slices.Clip(m.start), m.variables.String()), data...)
		}
	}
	return m.start
}

// making is empty if the cause is nil.
func (c *Cause) making() making {
	if c == nil {
		return making{}
	}
	r, found := after(makingMark, OrZero(c.Recipe))
	if !found {
		return making{recipe: OrZero(c.Recipe)}
	}
	made := making{recipe: r.Bytes(), stamp: &Stamp{Address: int64(r.Uint()), Reading: int64(r.Uint())}}
	for n := r.Uint(); n > 0 && r.Err() == nil; n-- {
		made.sources = append(made.sources, source{r.Uint(), r.Uint()})
	}
	made.variablesType, made.variables = r.Bytes(), r.Rest()
	return made
}

// rewired reports whether the block has lost a connection of the one that made an order. It may take the value for something else.
func (m *maker) rewired(made making) bool {
	return slices.ContainsFunc(made.sources, func(old source) bool {
		return !slices.ContainsFunc(m.sources, func(s source) bool { return slices.Contains(s[:], old[0]) || slices.Contains(s[:], old[1]) })
	})
}

// variablesOf returns the variables that the block reads, as they were when an order was made.
func (m *maker) variablesOf(made making) (none component.Value, _ error) {
	if !m.readsVariables() {
		return none, nil
	}
	if string(made.variablesType) == m.variables.String() {
		return m.variables.Decode(made.variables)
	}
	kept, values, err := decodeAs(string(made.variablesType), made.variables)
	if err != nil {
		return none, errNoVariables
	}
	fields := make([]component.Value, len(m.formerNames))
	for i, field := range m.variables.Fields() {
		at, found := kept.FieldIndex(field.Name)
		if !found {
			at, found = kept.FieldIndex(m.formerNames[i])
		}
		if found {
			fields[i], found = refit(values.Index(at), kept.Fields()[at].Type, field.Type)
		}
		if !found {
			return none, errNoVariables
		}
	}
	return value.Record(fields...), nil
}
