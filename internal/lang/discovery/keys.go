package discovery

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// entity has the keys of one of Home Assistant's, spelt out. It notes which of them are read, so that all others can be named.
type entity map[string]*entry

type entry struct {
	// key is spelt as the device spells it.
	key   string
	value any
	read  bool
}

// longWords has the abbreviations from which the keys that are known here can be made, between underscores.
var longWords = map[string]string{
	"atype": "automation_type", "bri": "brightness", "cat": "category", "cla": "class", "clr": "color", "clrm": "color_modes", "cls": "close", "clsd": "closed",
	"cmd": "command", "cmps": "components", "curr": "current", "def": "default", "dev": "device", "dsp": "display", "e": "encoding", "en": "enabled_by_default",
	"ent": "entity", "frc": "force", "ic": "icon", "ids": "identifiers", "k": "kelvin", "mdl": "model", "meas": "measurement", "mf": "manufacturer", "o": "origin",
	"obj": "object", "ops": "options", "opt": "optimistic", "p": "platform", "pct": "percentage", "pic": "picture", "pl": "payload", "pos": "position",
	"prc": "precision", "prs": "press", "ret": "retain", "rng": "range", "scl": "scale", "spd": "speed", "stat": "state", "stype": "subtype", "sug": "suggested",
	"sup": "supported", "t": "topic", "temp": "temperature", "tpl": "template", "uniq": "unique", "unlk": "unlock", "upd": "update", "val": "value",
}

// forDisplay are the keys that change only how Home Assistant lists or draws an entity.
var forDisplay = []string{
	"~", "automation_type", "default_entity_id", "device", "device_class", "enabled_by_default", "entity_picture", "force_update", "icon", "mode", "object_id",
	"optimistic", "origin", "platform", "precision", "state_class", "suggested_display_precision", "unique_id",
}

// decode reads JSON whose numbers keep their digits.
func decode(text []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return decoder.Decode(into)
}

func spelt(v any) entity {
	given, _ := v.(map[string]any)
	e := entity{}
	for _, key := range slices.Sorted(maps.Keys(given)) {
		words := strings.Split(key, "_")
		for i, word := range words {
			words[i] = cmp.Or(longWords[word], word)
		}
		e[strings.Join(words, "_")] = &entry{key: key, value: given[key]}
	}
	delete(e, "") // A facet names that where it has no key.
	return e
}

// within gives a component what it shares with the others of its device. It need not have a use for their topics.
func (e entity) within(device entity) entity {
	for key, shared := range device {
		if e[key] == nil && key != "components" {
			e[key] = &entry{key: shared.key, value: shared.value, read: key == "state_topic" || key == "command_topic"}
		}
	}
	return e
}

// get returns a key's value, which the caller must then follow.
func (e entity) get(key string) any {
	if e[key] == nil {
		return nil
	}
	e[key].read = true
	return e[key].value
}

// allow counts a key as followed if it has one of these values, which ask for nothing.
func (e entity) allow(key string, values ...string) (allowed bool) {
	if e[key] != nil && !slices.Contains(values, strings.ToLower(wordOf(e[key].value))) {
		return false
	}
	e.get(key)
	return true
}

// unread returns the keys that say something and were not followed.
func (e entity) unread() (keys []string) {
	for key, entry := range e {
		if !entry.read && entry.value != nil && entry.value != false && !slices.Contains(forDisplay, key) {
			keys = append(keys, entry.key)
		}
	}
	return keys
}

// wordOf returns the text that Home Assistant makes of a value, so a bool is spelt as in Python.
func wordOf(v any) string {
	switch v {
	case true:
		return "True"
	case false:
		return "False"
	}
	return fmt.Sprint(v)
}

func isScalar(v any) bool {
	switch v.(type) {
	case string, bool, json.Number:
		return true
	}
	return false
}

// word returns a key's text, even if that is empty.
func (e entity) word(key, fallback string) string {
	if e[key] == nil || !isScalar(e[key].value) {
		return fallback
	}
	return wordOf(e.get(key))
}

func (e entity) text(key string) string { return e.word(key, "") }

func (e entity) texts(key string) (texts []string) {
	given := e.get(key)
	list, isList := given.([]any)
	if !isList && given != nil {
		list = []any{given}
	}
	for _, item := range list {
		texts = append(texts, wordOf(item))
	}
	return texts
}

func (e entity) flag(key string) bool {
	return !e.allow(key, "false", "0", "no", "off", "disable") && e.allow(key, "true", "1", "yes", "on", "enable")
}

// whole returns a key's whole number. A key that has anything else stays unread.
func (e entity) whole(key string, fallback int64) int64 {
	if given := e[key]; given != nil {
		if n, err := value.ParseWhole(wordOf(given.value)); err == nil && n == int64(int32(n)) {
			given.read = true
			return n
		}
	}
	return fallback
}

// topic has ~ at either end stand for the entity's base.
func (e entity) topic(key string) string {
	topic := e.text(key)
	if rest, found := strings.CutPrefix(topic, "~"); found {
		return e.text("~") + rest
	} else if rest, found = strings.CutSuffix(topic, "~"); found {
		return rest + e.text("~")
	}
	return topic
}
