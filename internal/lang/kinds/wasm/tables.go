package wasm

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

const (
	// maxTableEntries is for all of a module's tables together. Each takes 8 bytes of the host's memory.
	maxTableEntries = 1 << 20
	maxTables       = 16
)

// What it takes of WebAssembly's binary format to find the tables. Its numbers are varints, as wire's are.
const (
	preamble           = "\x00asm\x01\x00\x00\x00"
	tableSection       = 4
	funcref, externref = 0x70, 0x6f
	hasMaximum         = 1
)

var errNotAModule = errors.New("not a WebAssembly module that can run here")

// bound returns the module with what wazero's own limits lack: a maximum on every table, and a look
// at the clock in calls. It also joins its data.
func bound(code []byte) ([]byte, error) {
	sections, found := bytes.CutPrefix(code, []byte(preamble))
	if !found {
		return nil, fmt.Errorf("%w: it does not start like one", errNotAModule)
	}
	bounded, in := append(make([]byte, 0, len(code)), preamble...), wire.NewReader(sections)
	var imported, types int
	named := false
	for in.More() {
		id, section := in.Uint(), in.Bytes()
		if in.Err() != nil {
			return nil, fmt.Errorf("%w: it is cut short", errNotAModule)
		}
		var err error
		switch id {
		case importSection: // which has only functions
			imports := wire.NewReader(section)
			imported = imports.Count()
		case typeSection:
			section, types = withEntry(section, checkType)
		case functionSection:
			section, _ = withEntry(section, string(wire.AppendUints(nil, uint64(types))))
		case tableSection:
			section, err = boundTables(section)
		case dataCountSection:
			named = true
		case dataSection:
			if !named {
				section = joinData(section)
			}
		case codeSection:
			section, err = boundCalls(section, imported)
			section, _ = withEntry(section, checkBody)
		}
		if err != nil {
			return nil, err
		}
		bounded = wire.AppendBytes(wire.AppendUints(bounded, id), section)
	}
	return bounded, nil
}

// boundTables gives every table a maximum. A guest that reaches it sees table.grow fail.
func boundTables(section []byte) ([]byte, error) {
	tables, err := readTables(section)
	if err != nil {
		return nil, err
	}
	return boundedSection(tables)
}

type table struct{ element, least, most uint64 }

func readTables(section []byte) ([]table, error) {
	in := wire.NewReader(section)
	count := in.Uint()
	if count > maxTables {
		return nil, fmt.Errorf("the module has %d tables, and may have at most %d", count, maxTables)
	}
	tables := make([]table, count)
	for i := range tables {
		element, flags := in.Uint(), in.Uint()
		t := table{element: element, least: in.Uint(), most: math.MaxUint32}
		if flags == hasMaximum {
			t.most = in.Uint()
		}
		if in.Err() != nil || element != funcref && element != externref || flags > hasMaximum || t.least > math.MaxUint32 {
			return nil, fmt.Errorf("%w: table %d is of no known kind", errNotAModule, i)
		}
		tables[i] = t
	}
	return tables, nil
}

// boundedSection shares out equally the entries that the tables do not start with.
func boundedSection(tables []table) ([]byte, error) {
	var entries uint64
	for _, t := range tables {
		entries += t.least
	}
	if entries > maxTableEntries {
		return nil, fmt.Errorf("the module's tables have %d entries, and may have at most %d", entries, maxTableEntries)
	}
	count := uint64(len(tables))
	section := wire.AppendUints(nil, count)
	for _, t := range tables {
		section = wire.AppendUints(section, t.element, hasMaximum, t.least, min(t.most, t.least+(maxTableEntries-entries)/count))
	}
	return section, nil
}
