package order

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// These join the blocks of program.go. DOOR is a number that an action has both in a header and in its body.
var (
	editableBlocks = []string{
		`fold "NAME" { from = [SOME]; state = { tally = int }; start = { tally = 0 }; next = { tally = (state.tally * 7 + value) % 1000003 }; emit = state.tally }`,
		`map "NAME_" { from = [SOME]; type = { n = int }; to = { n = value } }
		 filter "NAME__" { from = NAME_; when = value.n % 5 > 0 }
		 map "NAME" { from = NAME__; to = value.n }`,
		`variable "NAME_" { start = 1 }
		 gate "NAME" { from = [SOME]; by = NAME_; when = true; emit = (value * 3 + latest) % 1000003 }`,
	}
	outsideBlocks = []string{
		`request "NAME" { from = ONE; ` + request + `; method = "POST"; payload = int }`,
		`mqtt_out "NAME_" { from = ONE; topic = "scene/NAME-"; retain = true }
		 mqtt_in "NAME" { topic = "scene/NAME-"; payload = int }`,
	}
	effectBlocks = []string{`sink "NAME" { from = [SOME] }`, `http "NAME" { from = [SOME]; ` + request + ` }`}
)

const request = `url = "http://device/NAME-/0"; headers = { "X-Door" = "door0" }; body = "door0 ${value}"; repeatable = true; timeout = "1h"`

// Edition is a random program in one of the forms that its owner gives it.
type Edition struct {
	*Program
	// Compiled has the names as they are now. The blocks keep their first ones.
	Compiled *shape.Program
	// Edits says how it came from the edition before.
	Edits []string
	// prefixes has what renames have put before a first name, and formers what was there until the last of them.
	prefixes, formers map[string]string
	*lineage
}

// lineage is what all editions of a program share.
type lineage struct {
	kinds   *component.Registry
	palette []string
	// edits has some of all the sorts, so that one run repeats them often enough to combine them.
	edits []edit
	// waits is set if the palette has timers.
	waits bool
	// serial makes each name and edit a new one.
	serial int
}

var (
	// carrier matches the names that stand for an int, and anyName those of all blocks, unless they are part of an address.
	carrier = regexp.MustCompile(`\b(in|m)\d+\b`)
	anyName = regexp.MustCompile(`\b(in|m|act)\d+_*\b-?`)
	prefix  = regexp.MustCompile(`^r\d+`)
)

// FirstName undoes the renames of a component.
func FirstName(name string) string { return prefix.ReplaceAllString(name, "") }

// DrawEdition returns a first edition. It leaves out the blocks that set one timer from another, whose results depend on when they run.
func DrawEdition(random *rand.Rand, kinds *component.Registry) (*Edition, error) {
	e := &Edition{Program: &Program{random: random}, prefixes: map[string]string{}, formers: map[string]string{}, lineage: &lineage{kinds: kinds}}
	e.palette = slices.DeleteFunc(slices.Concat(e.drawPalette(), editableBlocks), func(text string) bool {
		return slices.Contains(liveBlocks, text) || strings.Contains(text, "steps") || strings.Contains(text, "excess")
	})
	e.waits = slices.ContainsFunc(e.palette, func(text string) bool { return strings.Contains(text, "WAIT") })
	for _, i := range random.Perm(len(edits))[:pick(random, 3, 6, 12, len(edits))] {
		e.edits = append(e.edits, edits[i])
	}
	e.edits = append(e.edits, edits[0])
	for range 1 + random.IntN(3) {
		e.Inputs = append(e.Inputs, e.insert(len(e.blocks), "in", `input "NAME" { type = int }`))
	}
	for range 1 + random.IntN(4) {
		e.insert(len(e.blocks), "m", pick(random, e.palette...))
	}
	if random.IntN(3) == 0 {
		e.palette = slices.Concat(e.palette, outsideBlocks, outsideBlocks)
		e.branch(pick(random, outsideBlocks...))
	}
	for range 1 + random.IntN(2) {
		e.Outputs = append(e.Outputs, e.insert(len(e.blocks), "out", `output "NAME" { from = [SOME] }`))
		e.insert(len(e.blocks), "act", pick(random, effectBlocks...))
	}
	return e, e.compile()
}

// insert puts new blocks before the one at a position, and returns the name of the last. Half of them have just one source.
func (e *Edition) insert(at int, stem, text string) string {
	e.serial++
	name, later := fmt.Sprint(stem, e.serial), slices.Clone(e.blocks[at:])
	if e.random.IntN(2) == 0 && !strings.Contains(text, "ONE") {
		text = strings.ReplaceAll(text, "SOME", "OTHER")
	}
	before := e.carriers(at)
	if len(before) == 0 {
		before = []string{name}
	}
	e.blocks = e.blocks[:at]
	e.add(e.fill(text, name, before))
	e.blocks = append(e.blocks, later...)
	return name
}

// carriers lists what the block at a position may read.
func (e *Edition) carriers(at int) (names []string) {
	for _, b := range e.blocks[:at] {
		if carrier.MatchString(b.name) {
			names = append(names, b.name)
		}
	}
	return names
}

func (e *Edition) compile() error {
	for _, b := range e.blocks {
		// Timers do not wait for a value in a source that has no host, and the Body's broker needs none.
		if b.kind == "input" && e.waits || strings.HasPrefix(b.kind, "mqtt") {
			b.need = ""
		}
	}
	err := e.decide(e.kinds)
	if err == nil {
		e.Compiled, err = program.Compile("order.hcl", []byte(e.named(e.Source())), e.kinds, nil)
	}
	return err
}

var blockHead = regexp.MustCompile(`(?m)^\w+ "(\w+)" \{\s?`)

// named gives a text of the blocks their present names.
func (e *Edition) named(text string) string {
	text = anyName.ReplaceAllStringFunc(text, func(name string) string { return e.prefixes[name] + name })
	return blockHead.ReplaceAllStringFunc(text, func(head string) string {
		name := FirstName(blockHead.FindStringSubmatch(head)[1])
		if former, renamed := e.formers[name]; renamed {
			return fmt.Sprintf("%srenamed_from = %q%c", head, former+name, head[len(head)-1])
		}
		return head
	})
}

func (e *Edition) String() string { return e.named(e.Program.String()) }

// Edited returns an edition that differs from this one by a few edits, and that check accepts. Many of its new blocks need what is absent.
func (e *Edition) Edited(absent []string) *Edition {
	for {
		next := &Edition{Program: new(*e.Program), prefixes: maps.Clone(e.prefixes), formers: maps.Clone(e.formers), lineage: e.lineage}
		next.blocks, next.Inputs = nil, slices.Clone(e.Inputs)
		for _, b := range e.blocks {
			next.blocks = append(next.blocks, new(*b))
		}
		for wanted := pick(e.random, 1, 1, 1, 2, 3); len(next.Edits) < wanted; {
			edit := pick(e.random, e.edits...)
			if slices.ContainsFunc(e.random.Perm(len(next.blocks)), func(at int) bool { return edit.make(next, at) }) {
				next.Edits = append(next.Edits, edit.name)
			}
		}
		for _, b := range next.blocks {
			if len(absent) > 0 && !slices.ContainsFunc(e.blocks, func(old *block) bool { return old.name == b.name }) && e.random.IntN(3) == 0 {
				b.need = pick(e.random, absent...)
			}
		}
		for name, is := range next.prefixes {
			if was := e.prefixes[name]; is != was {
				next.formers[name] = was
			}
		}
		if next.compile() == nil && next.Compiled.Source != e.Compiled.Source {
			return next
		}
	}
}

// edit tries to change the block at a position, or to put something before it.
type edit struct {
	name string
	make func(e *Edition, at int) bool
}

// edits begins with one that is always possible.
var edits = []edit{
	{"rename", (*Edition).rename},
	{"rename", (*Edition).rename},
	{"add a branch", func(e *Edition, _ int) bool { e.branch(pick(e.random, e.palette...)); return true }},
	{"add an input", (*Edition).addInput},
	{"add an effect", (*Edition).addEffect},
	{"put between", (*Edition).putBetween},
	{"remove", (*Edition).remove},
	{"rewire", func(e *Edition, at int) bool { return e.rewire(at, carrier, "SOURCE") }},
	{"join", func(e *Edition, at int) bool { return e.rewire(at, regexp.MustCompile(`from = \[`), "${0}SOURCE, ") }},
	{"swap fields", replacing(`a = (\w+), b = (\w+)`, "a = $2, b = $1")},
	{"disconnect", replacing(`from = \[\w+, `, "from = [")},
	{"reword", replacing(`([*+] )\d+\b`, "${1}SERIAL")},
	{"reword", replacing(`% \d+ (>|==) 0`, "% SERIAL $1 0")},
	{"change a wait", replacing(`"(\d+ms|\ds)"`, `"SERIAL50ms"`)},
	{"change a key", replacing(`key = value % \d+`, "key = value % SERIAL")},
	{"widen", replacing(`= \{ (n|tally\d*) = int`, "$0, extraSERIAL = optional(int)")},
	{"migrate", (*Edition).migrate},
	{"reword an action", (*Edition).rewordAction},
	{"reword an action", (*Edition).rewordAction},
	{"readdress", replacing(`-/\d+"`, `-/SERIAL"`)},
	{"readdress", replacing(`-/\d+"`, `-/SERIAL"`)},
	{"move", func(e *Edition, _ int) bool { e.Move(); return true }},
}

// replacing makes an edit of one place that a pattern matches.
func replacing(pattern, with string) func(*Edition, int) bool {
	compiled := regexp.MustCompile(pattern)
	return func(e *Edition, at int) bool {
		e.serial++
		return e.replace(at, compiled, strings.ReplaceAll(with, "SERIAL", strconv.Itoa(2+e.serial%23)))
	}
}

func (e *Edition) replace(at int, pattern *regexp.Regexp, with string) bool {
	b := e.blocks[at]
	places := slices.DeleteFunc(pattern.FindAllStringSubmatchIndex(b.attributes, -1), func(place []int) bool {
		return strings.HasPrefix(b.attributes[place[1]:], "-")
	})
	if len(places) > 0 {
		place := pick(e.random, places...)
		b.attributes = b.attributes[:place[0]] + string(pattern.ExpandString(nil, with, b.attributes, place)) + b.attributes[place[1]:]
	}
	return len(places) > 0
}

func (e *Edition) rewire(at int, pattern *regexp.Regexp, with string) bool {
	sources := e.carriers(at)
	return len(sources) > 0 && e.replace(at, pattern, strings.ReplaceAll(with, "SOURCE", pick(e.random, sources...)))
}

// rename spares the outputs, whose readers know them by name.
func (e *Edition) rename(at int) bool {
	name := e.blocks[at].name
	if e.serial++; anyName.MatchString(name) {
		e.prefixes[name] = fmt.Sprint("r", e.serial)
	}
	return anyName.MatchString(name)
}

func (e *Edition) addEffect(int) bool {
	e.insert(len(e.blocks), "act", pick(e.random, effectBlocks...))
	return true
}

// branch adds blocks, and an effect behind them.
func (e *Edition) branch(text string) {
	name := e.insert(len(e.blocks), "m", text)
	e.insert(len(e.blocks), "act", strings.ReplaceAll(pick(e.random, effectBlocks...), "SOME", name))
}

// addInput also has a new block judge other values by it.
func (e *Edition) addInput(int) bool {
	name := e.insert(0, "in", `input "NAME" { type = int }`)
	e.Inputs = append(e.Inputs, name)
	e.branch(strings.ReplaceAll(pick(e.random, comparingBlocks...), "ONE", name))
	return true
}

func (e *Edition) putBetween(at int) bool {
	reader, source := e.blocks[at], carrier.FindString(e.blocks[at].attributes)
	if !slices.Contains(e.carriers(at), source) || reader.kind == "mqtt_in" {
		return false
	}
	name := e.insert(at, "m", strings.ReplaceAll(pick(e.random, e.palette...), "SOME", source))
	return e.replace(slices.Index(e.blocks, reader), regexp.MustCompile(`\b`+source+`\b`), name)
}

// remove gives the block's readers another source. The blocks that only served it stay, so that an mqtt_in can go without its mqtt_out.
func (e *Edition) remove(at int) bool {
	gone, sources := e.blocks[at], e.carriers(at)
	if gone.kind == "input" || gone.kind == "output" || strings.HasSuffix(gone.name, "_") {
		return false
	}
	heir := cmp.Or(carrier.FindString(strings.ReplaceAll(gone.attributes, gone.name, "")), pick(e.random, sources...))
	e.blocks = slices.Delete(e.blocks, at, at+1)
	for _, b := range e.blocks {
		b.attributes = regexp.MustCompile(`\b`+gone.name+`\b([^-])`).ReplaceAllString(b.attributes, heir+"$1")
	}
	return true
}

var tally, door = regexp.MustCompile(`tally\d*`), regexp.MustCompile(`door\d+`)

func (e *Edition) migrate(at int) bool {
	b := e.blocks[at]
	kept, _, _ := strings.Cut(strings.TrimSuffix(b.attributes, "}"), "; migrate")
	was := tally.FindString(kept)
	if e.serial++; was != "" {
		is := fmt.Sprint("tally", e.serial)
		b.attributes = fmt.Sprintf("%s; migrate = { %s = state.%s } }", tally.ReplaceAllString(kept, is), is, was)
	}
	return was != ""
}

func (e *Edition) rewordAction(at int) bool {
	b := e.blocks[at]
	e.serial++
	b.attributes = door.ReplaceAllString(b.attributes, fmt.Sprint("door", e.serial))
	return door.MatchString(b.attributes)
}
