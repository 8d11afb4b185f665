// Package ledger gives a Body's log its meaning.
//
// A log entry holds records: sends, steps and commands. Metadata judges each record and advances by
// it, as a pure function of the records before. Every replica keeps a Ledger, which is Metadata
// plus the values and state that the records carry. The leader also keeps a Speculative: the same Metadata,
// run ahead over what it has proposed but not yet saved.
//
// The fence is in step.go.
//
// A verdict depends on no clock, chance or order of a map, and a stored record must always be judged as it
// first was: new behaviour takes a new field or record. The caller applies entries in order, and checks Err
// before it trusts what it has read.
package ledger
