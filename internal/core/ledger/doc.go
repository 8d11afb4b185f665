// Package ledger stores what a Body's log adds up to.
//
// Every replica keeps a Ledger, which is the judge's Metadata plus the values and state that the records
// carry. The leader also keeps a Speculative: the same Metadata, run ahead over what it has proposed but
// not yet saved. No verdict depends on how either stores its bulk, so that may change freely.
//
// The caller applies entries in order, and checks Err before it trusts what it has read.
package ledger
