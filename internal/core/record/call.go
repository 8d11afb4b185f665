package record

import (
	"bytes"
	"encoding/json"
)

const (
	// CallField carries a call's id through the program.
	CallField = "call"
	// BeforeCallID comes before a call's id in the JSON of a value.
	BeforeCallID = `"` + CallField + `":"`
)

// CallOf returns the id in a record's own field, or failing that in the inner record named. An id anywhere else may be
// that of another call, which the value only quotes. See journal/bugs/call-told-of-anothers-failure.md.
func CallOf(text []byte, within string) (id string) {
	var fields map[string]json.RawMessage
	switch {
	case json.Unmarshal(text, &fields) != nil:
	case fields[CallField] != nil:
		_ = json.Unmarshal(fields[CallField], &id) // Anything but text is no id.
	case within != "":
		return CallOf(fields[within], "")
	}
	return id
}

// ReadFailedCall reads a value of the error stream. The id is empty unless that is a call's failure.
func ReadFailedCall(failure []byte) (f Failure, id string) {
	if !bytes.Contains(failure, []byte(BeforeCallID)) || json.Unmarshal(failure, &f) != nil {
		return Failure{}, ""
	}
	return f, CallOf(f.Value, "request") // An effect's failure has its value there.
}
