package kinds

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// announcement emits the messages by which Home Assistant shows a value: its entities' descriptions after each edit, and then each state.
type announcement struct {
	of           *component.Type
	name, topic  string
	descriptions []component.Value
	// unit is that of a duration.
	unit time.Duration
	// again has it repeat the descriptions and the last state.
	again component.Links
	// follows is set from the language followedSince on.
	follows bool
	// withdrawn has it publish nothing but the end of its earlier topics. It still stores each value, for when it is announced again.
	withdrawn bool
	// broker is the URL of its broker, or "" for the Body's own.
	broker string
	// leaves reports whether an earlier topic is not for it to clear.
	leaves func(formerName, topic string) bool
}

// withdrawnSince is the first language in which an announcement can be withdrawn, and in which a renamed one clears its old topics.
const withdrawnSince = 6

// Its state under lastState is the type and the text of the last value, which for a duration is in seconds.
// Under lastTopics it is the name, and then the topics that it has retained messages on.
const lastState, lastTopics = "state", "topics"

// meters are the device classes that Home Assistant takes only as totals.
var meters = []string{"energy", "gas", "monetary", "volume", "water"}

var notInID = regexp.MustCompile(`[^A-Za-z0-9_]`)

// identifier keeps different names different, in the characters that a discovery topic may have.
func identifier(name string) string {
	return notInID.ReplaceAllStringFunc(name, func(other string) string { return fmt.Sprintf("-%x", other) })
}

func buildAnnouncement(b component.Builder) component.Processor {
	a := announcement{of: b.From(), unit: time.Second, topic: component.Required[string](b, "topic")}
	device, name, settable := component.Required[string](b, "device"), component.Required[string](b, "name"), component.Optional(b, "settable", false)
	given := component.Optional(b, "entity", announced{})
	prefix := *cmp.Or(given.Prefix, new("homeassistant"))
	a.withdrawn = b.Language() >= withdrawnSince && component.Optional(b, "withdrawn", false)
	if !a.withdrawn && (!mqtttopic.ValidTopic(a.topic) || !mqtttopic.ValidTopic(prefix)) {
		b.Fail("topic", "%q or %q cannot be a topic", a.topic, prefix)
	}
	if given.Step != nil && *given.Step < leastStep {
		b.Fail("entity", "Home Assistant takes no step under %v", leastStep)
	} else if given.Min != nil && given.Max != nil && *given.Min >= *given.Max {
		b.Fail("entity", "min must be less than max")
	}
	if a.follows = b.Language() >= followedSince; a.follows {
		given.check(b, a.of.Required(), settable)
		a.unit = given.timeUnit()
		b.(interface{ Announces(*component.Type) }).Announces(a.of)
		b.Expr("topic", nil) // so that the first deploy in this language is an edit, which publishes the state in its unit
	}
	if a.name = name; b.Has("broker") {
		b.Expr("broker", nil) // so that a change of broker is an edit
	}
	if b.Has("again") {
		a.again = b.Link("again")
	}
	describe := func(object, label string, of *component.Type, extra map[string]any) {
		platform, description := entityOf(of.Required(), settable)
		node := "bodyline_" + identifier(device)
		maps.Copy(description, extra)
		maps.Copy(description, map[string]any{
			"name": label, "unique_id": node + "_" + object, "state_topic": a.topic, "origin": map[string]string{"name": "Bodyline"},
			"device": map[string]any{"identifiers": []string{node}, "name": device, "manufacturer": "Bodyline"},
		})
		if platform != "sensor" && platform != "binary_sensor" {
			description["command_topic"], description["qos"] = a.topic+"/set", 1
		}
		if class, _ := description["device_class"].(string); description["state_class"] != nil && slices.Contains(meters, class) {
			description["state_class"] = "total"
		}
		maps.DeleteFunc(description, func(_ string, v any) bool { return v == nil })
		text, _ := json.Marshal(description) // it has only plain values
		a.descriptions = append(a.descriptions, message(prefix+"/"+platform+"/"+node+"/"+object+"/config", string(text)))
	}
	label := *cmp.Or(given.Name, &name)
	if fields := a.of.Required().Fields(); len(fields) > 0 {
		settable = false
		for _, field := range fields {
			key, _ := json.Marshal(field.Name)
			keys := fieldOf(string(key), field.Type)
			if a.follows {
				maps.Copy(keys, given.forField(field.Type).keys())
			}
			describe(identifier(name+"."+field.Name), label+" "+field.Name, field.Type, keys)
		}
	} else {
		describe(identifier(name), label, a.of, given.keys())
	}
	b.Port("", component.RecordOf(component.Field{Name: "payload", Type: component.StringType}, component.Field{Name: "topic", Type: component.StringType}))
	b.State(component.ListOf(component.StringType))
	b.(interface{ Shape() *shape.Component }).Shape().Copies = true
	var announced func(topic string) bool
	a.broker, announced = b.(retainer).Retains(a.topics())
	a.leaves = func(_, topic string) bool { return announced(topic) }
	if b.Language() < withdrawnSince {
		a.leaves = func(formerName, topic string) bool { return formerName != name || slices.Contains(a.topics(), topic) }
	}
	return a
}

// retainer is a Builder that knows the topics of all the program's announcements.
type retainer interface {
	Retains(topics []string) (broker string, announced func(topic string) bool)
}

// topics lists those on which it retains messages, that of the state first.
func (a announcement) topics() []string {
	if a.withdrawn {
		return nil
	}
	topics := []string{a.topic}
	for _, description := range a.descriptions {
		topics = append(topics, description.Index(1).Text())
	}
	return topics
}

// Entity tells a deploy what it retains, and where.
func (a announcement) Entity() (broker string, topics []string) { return a.broker, a.topics() }

func message(topic, payload string) component.Value {
	return component.Record(component.String(payload), component.String(topic))
}

// fieldOf describes an entity that is one field of a record in JSON. Home Assistant's templates spell bools as Python does.
func fieldOf(key string, of *component.Type) map[string]any {
	keys := map[string]any{"value_template": "{{ value_json[" + key + "] }}"}
	switch of.Required().Kind() {
	case value.KindBool:
		keys["payload_on"], keys["payload_off"] = "True", "False"
	case value.KindDuration: // It is text there.
		keys["unit_of_measurement"], keys["device_class"], keys["state_class"] = nil, nil, nil
	}
	return keys
}

// farthest bounds a number that has no bounds of its own, since Home Assistant would give it 1 to 100.
const farthest = 1e9

// entityOf chooses the platform for a type, and says what its entity needs.
func entityOf(of *component.Type, settable bool) (platform string, keys map[string]any) {
	shown, set, keys := "sensor", "", map[string]any{}
	switch of.Kind() {
	case value.KindBool:
		shown, set, keys["payload_on"], keys["payload_off"] = "binary_sensor", "switch", "true", "false"
	case value.KindDuration:
		keys["unit_of_measurement"], keys["device_class"] = "s", "duration"
		fallthrough
	case value.KindInt, value.KindFloat:
		if set = "number"; !settable {
			keys["state_class"] = "measurement"
		} else if keys["min"], keys["max"], keys["mode"] = -farthest, farthest, "box"; of.Kind() == value.KindFloat {
			keys["step"] = leastStep
		}
	case value.KindEnum:
		if set, keys["options"] = "select", slices.Clone(of.Members()); !settable {
			keys["device_class"] = "enum"
		}
	case value.KindString:
		set = "text"
	case value.KindTime:
		keys["device_class"] = "timestamp"
	}
	if settable && set != "" {
		return set, keys
	}
	return shown, keys
}

func (a announcement) Begin(ctx component.Context) error {
	if last, found := ctx.Load(lastTopics); found {
		for _, topic := range last.Items()[1:] {
			if !a.leaves(last.Index(0).Text(), topic.Text()) {
				ctx.Emit(0, message(topic.Text(), ""))
			}
		}
	}
	stored := []component.Value{component.String(a.name)}
	for _, topic := range a.topics() {
		stored = append(stored, component.String(topic))
	}
	ctx.Store(lastTopics, component.List(stored...))
	a.repeat(ctx)
	return nil
}

func (a announcement) repeat(ctx component.Context) {
	if a.withdrawn {
		return
	}
	for _, description := range a.descriptions {
		ctx.Emit(0, description)
	}
	if last, found := ctx.Load(lastState); found && a.covers(last.Index(0).Text()) {
		ctx.Emit(0, a.stateMessage(last.Index(1).Text()))
	}
}

// covers reports whether a value of an earlier type is still one of this.
func (a announcement) covers(earlier string) bool {
	of, err := value.ParseType(earlier)
	if err == nil {
		_, err = expr.Convert(of, a.of)
	}
	return earlier == a.of.String() || a.follows && err == nil
}

func (a announcement) Process(ctx component.Context, input int, v component.Value) error {
	if a.again.Has(input) {
		a.repeat(ctx)
		return nil
	}
	state := "None" // which Home Assistant takes for unknown
	switch {
	case v.IsNull():
	case a.of.Required().Kind() == value.KindDuration:
		state = strconv.FormatFloat(v.Duration().Seconds(), 'f', -1, 64)
	default:
		state = a.of.Format(v)
	}
	ctx.Store(lastState, component.List(component.String(a.of.String()), component.String(state)))
	if !a.withdrawn {
		ctx.Emit(0, a.stateMessage(state))
	}
	return nil
}

// stateMessage puts a stored state into the unit that is announced now.
func (a announcement) stateMessage(state string) component.Value {
	if a.of.Required().Kind() == value.KindDuration && a.unit != time.Second {
		if d, err := time.ParseDuration(state + "s"); err == nil {
			state = strconv.FormatFloat(float64(d)/float64(a.unit), 'f', -1, 64)
		}
	}
	return message(a.topic, state)
}
