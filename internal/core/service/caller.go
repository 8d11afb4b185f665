package service

import (
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Caller is the client for whom a member makes a request. The member may have slept, so the leader
// judges the request again as it appends. A member's own requests have none. It is never modified.
type Caller struct {
	Credential view.Credential `json:"credential"`
	// Since, unless 0, is a log index that was saved while the client still waited. A command is
	// Stale if what it replaces has changed after that.
	Since uint64 `json:"since,omitempty"`
	// Frontier is that of the last try, in a deploy or dry run that is tried again. A leader that does not know it gave none.
	Frontier *record.Frontier `json:"frontier,omitempty"`
	// Gone reports whether the client may have given up. It is called on the loop, and may be nil.
	Gone func() bool `json:"-"`
}

// Denial is the answer to a credential that is none of the Body's.
func Denial() *Error {
	return &Error{Code: Denied, Reason: "this needs a member's key or a token of the Body; the one shown is missing, unknown or revoked"}
}

// Abandonment is the answer to a request whose Caller is Gone.
func Abandonment() *Error {
	return &Error{Code: Unavailable, Case: Abandoned, Reason: "the request waited while this host slept or was paused, or its client hung up"}
}
