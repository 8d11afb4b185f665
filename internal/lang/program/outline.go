package program

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/zone"
)

const (
	maxNameBytes  = 100
	maxGroupDepth = 8
)

// outline is a program with its groups expanded and its names known, before any kind has run.
type outline struct {
	source   []byte
	language version.Number
	kinds    *component.Registry
	readFile func(string) ([]byte, error)
	// fingerprints is off when loading, where nobody reads shape.Component.Config.
	fingerprints bool
	// deployed is set when loading, where a retired setting stops only its own component.
	deployed bool
	// formerNames has those that the fingerprints are to use for renamed components.
	formerNames map[string]string
	// zoneRules are the Body's, if it has any.
	zoneRules map[string][]byte
	// unknownZone is the name of the program's zone, if that is not built in.
	unknownZone string
	// anyZone lets UTC stand in for that, in a program that will not run.
	anyZone bool

	name   string
	zone   *time.Location
	top    *scope
	consts map[string]*binding
	types  map[string]*namedType
	groups map[string]*hclsyntax.Block
	uses   int
	page   page

	components []*declaration
	// listeners are the inputs for errors and troubles. They are declared as they are first read.
	listeners []*declaration
	building  []*declaration
	catalogue catalogue
	files     map[string][]byte
	mistakes  Mistakes
	// imported has the cleaned text of each imported file, under the name in its ranges.
	imported      map[string][]byte
	importedWords int

	// retained has the topics of the announcements that have been built.
	retained map[retainedTopic]bool

	// tellsOfOutage names the component with the attribute outage.
	tellsOfOutage string

	budget     expr.Budget
	compiled   map[any]bool
	codeWeight int64
}

// declaration is one component: its block, and what building it has shown.
type declaration struct {
	shape.Component
	block    *hclsyntax.Block
	scope    *scope
	progress progress
	links    []link
	// portNumbers indexes Ports by name.
	portNumbers map[string]int
	instance    component.Instance
	layout      string // what State is the digest of
	// feedback is set if the links are not followed while building, because they may form a loop.
	feedback bool
	// deployedOutbox is set as a host loads the component.
	deployedOutbox string
	// pairs is set if the component only brings variables to that block. starts then has the start of each.
	pairs  *declaration
	starts memory
}

func (d *declaration) addPort(port shape.Port) {
	if d.portNumbers == nil {
		d.portNumbers = map[string]int{}
	}
	d.portNumbers[port.Name], d.Ports = len(d.Ports), append(d.Ports, port)
}

// again returns the declaration as it was before it was built.
func (d *declaration) again() *declaration {
	return &declaration{Component: shape.Component{Name: d.Name, Kind: d.Kind, Hears: d.Hears}, block: d.block, scope: d.scope, pairs: d.pairs}
}

type progress uint8

const (
	unbuilt progress = iota
	underway
	built
	failed
)

// attempt runs one check, and keeps its mistake so that the others can still run.
func (o *outline) attempt(check func()) {
	if o.hopeless() {
		return
	}
	if mistake := expr.Catch(check); mistake != nil && mistake != errElsewhere {
		o.mistakes = append(o.mistakes, mistake)
	}
}

// errElsewhere abandons a check that depends on something whose mistake is already reported.
var errElsewhere = &expr.Mistake{}

func (o *outline) read(body *hclsyntax.Body) {
	o.top, o.compiled = newScope(nil, ""), map[any]bool{}
	o.consts, o.types, o.groups = map[string]*binding{}, map[string]*namedType{}, map[string]*hclsyntax.Block{}
	var uses []*hclsyntax.Block
	for _, block := range body.Blocks {
		o.attempt(func() {
			if !o.define(block) {
				uses = append(uses, block)
			}
		})
	}
	o.imported = map[string][]byte{}
	if o.attempt(func() { o.importFiles(body, filepath.Dir(body.SrcRange.Filename)) }); len(o.mistakes) > 0 && body.Attributes["import"] != nil {
		return // Each use of what is missing would be a mistake too.
	}
	for _, attribute := range Attributes(body) {
		o.attempt(func() { o.setting(attribute) })
	}
	for _, block := range uses {
		o.attempt(func() { o.declare(block, o.top, o.top) })
	}
}

// define records a block that others refer to, and reports whether it was one.
func (o *outline) define(block *hclsyntax.Block) bool {
	switch block.Type {
	case "type":
		name := labelOf(block)
		if o.types[name] != nil || value.Scalars[name] != nil {
			reject(block.LabelRanges[0], "the type %q is already defined", name)
		}
		o.types[name] = &namedType{block: block}
	case "group":
		name := labelOf(block)
		// A group hides a kind of its name, so that no new kind breaks a program.
		if o.groups[name] != nil {
			reject(block.LabelRanges[0], "there is already a group named %q", name)
		}
		o.groups[name] = block
	case "const":
		if len(block.Labels) > 0 {
			reject(block.LabelRanges[0], "write constants as const { %s = ... }", block.Labels[0])
		}
		for _, attribute := range flat(block) {
			if o.consts[attribute.Name] != nil {
				reject(attribute.NameRange, "the constant %q is already defined", attribute.Name)
			}
			o.consts[attribute.Name] = &binding{term: term{attribute.Expr, o.top}}
		}
	default:
		return false
	}
	return true
}

func (o *outline) setting(attribute *hclsyntax.Attribute) {
	if attribute.Name == "import" {
		return
	} else if attribute.Name == "rooms" {
		o.readRooms(attribute)
		return
	} else if attribute.Name != "name" && attribute.Name != "zone" {
		reject(attribute.NameRange, "unknown setting %q%s", attribute.Name, expr.Suggest(attribute.Name, []string{"import", "name", "rooms", "zone"}))
	}
	v, _ := o.constant(term{attribute.Expr, o.top}, value.StringType)
	if attribute.Name == "name" {
		o.name = v.Text()
		return
	}
	var err error
	if o.zone, err = o.loadZone(v.Text()); err != nil && o.anyZone {
		o.zone = time.FixedZone(v.Text(), 0)
	} else if err != nil {
		o.unknownZone = v.Text()
		reject(attribute.Expr.Range(), `unknown time zone %q; use a name such as "Europe/Berlin" or "UTC"`, v.Text())
	}
}

func (o *outline) loadZone(name string) (*time.Location, error) {
	if rules, given := o.zoneRules[name]; given {
		return time.LoadLocationFromTZData(name, rules)
	}
	return zone.Load(name)
}

// declare adds a component, or all those of a group, to the scope into. It sees the names of the scope in.
func (o *outline) declare(block *hclsyntax.Block, in, into *scope) {
	if o.isTile(block) {
		o.placeTile(block, in)
		return
	}
	name := labelOf(block)
	switch {
	case slices.Contains([]string{shape.Errors, "param", "const", "true", "false", "null"}, name):
		reject(block.LabelRanges[0], "the name %q is reserved", name)
	case into.components[name] != nil || into.groups[name] != nil:
		reject(block.LabelRanges[0], "there is already a component named %q", name)
	case len(o.components) >= shape.MaxComponents || o.uses >= shape.MaxComponents:
		if len(o.mistakes) > 0 {
			panic(errElsewhere)
		}
		reject(block.TypeRange, "a program may have %d components at most", shape.MaxComponents)
	}
	if o.repeats(block) {
		o.repeat(block, in)
		return
	} else if group := o.groups[block.Type]; group != nil {
		into.groups[name] = o.expand(group, block, in)
		return
	}
	d := &declaration{Component: shape.Component{Name: in.prefix + name, Kind: block.Type}, block: o.announce(block, in), scope: in}
	into.components[name] = d
	o.components = append(o.components, d)
}

// expand declares the components of group for one use of it.
func (o *outline) expand(group, use *hclsyntax.Block, outer *scope) *scope {
	name := use.Labels[0]
	inner := newScope(o.top, outer.prefix+name+".")
	if inner.depth = outer.depth + 1; inner.depth > maxGroupDepth {
		reject(use.TypeRange, "groups are nested more than %d deep; does %q use itself?", maxGroupDepth, use.Type)
	}
	o.uses++
	o.holdEntries(use.TypeRange, len(group.Body.Blocks)+len(group.Body.Attributes)+len(use.Body.Attributes))
	inner.formerly = outer.formerly + name + "."
	inner.params["name"] = &binding{v: value.String(name), of: value.StringType}
	for _, attribute := range Attributes(group.Body) {
		if attribute.Name != "emit" {
			reject(attribute.NameRange, `unknown attribute %q; a group has emit, param "NAME" {} blocks and components`, attribute.Name)
		}
		inner.emit = attribute.Expr
	}
	if bindParams(group, use, outer, inner); inner.params["renamed_from"] == nil {
		inner.formerly = outer.formerly + o.formerName(use, outer) + "."
	}
	for _, block := range group.Body.Blocks {
		if slices.Contains([]string{"type", "group", "const"}, block.Type) {
			reject(block.TypeRange, "a %s block belongs at the top of the program", block.Type)
		} else if block.Type != "param" {
			o.declare(block, inner, inner)
		}
	}
	return inner
}

func bindParams(group, use *hclsyntax.Block, outer, inner *scope) {
	var names []string
	declared := map[string]bool{}
	params := slices.DeleteFunc(slices.Clone(group.Body.Blocks), func(block *hclsyntax.Block) bool { return block.Type != "param" })
	for _, param := range params {
		if declared[labelOf(param)] {
			reject(param.LabelRanges[0], "the parameter %q is already defined", param.Labels[0])
		}
		names, declared[param.Labels[0]] = append(names, param.Labels[0]), true
	}
	for _, given := range flat(use) {
		if !declared[given.Name] {
			if given.Name == "renamed_from" {
				continue
			}
			reject(given.NameRange, "the group %q has no parameter %q%s", use.Type, given.Name, expr.Suggest(given.Name, names))
		}
		inner.params[given.Name] = &binding{term: term{given.Expr, outer}}
	}
	for i, param := range params {
		for _, attribute := range flat(param) {
			if attribute.Name != "default" {
				reject(attribute.NameRange, "unknown attribute %q; a param may have a default", attribute.Name)
			} else if use.Body.Attributes[names[i]] == nil {
				inner.params[names[i]] = &binding{term: term{attribute.Expr, inner}}
			}
		}
		if inner.params[names[i]] == nil {
			reject(use.DefRange(), "%s %q needs the parameter %q", use.Type, use.Labels[0], names[i])
		}
	}
}

// labelOf returns a block's one name.
func labelOf(block *hclsyntax.Block) string {
	if len(block.Labels) != 1 {
		reject(block.TypeRange, `a block has one name, as in %s "name" { ... }`, block.Type)
	}
	mustBeName(block.Labels[0], block.LabelRanges[0])
	return block.Labels[0]
}

func mustBeName(name string, at hcl.Range) {
	if !hclsyntax.ValidIdentifier(name) || len(name) > maxNameBytes {
		reject(at, "%.40q cannot be a name: use up to %d letters, digits, _ and -, starting with a letter", name, maxNameBytes)
	}
}

// flat returns the attributes of a block that may not contain blocks.
func flat(block *hclsyntax.Block) []*hclsyntax.Attribute {
	for _, inner := range block.Body.Blocks {
		reject(inner.TypeRange, "a %s block holds no blocks; did you mean %s = { ... }?", block.Type, inner.Type)
	}
	return Attributes(block.Body)
}
