package api

import (
	"encoding/json"
	"time"
)

// Values says where components stand, in the program's order.
type Values struct {
	// Time is the Body's time, by which timers are due. It may differ from any one machine's.
	Time       time.Time  `json:"time,omitzero"`
	Components []Standing `json:"components"`
	// Traces comes only with a report on why.
	Traces *Traces `json:"traces,omitempty"`
}

// Standing is one component's present values. Each is JSON, and is left out if there is none.
type Standing struct {
	Name string `json:"name"`
	Kind string `json:"kind"`
	// Value is what it stands at: a variable's value, a fold's result, the last value of an input or output,
	// a source's last reading, or the value that an effect last took.
	Value json.RawMessage `json:"value,omitempty"`
	// ReadAt is when a source's Value was saved. Stopped is set for a source that runs on no host, so that Value may be old.
	ReadAt  time.Time `json:"read_at,omitzero"`
	Stopped bool      `json:"stopped,omitempty"`
	// Remark says in words where it stands, if neither Value nor State would tell a person.
	Remark string `json:"remark,omitempty"`
	// State is what it remembers. Keys has that by key, for the first keys if MoreKeys.
	State    json.RawMessage            `json:"state,omitempty"`
	Keys     map[string]json.RawMessage `json:"keys,omitempty"`
	MoreKeys bool                       `json:"more_keys,omitempty"`
	// LastKey comes with MoreKeys. The next page is that of the keys after it.
	LastKey *string `json:"last_key,omitempty"`
	// Timers lists up to 100 of its timers, the soonest first.
	Timers []Timer `json:"timers,omitempty"`
	Flow   Flow    `json:"traffic"`
	// Why says what keeps values from passing here, if anything does.
	Why string `json:"why,omitempty"`
}

// Timer is a wait that is running. Key is empty unless the component is keyed.
type Timer struct {
	Key string    `json:"key,omitempty"`
	Due time.Time `json:"due"`
}

// MaxPageKeys is the most keys of a component that one request may ask for.
const MaxPageKeys = 10_000
