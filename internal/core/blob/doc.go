// Package blob keeps large values beside the log, each under the hash of its bytes.
//
// A Ref (ref.go) stands for a value in the log. A member's Store makes blobs (pack.go), pulls their
// pieces from any peer that has some (pull.go, serve.go), and keeps them on its disk (file.go).
//
// Invariants:
//   - Bytes leave a Store for a caller, or are sealed, only once they have matched their hash.
//   - A file is sealed only by the run that wrote all of it, and loses its seal on disk once it is seen to be damaged.
//   - A file is removed only if the Catalog no longer keeps it, or if it is wrong.
//   - Nothing travels unasked, and no progress belongs to a leader, a leader stream or an epoch.
//
// The caller counts a blob as saved only once a majority of holders has it sealed, each under a
// reservation that it has applied.
package blob
