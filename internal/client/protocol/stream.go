package protocol

import (
	"time"

	"github.com/hearthnet/bodyline/api"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
)

// Hello tells a client whom it has reached and where else it could go.
type Hello struct {
	Body     ident.Body    `json:"body"`
	Host     string        `json:"host"`
	Leader   string        `json:"leader,omitempty"`
	Majority bool          `json:"majority"`
	Reason   string        `json:"reason,omitempty"`
	Members  []api.Contact `json:"members"`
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
	Err    *api.Error     `json:"error,omitempty"`
	Sender *record.Sender `json:"sender,omitempty"`
	// Type is the text of an input's type.
	Type   string          `json:"type,omitempty"`
	Follow *service.Follow `json:"follow,omitempty"`
	// Refused answers KindAcks with the positions of those that had no effect.
	Refused []int `json:"refused,omitempty"`
}
