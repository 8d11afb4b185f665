package protocol

import (
	"encoding/base64"
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/relay"
)

// Error says why a request failed.
type Error = service.Error

// Codes that the API adds to those of the gateway.
const (
	// Denied means that the credential is missing, unknown or revoked.
	Denied = service.Denied
	// Forbidden means that the credential's role does not allow the request.
	Forbidden service.Code = "forbidden"
	// Invalid means that a program has mistakes.
	Invalid service.Code = "invalid"
	// Failed means that a component failed on a call's value.
	Failed service.Code = "failed"
	// Unconfirmed means that a deploy would discard saved data that the request did not name.
	Unconfirmed service.Code = "unconfirmed"
)

// Errorf makes an Error.
func Errorf(code service.Code, format string, args ...any) *Error {
	return &Error{Code: code, Reason: fmt.Sprintf(format, args...)}
}

// Problem is the content of every failed HTTP response.
type Problem struct {
	Error *Error `json:"error"`
}

// Contact says where a member is, and by which key to know it.
type Contact struct {
	Name string    `json:"name"`
	Key  ident.Key `json:"key"`
	// Pin is Key as curl's --pinnedpubkey takes it.
	Pin   string   `json:"pin"`
	Addrs []string `json:"addrs,omitempty"`
}

// Contacts lists the members of a Body, each with its own addresses and then those at the relays.
func Contacts(view *view.View) []Contact {
	contacts := make([]Contact, 0, len(view.Members))
	for _, m := range view.Members {
		if m.Remote { // which must never be shown a token
			continue
		}
		contacts = append(contacts, Contact{Name: m.Name, Key: m.Key, Pin: "sha256//" + base64.StdEncoding.EncodeToString(m.Key[:]), Addrs: slices.Concat(m.Addrs, relay.Addrs(view, m.Key))})
	}
	return contacts
}

// Hello tells a client whom it has reached and where else it could go.
type Hello struct {
	Body     ident.Body `json:"body"`
	Host     string     `json:"host"`
	Leader   string     `json:"leader,omitempty"`
	Majority bool       `json:"majority"`
	Reason   string     `json:"reason,omitempty"`
	Members  []Contact  `json:"members"`
	// Planned names the members that the plan counts on.
	Planned []string `json:"planned,omitempty"`
	// Gap is the least time that a streaming client should leave between its writes.
	Gap time.Duration `json:"gap"`
	// Hold, if set, is how long it should gather new values, since the host's machine is full.
	Hold time.Duration `json:"hold,omitempty"`
	// Stumps, in a connection's first Hello, are what the host has of large values from this client's other connections.
	Stumps []Stump `json:"stumps,omitempty"`
}

// Follow asks for a stream's values. Stump is what the client has of the first.
type Follow struct {
	service.Follow
	Stump Stump `json:",omitzero"`
}

// Call is a request on the stream connection. Exactly one field is set, and each is safe to repeat.
type Call struct {
	OpenSender  *record.OpenSender `json:"open_sender,omitempty"`
	CloseSender *uint64            `json:"close_sender,omitempty"`
	OpenReader  *record.OpenReader `json:"open_reader,omitempty"`
	Ack         *Ack               `json:"ack,omitempty"`
	// Watch asks how to follow this output without being its reader, and Tap a connection.
	Watch *string `json:"watch,omitempty"`
	Tap   *Tap    `json:"tap,omitempty"`
}

// Ack confirms an output's values up to Seq.
type Ack struct {
	Output string `json:"output"`
	// Reader is 0 for whichever reader the output has.
	Reader uint64 `json:"reader,string"`
	Seq    uint64 `json:"seq"`
}

// Tap names a connection by its two ends. From may name a port, as in "route.cold".
type Tap struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// Reply answers a Call.
type Reply struct {
	Err    *Error         `json:"error,omitempty"`
	Sender *record.Sender `json:"sender,omitempty"`
	// Type is the text of an input's type.
	Type   string          `json:"type,omitempty"`
	Follow *service.Follow `json:"follow,omitempty"`
	// Refused answers KindAcks with the positions of those that had no effect.
	Refused []int `json:"refused,omitempty"`
}
