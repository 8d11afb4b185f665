package view

// LimitWithin is the limit that so much of a host's `allow disk` sets. A Body goes on past its limit: other branches by a
// quarter, and the error stream by a little over an eighth. That leaves an eighth of the share for the value that was entering.
// See journal/bugs/history-drops-for-room.md.
func LimitWithin(share int64) int64 { return share / 8 * 5 }

// SealedLimitWithin is that for so much of a blind holder's disk. It needs room for two bases, and for the log between them.
func SealedLimitWithin(bytes int64) int64 { return LimitWithin(bytes) / 2 }
