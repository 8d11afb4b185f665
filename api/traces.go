package api

import (
	"encoding/json"
	"time"
)

// TraceQuery chooses among the traces that are kept. The zero value gives the newest DefaultTraces.
type TraceQuery struct {
	Before time.Time
	Limit  int
}

// DefaultTraces is how many a list has unless a TraceQuery says otherwise.
const DefaultTraces = 5

// Traces says what led to one component's recent values, and where others stopped on their way to it. The newest come first.
type Traces struct {
	// Values are those of an output, an effect or a variable.
	Values []Trace `json:"values"`
	Stops  []Trace `json:"stops"`
	// Untraced counts the values since the newest that has a trace. It is left out with a TraceQuery's Before.
	Untraced uint64 `json:"untraced,omitempty"`
	// Partial is set if only the nearer components were searched for Stops.
	Partial bool `json:"partial,omitempty"`
}

// Trace is the chain behind one value.
type Trace struct {
	Time time.Time `json:"time"`
	// Seq numbers a value that arrived, as its readers see it. Count is of those that arrived with it, itself included.
	Seq   uint64          `json:"seq,omitempty"`
	Count uint64          `json:"count,omitempty"`
	Value json.RawMessage `json:"value,omitempty"`
	// Summary is the value and its cause or fate, in a line.
	Summary string `json:"summary"`
	// Steps has the oldest first.
	Steps []TraceStep `json:"steps"`
}

// TraceStep is what one component did about one value or timer.
type TraceStep struct {
	Time      time.Time `json:"time"`
	Component string    `json:"component"`
	Kind      string    `json:"kind"`
	Host      string    `json:"host,omitempty"`
	// Cause is "value", "outside", "timer", "variables" or "deploy". CauseNotKept is set if it does not follow from the step before.
	Cause        string `json:"cause"`
	CauseNotKept bool   `json:"cause_not_kept,omitempty"`
	// Took is its value, and Gave the one that went on, by Port. Held is what a variable or a gate's by stood at,
	// and Variables those that its expressions saw. Cut names those that are too long, and so are only the start of their JSON, as a string.
	Took      json.RawMessage `json:"took,omitempty"`
	Gave      json.RawMessage `json:"gave,omitempty"`
	Port      string          `json:"port,omitempty"`
	Held      json.RawMessage `json:"held,omitempty"`
	Variables json.RawMessage `json:"variables,omitempty"`
	Cut       []string        `json:"cut,omitempty"`
	// By names the token or member that sent a value from outside, if that is kept.
	By string `json:"by,omitempty"`
	// Until ends a wait that it began.
	Until time.Time `json:"until,omitzero"`
	Error string    `json:"error,omitempty"`
	// Says is all that in words.
	Says  string      `json:"says"`
	Sides []TraceSide `json:"sides,omitempty"`
}

// TraceSide says how a value that a step consulted came about, such as a gate's by. Without Steps, that is not kept.
type TraceSide struct {
	Name  string      `json:"name"`
	Steps []TraceStep `json:"steps,omitempty"`
}
