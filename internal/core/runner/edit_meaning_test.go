package runner

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// owner edits a running program as a host's API does. In its texts a semicolon ends a line.
type owner struct {
	*world
	// asleep names a component that does not run.
	asleep  string
	kinds   *component.Registry
	running *shape.Program
}

func newOwner(t *testing.T, source string, custom ...component.Kind) *owner {
	o := &owner{world: newWorld(t, 1, Config{CacheBytes: 1, WindowBytes: 1 << 20, UnsavedBytes: 1 << 20, LargeBytes: 1 << 20})}
	o.built = func(encoded []byte) handover.Built {
		var earlier shape.Program
		o.must(json.Unmarshal(encoded, &earlier))
		return handover.Built{Components: earlier.Components, Instances: program.Load(&earlier, o.kinds)}
	}
	o.build(custom...)
	o.put(source)
	return o
}

// build gives the hosts a binary with these kinds.
func (o *owner) build(custom ...component.Kind) {
	o.kinds = kinds.Builtin()
	o.must(o.kinds.Add(custom...))
	if o.running != nil {
		o.config.Instances = program.Load(o.running, o.kinds)
	}
}

func (o *owner) checked(source string, back bool) *shape.Program {
	o.Helper()
	next, err := compileLettingPass(source, o.kinds)
	o.must(err)
	running := program.Deployed{Components: o.saved.Graph.Components, Instances: o.config.Instances}
	if back {
		running.Since = o.saved.LineageOf(ident.Sum(graph.EncodeProgram(next)))
	}
	next.Edit, err = running.Edit(next, o.kinds, back)
	o.must(err)
	next.Edit.From = o.saved.Graph.Hash
	return next
}

func (o *owner) preview(source string, back bool) string {
	o.Helper()
	changes, err := preview.Changes(o.saved, o.checked(source, back))
	o.must(err)
	return string(wire.MustJSON(changes))
}

func (o *owner) says(source string, back bool, want string) {
	if o.Helper(); !strings.Contains(o.preview(source, back), want) {
		o.Fatalf("the preview lacks %q: %s", want, o.preview(source, back))
	}
}

func (o *owner) put(source string)  { o.Helper(); o.replace(o.checked(source, false)) }
func (o *owner) back(source string) { o.Helper(); o.replace(o.checked(source, true)) }

func (o *owner) replace(next *shape.Program, discard ...string) {
	o.Helper()
	o.command(record.Command{Deploy: &record.Deploy{Program: next, Discard: discard}})
	o.running, o.config.Instances = next, program.Load(next, o.kinds)
	o.now += 1e9
	o.sleep(o.asleep)
}

func (o *owner) sleep(name string) {
	o.replan(1)
	o.asleep = name
	if c, found := o.saved.Graph.Index(name); found {
		o.pause(c)
	}
	o.runUntil(o.now)
}

func (o *owner) tell(input string, texts ...string) {
	o.Helper()
	c, _ := o.saved.Graph.Index(input)
	sender := o.command(record.Command{OpenSender: &record.OpenSender{Input: input, Name: "owner", Nonce: o.last()}}).Sender
	send := record.Send{Sender: sender.ID, TypeTag: graph.TypeTag(o.saved.Graph.Components[c].Inbox), First: sender.Cursor + 1, Count: len(texts)}
	for _, text := range texts {
		data, err := o.config.Instances[c].Inbox.FromJSON(nil, []byte(text))
		o.must(err)
		send.Values = wire.AppendBytes(send.Values, data)
	}
	o.propose(send.Append(nil), nil)
	o.runUntil(o.now)
}

func (o *owner) shows(output, want string) {
	if o.Helper(); o.printed(output) != want {
		o.Fatalf("%s has %s, not %s", output, o.printed(output), want)
	}
}

// house is a program in which each role has a name, and may have had another.
type house struct{ names, former map[string]string }

var roles = map[string]string{
	"gas": `input %q {; type = int;`, "power": `input %q {; type = int;`,
	"burnt": `fold %q {; from = <gas>; start = 0; next = state + value;`, "drawn": `fold %q {; from = <power>; start = 0; next = state + value;`,
	"stamp": `map %q {; from = <gas>; to = "${value} ${now}";`, "last": `variable %q {; from = <stamp>; get = <power>; start = "never";`,
	"both": `combine %q {; from = { burnt = <burnt>, drawn = <drawn> };`,
	"sums": `output %q {; from = <both>;`, "times": `output %q {; from = <last>;`,
}

func (h house) String() (text string) {
	for _, role := range slices.Sorted(maps.Keys(roles)) {
		if text += fmt.Sprintf(roles[role], h.names[role]); h.former[role] != "" {
			text += fmt.Sprintf("renamed_from = %q;", h.former[role])
		}
		text += "};"
	}
	for role, name := range h.names {
		text = strings.ReplaceAll(text, "<"+role+">", name)
	}
	return text
}

// renamed gives some roles names that are free, which others may have had, and tidies some attributes away.
func (h house) renamed(random *rand.Rand) house {
	next := house{maps.Clone(h.names), maps.Clone(h.former)}
	for _, role := range slices.Sorted(maps.Keys(roles)) {
		name := fmt.Sprint("n", random.IntN(len(roles)+4))
		if !slices.Contains(slices.Concat(slices.Collect(maps.Values(h.names)), slices.Collect(maps.Values(next.names))), name) {
			next.names[role], next.former[role] = name, h.names[role]
		} else if random.IntN(3) == 0 {
			delete(next.former, role)
		}
	}
	return next
}

func TestRenamesAndRollbacksChangeNoOutput(t *testing.T) {
	testkit.Long(t)
	for seed := range uint64(30) {
		first := house{map[string]string{}, map[string]string{}}
		for i, role := range slices.Sorted(maps.Keys(roles)) {
			first.names[role] = fmt.Sprint("n", i)
		}
		random, now, versions := rand.New(rand.NewPCG(seed, 3)), first, []house{first}
		steady, edited := newOwner(t, first.String()), newOwner(t, first.String())
		for round := range int64(15) {
			if random.IntN(3) == 0 {
				now = versions[random.IntN(len(versions))]
				edited.back(now.String())
			} else {
				now = now.renamed(random)
				versions = append(versions, now)
				edited.put(now.String())
			}
			input, value := []string{"gas", "power"}[random.IntN(2)], fmt.Sprint(random.IntN(100))
			steady.now, edited.now = (round+1)*1e12, (round+1)*1e12
			steady.tell(first.names[input], value)
			edited.tell(now.names[input], value)
		}
		// Tokens are made from a flow's id and a value's number.
		for _, role := range []string{"sums", "times"} {
			want, got := steady.saved.Flows[steady.saved.Graph.Outbox(first.names[role])], edited.saved.Flows[edited.saved.Graph.Outbox(now.names[role])]
			if got.ID != want.ID || edited.printed(now.names[role]) != steady.printed(first.names[role]) {
				t.Fatalf("seed %d: flow %d has %s, and without edits flow %d has %s", seed, got.ID, edited.printed(now.names[role]), want.ID, steady.printed(first.names[role]))
			}
		}
		if len(edited.saved.Senders) != len(steady.saved.Senders) {
			t.Fatalf("seed %d: a sender has started again", seed)
		}
	}
}

func TestARollbackGivesNoComponentAnothersState(t *testing.T) {
	const inputs, power = `input "gas" { type = int };input "power" { type = int };`, `fold "total" {; from = power; start = 0; next = state + value;};output "out" { from = total };`
	const gas = `fold "gas_total" {; renamed_from = "total"; from = gas; start = 0; next = state + value;};`
	for _, known := range []bool{true, false} {
		o := newOwner(t, inputs+gas+power)
		o.tell("power", "700")
		o.put(inputs + power)
		if known {
			o.back(inputs + gas + power)
		} else { // as for a program that format 2 replaced
			next := o.checked(inputs+gas+power, true)
			edit, err := program.Deployed{Components: o.saved.Graph.Components, Instances: o.config.Instances}.Edit(next, kinds.Builtin(), true)
			o.must(err)
			next.Edit, edit.From = edit, o.saved.Graph.Hash
			o.replace(next)
		}
		o.tell("power", "1")
		o.shows("out", "700 701")
	}
}

func TestRenamesOfAGroupAndInsideItCountApart(t *testing.T) {
	meter := func(use, fold, useWas, foldWas string) string {
		return fmt.Sprintf(`input "in" { type = int };group "meter" {; emit = %[2]s; fold %[2]q {; %[4]s; from = in; start = 0; next = state + value;};};`+
			`meter %[1]q {; %[3]s;};output "out" { from = %[1]s }`, use, fold, useWas, foldWas)
	}
	o := newOwner(t, meter("cellar", "sum", "", ""))
	for _, next := range []string{meter("gas", "sum", `renamed_from = "cellar"`, ""), meter("gas", "total", `renamed_from = "cellar"`, `renamed_from = "sum"`),
		meter("attic", "total", `renamed_from = "gas"`, `renamed_from = "sum"`)} {
		o.tell("in", "1")
		o.put(next)
	}
	o.tell("in", "1")
	o.shows("out", "1 2 3 4")
}

func TestARenameToANameInUseIsRefused(t *testing.T) {
	block := func(kind, name, was, rest string) string {
		if was != "" {
			rest += fmt.Sprintf("renamed_from = %q;", was)
		}
		return fmt.Sprintf("%s %q {; %s};", kind, name, rest)
	}
	const sum, inputs = "start = 0; next = state + value;", `input "door" { type = int }; input "lamp" { type = int };`
	for kind, rest := range map[string]string{"fold": sum, "meter": ""} {
		house := func(door, doorWas, lamp, lampWas string) string {
			return inputs + `group "meter" {; param "from" {}; emit = sum; fold "sum" {; from = param.from;` + sum + `};};` +
				block(kind, door, doorWas, "from = door;"+rest) + block(kind, lamp, lampWas, "from = lamp;"+rest) + `output "out" { from = ` + door + ` };`
		}
		o := newOwner(t, house("one", "", "two", ""))
		o.tell("door", "1")
		o.tell("lamp", "1000")
		for _, source := range []string{house("two", "one", "one", "two"), house("two", "one", "three", "two"), house("two", "one", "three", "")} {
			next, err := program.Compile("test.hcl", []byte(strings.ReplaceAll(source, ";", "\n")), o.kinds, nil)
			o.must(err)
			_, err = program.Deployed{Components: o.saved.Graph.Components, Instances: o.config.Instances}.Edit(next, o.kinds, false)
			if err == nil || !strings.Contains(err.Error(), "one cannot be renamed to two") {
				t.Errorf("%s\ngave %v", source, err)
			}
		}
		o.later(house("a", "one", "b", "two"), house("two", "a", "one", "b"))
		// An attribute that has stayed is no rename, though its name is in use again.
		o.later(house("two", "a", "a", "one"), house("two", "a", "a", "one")+unrelated)
		o.tell("door", "2")
		o.shows("out", "1 3")
	}
}

func warmest(attributes string) string {
	return `input "in" { type = float };fold "warmest" {; from = in;` + attributes + `;};output "out" {; from = warmest; type = optional(float);}`
}

func TestGoingBackOverAMigrateAsks(t *testing.T) {
	degrees, tenths := warmest(`start = 0.0; next = max(state, value)`), `start = 0; next = max(state, round(value * 10))`
	o := newOwner(t, degrees)
	o.tell("in", "21.5")
	o.put(warmest(`migrate = round(state * 10);` + tenths))
	o.says(degrees, true, `"its state, 215"`)
	o.says(degrees, false, `"its state, 215"`)
	o.put(warmest(tenths))
	o.says(degrees, true, `"its state, 215"`)
	o.put(warmest(`start = 0.0; next = max(state, value * 10)`))
	o.says(degrees, true, `"its state, 215"`) // though the type is the same
}

func TestAMigrateThatIsLaidOutAnewDoesNotRunAgain(t *testing.T) {
	o := newOwner(t, warmest(`start = 0; next = round(value)`))
	o.tell("in", "215")
	o.put(warmest(`migrate = state/10; start = 0.0; next = state`))
	o.put(warmest(`migrate = state / 10 # degrees; start = null; next = value < 0 ? value : state`))
	o.tell("in", "0")
	o.shows("out", "215 21.5")
}

func TestMigrateGoesByTheProgramsZone(t *testing.T) {
	const head = `zone = "America/Los_Angeles";input "in" { type = time };fold "seen" {; from = in;`
	o := newOwner(t, head+`start = now; next = value;}`)
	o.tell("in", `"2026-03-02T05:15:00Z"`)
	o.put(head + `migrate = clock(state); start = ""; next = state;};output "out" { from = seen }`)
	o.shows("out", `"21:15"`)
}

func TestAStateThatFailsToMigrateGoesWholeToErrors(t *testing.T) {
	const head = `input "in" { type = int };fold "all" {; from = in;`
	o := newOwner(t, head+`start = []; next = append(state, value);}`)
	o.tell("in", slices.Repeat([]string{"1000"}, 2000)...)
	o.put(head + `migrate = state[5000]; start = 0; next = value;}`)
	o.tell("in", "1")
	var failure struct{ Value []int }
	if failures := o.outbox(shape.Errors); len(failures) != 1 || json.Unmarshal(failures[0], &failure) != nil || len(failure.Value) != 2000 {
		t.Errorf("the errors are %.300s", failures)
	}
}

func TestAWiderRecordInAKeyAsks(t *testing.T) {
	meter := func(key, inside, outside, migrate string) string {
		return fmt.Sprintf(`input "in" { type = { meter = optional({ room = string%s }), wh = int%s } };fold "total" {; from = in; key = %s; %s; start = 0; next = state + value.wh;};`+
			`output "out" { from = total }`, inside, outside, key, migrate)
	}
	const field, reading = ", floor = optional(int)", `{"meter":{"room":"hall"},"wh":5}`
	for key, whole := range map[string]bool{`"meter ${value.meter}"`: true, `jsonencode([value.meter])`: true, `value.meter != null ? value.meter.room : ""`: false} {
		o := newOwner(t, meter(key, "", "", ""))
		o.tell("in", reading)
		o.put(meter(key, "", field, ""))
		if whole {
			o.says(meter(key, field, field, ""), false, `"discards":["its state for`)
			o.put(meter(key, field, field, "migrate = state"))
			continue
		}
		o.put(meter(key, field, field, ""))
		o.tell("in", reading)
		o.shows("out", "5 10")
	}
}

func TestAnEditDoesNotRewriteASavedTime(t *testing.T) {
	door := func(name, attributes, to string) string {
		return fmt.Sprintf(`input %[1]q {; type = bool; %s;};input "ask" { type = bool };map "stamp" {; from = %[1]s; to = %[3]s;};`+
			`variable "opened" {; from = stamp; get = ask; start = 0;};output "out" { from = opened }`, name, attributes, to)
	}
	o := newOwner(t, door("door", "", "unix(now)"))
	o.tell("door", "true")
	o.says(door("front", `renamed_from = "door"`, "unix(now)"), false, `[{"component":"door","action":"renamed","to":"front"}]`)
	for _, to := range []string{"unix(now)", "0 + unix(now)"} {
		o.put(door("front", `renamed_from = "door"`, to))
		o.tell("ask", "true")
	}
	o.shows("out", "0 1 1 1")
}

func TestATighterKeepCountsWhatIsStillQueued(t *testing.T) {
	screen := func(keep string) string {
		return `input "in" { type = int };map "shown" {; from = in; to = value;};display "screen" {; from = shown; keep = ` + keep + `;}`
	}
	for _, asleep := range []string{"screen", "shown"} {
		o := newOwner(t, screen("1000"))
		o.sleep(asleep)
		o.tell("in", slices.Repeat([]string{"1"}, 500)...)
		o.says(screen("10"), false, "490 values not yet acknowledged")
		o.put(screen("500"))
	}
}

func TestAPresentValueGoesWithTheNewerOnesThatKeepDrops(t *testing.T) {
	const mode = `variable "mode" { start = "home" };`
	o := newOwner(t, mode)
	o.sleep("screen")
	o.put(mode + `display "screen" {; from = mode; keep = "2s";}`)
	o.place(1, 0)
	o.tell("mode", `"away"`)
	o.now += 4e9
	o.command(record.Command{Expire: o.saved.OutlivedInQueues(o.now, nil)})
	o.sleep("")
	o.tell("mode", `"night"`)
	if flow := o.saved.Flows[o.saved.Graph.Outbox("screen")]; flow.Dropped != 1 || flow.Head != 2 {
		t.Fatalf("the display has had %d values, and has dropped %d", flow.Head, flow.Dropped)
	}
}

const limited = `input "x" { type = int };input "y" { type = int };rate_limit "a" {; from = x; every = "1ms";};rate_limit "b" {; from = y; every = "1ms";};`

func TestALatestValueFollowsItsSource(t *testing.T) {
	both := func(from string) string {
		return limited + `combine "both" { from = { ` + from + ` } };output "out" { from = both }`
	}
	o := newOwner(t, both("inside = b, outside = a"))
	o.tell("x", "21")
	o.tell("y", "-5")
	o.put(both("inside = a, outside = b"))
	o.tell("x", "22")
	o.shows("out", `{"inside":-5,"outside":21} {"inside":22,"outside":-5}`)
}

func TestAGateForgetsTheSourceThatItNoLongerReads(t *testing.T) {
	guard := func(by string) string {
		return `input "old" { type = bool };input "new" { type = bool };input "in" { type = int };gate "guard" {; from = in; by = ` + by + `;};output "out" { from = guard }`
	}
	o := newOwner(t, guard("old"))
	o.tell("old", "true")
	o.put(guard("new"))
	o.tell("in", "1")
	o.tell("new", "true")
	o.tell("in", "2")
	o.put(guard("old"))
	o.tell("in", "3")
	o.shows("out", "2 3")
}

func TestABusyBodyGivesEachKeyOnce(t *testing.T) {
	const rooms = `input "in" { type = { room = string, n = int } };` +
		`fold "latest" {; from = in; key = value.room; start = 0; next = value.n; emit = { room = value.room, n = state };};` +
		`map "near" {; from = latest; to = value;};map "far" {; from = near; to = "${value.room}${value.n}";};`
	for asleep, want := range map[string]string{"": `"attic1" "hall3"`, "near": `"attic1" "hall2" "hall3"`, "far": `"attic1" "hall2" "hall3"`} {
		o := newOwner(t, rooms)
		o.tell("in", `{"room":"attic","n":1}`, `{"room":"hall","n":1}`)
		o.sleep(asleep)
		o.tell("in", `{"room":"hall","n":2}`, `{"room":"hall","n":3}`)
		o.put(rooms + `output "out" { from = far }`)
		o.sleep("")
		o.shows("out", want)
	}
}

func TestPresentValuesStayOwedThroughOtherDeploys(t *testing.T) {
	const head = `variable "amount" { start = 5 };input "other" { type = int };`
	total := func(from string) string {
		return `fold "total" {; from = ` + from + `; start = 0; next = state + value;};output "out" { from = total };`
	}
	for _, before := range []string{"", total("other")} {
		for _, setAfter := range []int{0, 1, 3} {
			o := newOwner(t, head+before)
			o.sleep("total")
			for n := range 4 {
				if o.put(head + total("[amount, other]") + fmt.Sprintf(`input "spare%d" { type = int }`, n)); n == setAfter {
					o.tell("amount", "1")
				}
			}
			o.sleep("")
			o.shows("out", "5 6")
		}
	}
}

func TestPresentValuesComeThroughSourcesThatAgree(t *testing.T) {
	const head = `variable "app" { start = true };variable "keypad" { start = true };merge "armed" { from = [app, keypad] };`
	o := newOwner(t, head)
	o.put(head + `output "first" { from = armed }`)
	o.shows("first", "true")
	o.tell("app", "false")
	both := head + `output "first" { from = armed };output "second" { from = armed }`
	o.says(both, false, "no present value from armed unless")
	o.put(both)
	o.shows("second", "")
}

func TestAPreviewNamesEachEffectThatWillAct(t *testing.T) {
	siren := func(from, name, url, more string) string {
		return fmt.Sprintf(`input "test" { type = bool };variable "armed" { start = true };map "command" {; from = %s; to = value;};http %q {; from = command; url = %q;};%s`, from, name, url, more)
	}
	o := newOwner(t, siren("test", "siren", "http://a/", ""))
	o.says(siren("armed", "siren", "http://a/", ""), false, `{"component":"siren","action":"kept","notes":["it acts once on any present value of armed"]}`)
	o.says(siren("fresh", "siren", "http://a/", `variable "fresh" { start = true }`), false, "it acts once on any present value of fresh")

	o = newOwner(t, `input "test" { type = bool };variable "armed" { start = true };map "command" {; from = armed; to = value;};`+`http "siren" {; from = command; url = "http://a/"; needs = ["x"];}`)
	if said := o.preview(strings.Replace(siren("armed", "horn", "http://a/", ""), `"http://a/";`, `"http://a/"; needs = ["x"];`, 1), false); strings.Contains(said, "acts once") {
		t.Errorf("the same effect under another name would act again: %s", said)
	}
	o.says(siren("armed", "horn", "http://b/", ""), false, "it acts once")
}

func TestALoopThatIsAddedStartsFromThePresentValue(t *testing.T) {
	const count = `variable "count" { start = 3 };`
	o := newOwner(t, count)
	o.put(count + `merge "all" { from = [count, less] };filter "left" {; from = all; when = value > 0;};delay "again" {; from = left; type = int; for = "1ms";};` +
		`map "less" {; from = again; to = value - 1;};output "out" { from = left }`)
	for range 3 {
		o.now += 1e9
		o.sleep("")
	}
	o.shows("out", "3 2 1")
}

func TestAPreviewSaysThatALastValueIsTooLargeToHandOver(t *testing.T) {
	const head = `input "mode" { type = string };input "in" { type = int };`
	o := newOwner(t, head)
	o.tell("mode", `"`+strings.Repeat("a", 2000)+`"`)
	o.says(head+`combine "both" { from = { mode = mode, n = in } }`, false, "it gets no present value from mode, and")
}

func TestPresentValuesStayOwedThroughAnEditOnTheirWay(t *testing.T) {
	const amount = `variable "amount" { start = 5 };`
	total := func(next string) string {
		return amount + `fold "total" {; from = amount; start = 0; next = ` + next + `;};output "out" { from = total }`
	}
	o := newOwner(t, amount)
	o.sleep("total")
	o.put(total("state + value"))
	o.tell("amount", "1")
	o.put(total("value + state"))
	o.sleep("")
	o.shows("out", "5 6")
}

// journal/bugs/stale-retained-fills-gate.md
func TestASourceHandsOverTheLastMessageThatCounted(t *testing.T) {
	const (
		source   = `input "in" { type = int };mqtt_in "room" {; broker = "mqtt://hub"; topic = "a"; payload = int; emit = value * %d;};`
		reader   = `combine "both" { from = { room = room, n = in } };output "out" { from = both }`
		retained = `{"topic":"a","payload":"1","retained":true}`
		passing  = `{"topic":"a","payload":"2"}`
	)
	for name, c := range map[string]struct {
		messages []string
		want     string
	}{
		"a stale replay":   {[]string{retained, `{"notice":"flags are as published","payload":""}`, passing, retained}, `{"n":7,"room":20}`},
		"a changed replay": {[]string{passing, retained}, `{"n":7,"room":10}`},
		"a large message":  {[]string{retained, fmt.Sprintf(`{"topic":"a","payload":"%2000d"}`, 3)}, ""},
	} {
		for _, apart := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", apart ", apart), func(t *testing.T) {
				o := newOwner(t, fmt.Sprintf(source, 1))
				room, _ := o.saved.Graph.Index("room")
				o.config.Instances[room].Apart = apart
				o.restart()
				o.hear("room", c.messages...)
				o.put(fmt.Sprintf(source, 10))
				o.put(fmt.Sprintf(source, 10) + reader)
				o.tell("in", "7")
				o.shows("out", c.want)
			})
		}
	}
}

func TestAPreviewSaysThatASourceWithAnotherAddressGivesNoLastValue(t *testing.T) {
	const armed, gate = `input "door" { type = int };mqtt_in "armed" {; broker = "mqtt://hub"; type = bool; topics = [%s];};`, `gate "g" {; from = door; by = armed;}`
	o := newOwner(t, fmt.Sprintf(armed, `"a"`))
	o.says(fmt.Sprintf(armed, `"b"`)+gate, false, "it gets no present value from armed")
	if said := o.preview(fmt.Sprintf(armed, `"a", "b"`)+gate, false); strings.Contains(said, "no present value") {
		t.Error(said)
	}
}
