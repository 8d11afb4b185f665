package process

import (
	"bytes"
	"encoding/json"
	"errors"
	"regexp"
	"strconv"
)

// This file tells a worker's answer from whatever else it prints.

var (
	answerStart = regexp.MustCompile(`^\s*\{\s*"(id|emit|state|error)"`)
	// idField also matches the field that follows the id in a request.
	idField = regexp.MustCompile(`"id"\s*:\s*(\d+)(\s*,\s*"now")?`)
)

// answerIn returns nil unless a line has the call's answer. That may follow a library's output that had no newline.
func (call *exchange) answerIn(line []byte) []byte {
	id := strconv.AppendInt(nil, call.id, 10)
	if !bytes.Contains(line, id) {
		return nil
	}
	for part := range bytes.SplitSeq(line, []byte{'\r'}) {
		if answer := answerAmongText(part, id); answer != nil {
			return answer
		} else if isBrokenAnswer(part, id) {
			return part
		}
	}
	return nil
}

// answerAmongText reads each outermost JSON object in a text once, until one is the answer.
func answerAmongText(text, id []byte) []byte {
	whole := int64(len(bytes.TrimSpace(text)))
	for start := bytes.IndexByte(text, '{'); start >= 0; start = bytes.IndexByte(text, '{') {
		text = text[start:]
		var fields map[string]json.RawMessage
		decoder := json.NewDecoder(bytes.NewReader(text))
		err := decoder.Decode(&fields)
		read := decoder.InputOffset()
		if syntax, is := errors.AsType[*json.SyntaxError](err); is {
			read = max(1, syntax.Offset-1)
		} else if err != nil {
			return nil
		} else if isAnswer(fields, id, read == whole) {
			return text[:read]
		}
		text = text[read:]
	}
	return nil
}

// isAnswer is false for a copy of the request, which has now, and for a logger's record, which has fields of its own and no emit.
// A bare id counts only alone on its line, since in a log line it would drop the value unnoticed.
func isAnswer(fields map[string]json.RawMessage, id []byte, alone bool) bool {
	if !bytes.Equal(fields["id"], id) || fields["now"] != nil {
		return false
	}
	for name := range fields {
		if name != "id" && name != "state" && name != "error" {
			return fields["emit"] != nil
		}
	}
	return alone || len(fields) > 1
}

// isBrokenAnswer reports whether a text is meant as the answer but is no JSON, as with a NaN. Its value then fails without a wait.
func isBrokenAnswer(text, id []byte) bool {
	if !answerStart.Match(text) || json.NewDecoder(bytes.NewReader(text)).Decode(new(json.RawMessage)) == nil {
		return false
	}
	for _, field := range idField.FindAllSubmatch(text, -1) {
		if bytes.Equal(field[1], id) {
			return field[2] == nil
		}
	}
	return false
}
