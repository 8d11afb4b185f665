package discovery

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/hashicorp/hcl/v2/hclwrite"
	"golang.org/x/text/unicode/norm"

	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
	"github.com/hearthnet/bodyline/internal/lang/pattern"
	"github.com/hearthnet/bodyline/internal/lang/payload"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// dropUnusable takes out what no block could do.
func (d *Device) dropUnusable() {
	usable := func(name, topic string) bool {
		fits := mqtttopic.ValidTopic(topic) && !strings.HasPrefix(topic, "$")
		if !fits {
			d.leaveOut("%s: %.200q is not one plain topic", name, topic)
		}
		return fits
	}
	for i := range d.Features {
		f := &d.Features[i]
		if f.Reading != nil && !usable(f.Name, f.Reading.Topic) {
			f.Reading = nil
		}
		if f.Command != nil && !usable(f.Name, f.Command.Topic) {
			f.Command = nil
		}
		if f.Reading != nil && f.Type == value.BoolType && asRead(f.Reading.Words[0]) == asRead(f.Reading.Words[1]) {
			d.leaveOut("reading %s: it says the same for on and off", f.Name)
			f.Reading = nil
		}
		if f.Type.WithinLimits() != nil {
			d.LeftOut, f.Reading, f.Command = append(d.LeftOut, f.Name+": no type can hold its values"), nil, nil
		}
	}
	d.Features = slices.DeleteFunc(d.Features, func(f Feature) bool { return f.Reading == nil && f.Command == nil })
}

// asRead returns the string that a block reads when a device sends this word.
func asRead(word string) string {
	read, _ := payload.Read(value.StringType, []byte(word), time.Time{}) // Any UTF-8 is a string.
	return read.Text()
}

// Broker is an outside one.
type Broker struct{ URL, Username, Pin string }

// Blocks writes a program with a source for each reading, and an input and an effect for each command.
// Without a broker, they use the Body's own.
func Blocks(devices []Device, broker *Broker) []byte {
	w := writer{taken: map[string]int{}}
	if broker != nil {
		login, more, note := expr.Quote(broker.URL), "", ""
		if broker.Username != "" {
			more, note = fmt.Sprintf(`, username = %s, password_secret = "mqtt"`, expr.Quote(broker.Username)), " # bodyline secret set mqtt"
		}
		if broker.Pin != "" {
			more += ", pin = " + expr.Quote(broker.Pin)
		}
		if more != "" {
			login = fmt.Sprintf("{ url = %s%s }%s", login, more, note)
		}
		w.printf("const {\nbroker = %s\n}\n\n", login)
		w.broker = "broker = const.broker\n"
	}
	for _, d := range devices {
		w.comment(strings.TrimSuffix(d.Name+": "+d.Model, ": "))
		for _, reason := range d.LeftOut {
			w.comment("Left out: " + reason)
		}
		w.printf("\n")
		for _, f := range d.Features {
			if f.Reading != nil && f.Reading.condition() != "" {
				text := w.name(d.Name, f.Name+" text")
				w.source(text, f)
				w.filter(w.name(d.Name, f.Name), text, f.Reading.condition())
			} else if f.Reading != nil {
				w.source(w.name(d.Name, f.Name), f)
			}
			if f.Command != nil {
				w.effect(d.Name, f)
			}
		}
	}
	return hclwrite.Format([]byte(strings.TrimSuffix(w.text.String(), "\n")))
}

// condition returns what a text must meet to count, if anything.
func (r *Reading) condition() string {
	switch {
	case r.Only != nil:
		return fmt.Sprintf("contains([%s], value)", quotedList(r.Only))
	case r.SkipsEmpty:
		return `value != ""`
	}
	return ""
}

type writer struct {
	text   strings.Builder
	broker string
	// taken has, for each name that is in use, how many others have wanted it.
	taken map[string]int
}

func (w *writer) printf(format string, args ...any) { fmt.Fprintf(&w.text, format, args...) }

func (w *writer) comment(text string) { w.printf("# %s\n", oneLine(text)) }

func oneLine(text string) string {
	return strings.Join(strings.FieldsFunc(strings.ToValidUTF8(text, "?"), func(r rune) bool { return !unicode.IsPrint(r) }), " ")
}

var (
	accents  = pattern.Lazy(`\p{Mn}+`)
	notWords = pattern.Lazy(`[^a-z0-9]+`)
)

// name returns one that is not taken. It always has a _ inside it, as no reserved name does.
func (w *writer) name(device, feature string) string {
	plain := func(text string) string {
		text = notWords().ReplaceAllString(accents().ReplaceAllString(norm.NFD.String(strings.ToLower(text)), ""), "_")
		return strings.Trim(text[:min(len(text), 42)], "_")
	}
	wanted := plain(device) + "_" + cmp.Or(plain(feature), "value")
	if wanted[0] < 'a' {
		wanted = "device_" + strings.TrimPrefix(wanted, "_")
	}
	name := wanted
	for w.taken[name] > 0 {
		w.taken[wanted]++
		name = fmt.Sprint(wanted, "_", w.taken[wanted])
	}
	w.taken[name] = 1
	return name
}

// spell writes a type as a program does.
func spell(t *value.Type) string {
	var parts []string
	switch t.Kind() {
	case value.KindEnum:
		return "enum(" + quotedList(t.Members()) + ")"
	case value.KindList:
		return "list(" + spell(t.Elem()) + ")"
	case value.KindRecord:
		for _, field := range t.Fields() {
			parts = append(parts, key(field.Name)+" = "+spell(field.Type))
		}
		return "{ " + strings.Join(parts, ", ") + " }"
	}
	return t.String()
}

var bareKey = pattern.Lazy(`^[a-z][a-z0-9_]*$`)

func key(name string) string {
	if bareKey().MatchString(name) && !slices.Contains([]string{"for", "true", "false", "null"}, name) {
		return name
	}
	return expr.Quote(name)
}

func quotedList(texts []string) string {
	spelt := make([]string, len(texts))
	for i, text := range texts {
		spelt[i] = expr.Quote(text)
	}
	return strings.Join(spelt, ", ")
}

func unitOf(f Feature) string {
	if f.Unit == "" {
		return ""
	}
	return " # " + oneLine(f.Unit)
}

func (w *writer) source(name string, f Feature) {
	w.printf("mqtt_in %q {\n%stopic = %s\n", name, w.broker, expr.Quote(f.Reading.Topic))
	if len(f.Reading.Path) > 0 {
		w.printf("path = [%s]\n", quotedList(f.Reading.Path))
	}
	switch words, number := f.Reading.Words, f.Reading.Number; {
	case f.Type != value.BoolType && number != "" && number != "value":
		w.printf("payload = float\nemit = %s\ntype = float%s\n", number, unitOf(f))
	case f.Type != value.BoolType && number != "":
		w.printf("type = float%s\n", unitOf(f))
	case number != "":
		w.printf("payload = float\nemit = %s[string(%s)]\n", meanings(words), number)
	case f.Type != value.BoolType || arePlain(words):
		w.printf("type = %s%s\n", spell(f.Type), unitOf(f))
	case enumOf(words[:]).Kind() == value.KindEnum:
		w.printf("payload = %s\nemit = value == %s\n", spell(enumOf(words[:])), expr.Quote(words[1]))
	default:
		w.printf("payload = string\nemit = %s[value]\n", meanings(words))
	}
	w.printf("skip_missing = true\n}\n\n")
}

// arePlain reports whether a block reads these words as false and true by itself.
func arePlain(words [2]string) bool {
	return slices.Contains([]string{"off on", "false true", "0 1"}, strings.ToLower(words[0]+" "+words[1]))
}

// meanings writes the map from a device's words to false and true, so that any other word goes to errors.
func meanings(words [2]string) string {
	return fmt.Sprintf("tomap({ %s = false, %s = true })", expr.Quote(asRead(words[0])), expr.Quote(asRead(words[1])))
}

func (w *writer) filter(name, from, when string) {
	w.printf("filter %q {\nfrom = %s\nwhen = %s\n}\n\n", name, from, when)
}

func (w *writer) effect(device string, f Feature) {
	from := w.name(device, "set "+f.Name)
	w.printf("input %q { type = %s }%s\n\n", from, spell(f.Type), unitOf(f))
	if f.Command.Button {
		pressed := w.name(device, "press "+f.Name)
		w.filter(pressed, from, "value")
		from = pressed
	}
	w.printf("mqtt_out %q {\nfrom = %s\n%stopic = %s\npayload = %s\n", w.name(device, "send "+f.Name), from, w.broker, expr.Quote(f.Command.Topic), payloadOf(f))
	if f.Command.Retain {
		w.printf("retain = true\n")
	}
	w.printf("}\n\n")
}

// payloadOf writes the expression that a feature's command sends.
func payloadOf(f Feature) string {
	c, sent := f.Command, cmp.Or(f.Command.Number, "value")
	if f.Type == value.BoolType {
		// The two sides of a condition must have one type.
		switch off, on := literal(c.Words[0]), literal(c.Words[1]); {
		case c.Button:
			sent = on
		case fmt.Sprintf("%T", c.Words[0]) != fmt.Sprintf("%T", c.Words[1]):
			sent = fmt.Sprintf("value ? %s : %s", expr.Quote(fmt.Sprint(c.Words[1])), expr.Quote(fmt.Sprint(c.Words[0])))
		case on != "true" || off != "false":
			sent = fmt.Sprintf("value ? %s : %s", on, off)
		}
	}
	for _, field := range slices.Backward(c.Path) {
		sent = fmt.Sprintf("{ %s = %s }", key(field), sent)
	}
	if c.TurnsOn {
		sent = `{ state = "ON",` + sent[1:]
	}
	if c.Around != [2]string{} {
		before := c.Around[0]
		if strings.HasSuffix(before, `"`) && strings.HasPrefix(c.Around[1], `"`) && f.Type == value.StringType { // Text stays text inside JSON.
			before, c = strings.TrimSuffix(before, `"`), &Command{Topic: c.Topic, Around: [2]string{"", c.Around[1][1:]}}
			sent = "jsonencode(value)"
		}
		sent = fmt.Sprintf(`join("", [%s, string(%s), %s])`, expr.Quote(before), sent, expr.Quote(c.Around[1]))
	}
	return sent
}

// plainNumber is one that a program can hold exactly.
var plainNumber = pattern.Lazy(`^-?(?:\d{1,18}|\d{1,9}\.\d{1,6})$`)

// literal spells a bool or a number as itself, and anything else as text.
func literal(v any) string {
	if number, _ := v.(json.Number); v == true || v == false || plainNumber().MatchString(string(number)) {
		return fmt.Sprint(v)
	}
	return expr.Quote(fmt.Sprint(v))
}
