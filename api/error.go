package api

import (
	"fmt"

	"github.com/hearthnet/bodyline/internal/core/service"
)

type (
	// Error says why a request failed, with a Code and a Reason. If Unsure is set, it may yet take effect.
	// RetryAfter comes with a refusal of values, and says when another attempt may do better.
	Error = service.Error
	// Code classifies an Error.
	Code = service.Code
	// Case narrows the Code of some errors.
	Case = service.Case
)

// The gateway's codes.
const (
	Rejected    = service.Rejected    // the request is wrong
	Busy        = service.Busy        // a limit was reached, or the component is not placed
	Closed      = service.Closed      // the sender, receiver or stream is superseded or gone
	Unavailable = service.Unavailable // no majority could be reached
)

// Codes that the API adds to those of the gateway.
const (
	// Denied means that the credential is missing, unknown or revoked.
	Denied = service.Denied
	// Forbidden means that the credential's role does not allow the request.
	Forbidden Code = "forbidden"
	// Invalid means that a program has mistakes.
	Invalid Code = "invalid"
	// Failed means that a component failed on a call's value.
	Failed Code = "failed"
	// Unconfirmed means that a deploy would discard saved data that the request did not name.
	Unconfirmed Code = "unconfirmed"
)

// Errorf makes an Error.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Reason: fmt.Sprintf(format, args...)}
}

// Problem is the content of every failed HTTP response.
type Problem struct {
	Error *Error `json:"error"`
}
