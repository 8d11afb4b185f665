package record

import (
	"fmt"
)

// ErrOvertaken rejects a deploy whose Edit is for a program that is no longer deployed.
var ErrOvertaken = Reject(Invalid, "another deploy came first; try again")

// Rejection is the verdict on a record that changed nothing.
type Rejection struct {
	Kind   RejectionKind
	Reason string
}

// RejectionKind says what a caller can do about a Rejection.
type RejectionKind uint8

// The kinds of Rejection.
const (
	Invalid    RejectionKind = iota // the record is wrong
	Superseded                      // its epoch, sender, reader or tenure is over
	Full                            // a limit is reached
	Early                           // a send follows one that is not in the log
)

func (r *Rejection) Error() string { return r.Reason }

func Reject(kind RejectionKind, format string, args ...any) *Rejection {
	return &Rejection{Kind: kind, Reason: fmt.Sprintf(format, args...)}
}

var ErrMalformed = Reject(Invalid, "malformed record")
