package program

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// settingSince is the first language in which an announced variable is set in its unit and within its bounds,
// and in which an outside broker is told everything again at each connection.
const settingSince = 5

// withdrawnSince is the first language in which an announcement can be withdrawn.
const withdrawnSince = 6

// announce declares the components that show a variable or an output in Home Assistant, and returns the block as its kind should see it.
func (o *outline) announce(block *hclsyntax.Block, in *scope) *hclsyntax.Block {
	attribute := block.Body.Attributes["announce"]
	if attribute == nil || !slices.Contains([]string{"variable", "output", "display"}, block.Type) {
		return block
	}
	own, body, at := *block, *block.Body, attribute.Expr.Range()
	own.Body, body.Attributes = &body, maps.Clone(body.Attributes)
	delete(body.Attributes, "announce")
	entity, withdrawn := o.follow(term{attribute.Expr, in}), false
	if _, described := entity.Expression.(*hclsyntax.ObjectConsExpr); !described {
		wanted, _ := o.constant(entity, value.BoolType)
		entity.Expression, withdrawn = &hclsyntax.ObjectConsExpr{SrcRange: at}, !wanted.Bool()
	} else if entry, given := entryOf(entity, "withdrawn"); given && o.language >= withdrawnSince {
		v, _ := o.constant(entry, value.BoolType)
		entity, withdrawn = without(entity, entry), v.Bool()
	}
	if withdrawn && o.language < withdrawnSince {
		return &own
	}

	name, device := in.prefix+block.Labels[0], cmp.Or(o.name, "home")
	parts := newScope(o.top, name+".")
	parts.formerly = in.formerly + o.formerName(block, in) + "."
	in.groups[" "+name] = parts // No program can spell that.
	pathTo := func(names ...string) hclsyntax.Expression { return pathAt(at, names...) }
	// Each attribute of the parts is a parameter, so that it can be a term from anywhere.
	add := func(kind, label string, attributes map[string]*binding) {
		part := &hclsyntax.Block{Type: kind, Labels: []string{label}, Body: &hclsyntax.Body{Attributes: hclsyntax.Attributes{}}, TypeRange: at, LabelRanges: []hcl.Range{at}, OpenBraceRange: at}
		for key, bound := range attributes {
			parts.params[label+key] = bound
			part.Body.Attributes[key] = &hclsyntax.Attribute{Name: key, Expr: pathTo("param", label+key), SrcRange: at, NameRange: at}
		}
		o.declare(part, parts, parts)
	}
	text := func(text string) *binding { return &binding{v: value.String(text), of: value.StringType} }
	truth := func(truth bool) *binding { return &binding{v: value.Bool(truth), of: value.BoolType} }

	source, settable := term{pathTo(strings.Split(name, ".")...), o.top}, body.Attributes["from"] == nil
	if block.Type != "variable" && !settable {
		source = term{body.Attributes["from"].Expr, in}
	}
	topic := fmt.Sprintf("bodyline/%s/%s", device, name)
	out := map[string]*binding{
		"from": {term: term{pathTo("announcement"), parts}}, "retain": truth(true),
		"topic": {term: term{pathTo("value", "topic"), parts}}, "payload": {term: term{pathTo("value", "payload"), parts}},
	}
	set := map[string]*binding{"topic": text(topic + "/set"), "retained": text("ignore")}
	messages := map[string]*binding{"from": {term: source}, "topic": text(topic), "device": text(device), "name": text(name), "settable": truth(settable)}
	if broker, outside := entryOf(entity, "broker"); outside {
		named := &binding{term: broker}
		messages["broker"], out["broker"], set["broker"], out["repeatable"] = named, named, named, truth(true)
		if o.language >= settingSince && !withdrawn {
			add("announced_broker", "broker", map[string]*binding{"broker": named})
			messages["again"] = &binding{term: term{pathTo("broker"), parts}}
		}
		entity = without(entity, broker)
	}
	if withdrawn { // Its parts stay, so that they withdraw the entity in line with their earlier messages.
		messages["withdrawn"], settable = truth(true), false
	}
	messages["entity"] = &binding{term: entity}
	add("announcement", "announcement", messages)
	add("mqtt_out", "state", out)
	if start := body.Attributes["start"]; block.Type == "variable" && settable && start != nil {
		if stated := body.Attributes["type"]; stated != nil {
			set["type"] = &binding{term: term{stated.Expr, in}}
		} else if _, of := o.constant(term{start.Expr, in}, nil); value.Scalars[of.String()] != nil {
			set["type"] = &binding{term: term{pathTo(of.String()), in}}
		} else {
			return &own // Home Assistant only shows such a value.
		}
		setter := "set"
		if o.language >= settingSince {
			setter = "setting"
			add("announced_setting", setter, map[string]*binding{"from": {term: term{pathTo("set"), parts}}, "entity": {term: entity}, "payload": set["type"]})
			set["type"] = &binding{term: term{pathTo("bytes"), in}}
		}
		add("mqtt_in", "set", set)
		setters := &hclsyntax.TupleConsExpr{Exprs: []hclsyntax.Expression{pathTo(" "+name, setter)}, SrcRange: at}
		if others := body.Attributes["set"]; others != nil {
			setters.Exprs = append(setters.Exprs, others.Expr)
		}
		body.Attributes["set"] = &hclsyntax.Attribute{Name: "set", Expr: setters, SrcRange: at, NameRange: at}
	}
	return &own
}

// without returns an object less one of its entries.
func without(object, entry term) term {
	rest := *object.Expression.(*hclsyntax.ObjectConsExpr)
	rest.Items = slices.DeleteFunc(slices.Clone(rest.Items), func(item hclsyntax.ObjectConsItem) bool { return item.ValueExpr == entry.Expression })
	return term{&rest, object.scope}
}

// Announces makes a change of this type an edit of an announcement, though none of its attributes or ports shows it.
func (b *builder) Announces(t *value.Type) { b.note(t.String()) }
