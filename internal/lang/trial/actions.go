package trial

import (
	"encoding/json"
	"reflect"
	"strings"
)

// sameActions compares two lists of an effect's actions, given as JSON. A field whose text is a
// JSON object or array is compared as that, since a device does not mind the order of keys.
func sameActions(a, b []byte) bool {
	first, firstOK := readActions(string(a))
	second, secondOK := readActions(string(b))
	return firstOK && secondOK && reflect.DeepEqual(first, second)
}

func readActions(text string) (actions []map[string]any, ok bool) {
	ok = readJSON(text, &actions)
	for _, action := range actions {
		for name, field := range action {
			var parsed any
			if payload, isText := field.(string); isText && strings.IndexAny(payload, "{[") == 0 && readJSON(payload, &parsed) {
				action[name] = parsed
			}
		}
	}
	return actions, ok
}

// readJSON keeps numbers as written, so that no digit is rounded.
func readJSON(text string, into any) bool {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	return json.Valid([]byte(text)) && decoder.Decode(into) == nil
}
