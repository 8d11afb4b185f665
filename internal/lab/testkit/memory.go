package testkit

import (
	"bytes"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// Memory is a state store in a map.
type Memory map[string][]byte

// Get returns a copy of a key's value.
func (m Memory) Get(key []byte) ([]byte, error) { return bytes.Clone(m[string(key)]), nil }

// Snapshot copies the store.
func (m Memory) Snapshot() disk.Snapshot { return maps.Clone(m) }

// Close does nothing.
func (m Memory) Close() {}

// Scan visits a range of keys in order.
func (m Memory) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if key >= string(lo) && key < string(hi) && !visit([]byte(key), m[key]) {
			break
		}
	}
	return nil
}

// Keys implements disk.State.
func (m Memory) Keys(lo, hi []byte, visit func(key []byte) bool) error {
	return m.Scan(lo, hi, func(key, _ []byte) bool { return visit(key) })
}

// Write applies changes in order.
func (m Memory) Write(changes []disk.Change) error {
	for _, c := range changes {
		switch {
		case c.End != nil:
			maps.DeleteFunc(m, func(key string, _ []byte) bool { return key >= string(c.Key) && key < string(c.End) })
		case c.Value == nil:
			delete(m, string(c.Key))
		default:
			m[string(c.Key)] = bytes.Clone(c.Value)
		}
	}
	return nil
}
