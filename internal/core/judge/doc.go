// Package judge gives the records of a Body's log their meaning.
//
// Metadata judges each record and advances by it, as a pure function of the records before. It hands
// the bulk that they carry, such as values and state, to a Storage. The fence between epochs is in step.go.
//
// A verdict depends on no clock, chance or order of a map, and a stored record must always be judged as it
// first was. New behaviour therefore takes a new field or record.
package judge
