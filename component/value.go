package component

import (
	"time"

	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Value is one immutable datum on a connection or in saved state. The zero Value is null.
type Value = value.Value

// Type describes the values on a connection. Types match by structure.
type Type = value.Type

// Field is one named part of a record type.
type Field = value.Field

// The types without parts.
var (
	BoolType     = value.BoolType
	IntType      = value.IntType
	FloatType    = value.FloatType
	StringType   = value.StringType
	BytesType    = value.BytesType
	TimeType     = value.TimeType
	DurationType = value.DurationType
)

// ParseType reads a type as programs write it, such as "list({room = string, tenths = int})".
func ParseType(text string) (*Type, error) { return value.ParseType(text) }

// ListOf returns the type of lists of elem.
func ListOf(elem *Type) *Type { return value.ListOf(elem) }

// MapOf returns the type of maps from strings to elem.
func MapOf(elem *Type) *Type { return value.MapOf(elem) }

// OptionalOf returns the type that is elem or null.
func OptionalOf(elem *Type) *Type { return value.OptionalOf(elem) }

// EnumOf returns the type of the given strings.
func EnumOf(members ...string) *Type { return value.EnumOf(members...) }

// RecordOf returns the type of records with these fields, which it orders by name.
func RecordOf(fields ...Field) *Type { return value.RecordOf(fields...) }

// Unify returns the narrowest type that holds the values of both a and b, if there is one.
func Unify(a, b *Type) (*Type, bool) { return expr.Unify(a, b) }

// Bool returns b as a Value.
func Bool(b bool) Value { return value.Bool(b) }

// Int returns n as a Value.
func Int(n int64) Value { return value.Int(n) }

// Float returns f, which must be finite, as a Value.
func Float(f float64) Value { return value.Float(f) }

// String returns s, which must be UTF-8, as a string or a member of an enum.
func String(s string) Value { return value.String(s) }

// Bytes returns b, which must not change afterwards, as a Value.
func Bytes(b []byte) Value { return value.Bytes(b) }

// Time returns t, which must be within the years 1678 to 2261, as a Value.
func Time(t time.Time) Value { return value.Time(t) }

// Duration returns d as a Value.
func Duration(d time.Duration) Value { return value.Duration(d) }

// List returns a list of items, which must not change afterwards.
func List(items ...Value) Value { return value.List(items...) }

// Map returns a map of entries.
func Map(entries map[string]Value) Value { return value.Map(entries) }

// Record returns a record of fields in the order of their names, which must not change afterwards.
func Record(fields ...Value) Value { return value.Record(fields...) }
