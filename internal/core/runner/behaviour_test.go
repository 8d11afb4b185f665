package runner

import (
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// The model's values are "PATH NUMBER PADDING", where PATH lists the connections that the value
// has crossed. State is keyed by path, so what happens along one path does not depend on how
// paths interleave, and a run can be compared with any other.

// maxHops ends feedback.
const maxHops = 6

func hash(parts ...any) int {
	h := fnv.New32a()
	_, _ = fmt.Fprint(h, parts...)
	return int(h.Sum32() >> 8)
}

func valueOn(path string, n int) component.Value {
	return component.String(fmt.Sprint(path, " ", n, " ", strings.Repeat("x", n%5*n%40)))
}

// arrive returns a value's path with one more connection, and whether it may go on.
func arrive(name string, input int, v component.Value) (path, number string, alive bool) {
	fields := strings.Fields(v.Text())
	return fmt.Sprintf("%s>%s%d", fields[0], name, input), fields[1], strings.Count(fields[0], ">") < maxHops
}

// mixer reads keys that depend on each other, writes, emits, and only then sometimes fails.
type mixer struct{ name string }

func (m mixer) Begin(ctx component.Context) error {
	begun, _ := ctx.Load("begun")
	ctx.Store("begun", component.String(begun.Text()+"once"))
	return nil
}

func (m mixer) Process(ctx component.Context, input int, v component.Value) error {
	path, number, alive := arrive(m.name, input, v)
	first := fmt.Sprint(path, "/", hash(number)%3)
	a, _ := ctx.Load(first)
	second := fmt.Sprint(path, "#", hash(a.Text())%4)
	b, found := ctx.Load(second)
	n := hash(number, a.Text(), b.Text(), found)
	ctx.Store(first, valueOn("a", n))
	if ctx.Store(second, valueOn("b", n+1)); n%5 == 0 {
		ctx.Delete(second)
	}
	for i := 0; alive && i < (n%4+1)/2; i++ {
		ctx.Emit(0, valueOn(path, n+i))
	}
	switch n % 13 {
	case 0:
		ctx.SetTimer("never", ctx.Now())
		return errors.New("failed")
	case 1:
		panic("on purpose")
	case 2:
		ctx.Report("reported")
	}
	return nil
}

// holder keeps each value in its state until a timer fires.
type holder struct{ name string }

func (h holder) Process(ctx component.Context, input int, v component.Value) error {
	path, number, alive := arrive(h.name, input, v)
	if !alive {
		return nil
	}
	count, _ := ctx.Load(path)
	ctx.Store(path, component.String(count.Text()+"i"))
	key := fmt.Sprintf("%s@%06d", path, count.Len())
	ctx.Store(key, valueOn(path, hash(number)))
	ctx.SetTimer(key, ctx.Now().Add(5))
	return nil
}

func (holder) Wake(ctx component.Context, key string, _ time.Time) error {
	v, found := ctx.Load(key)
	if !found {
		return errors.New("a timer fired twice")
	}
	ctx.Delete(key)
	if ctx.Emit(0, v); hash(key)%9 == 0 {
		return errors.New("overslept")
	}
	return nil
}

// node is one component of a random graph. The first is the input.
type node struct {
	name, kind string
	from       []int
}

func randomGraph(random *rand.Rand) []node {
	nodes := []node{{name: "in", kind: "input"}}
	inner := 2 + random.IntN(6)
	for c := 1; c <= inner; c++ {
		n := node{name: string(rune('a' + c)), kind: "mixer", from: []int{random.IntN(c)}}
		if random.IntN(3) == 0 {
			n.kind = "holder"
		}
		if random.IntN(3) == 0 {
			n.from = append(n.from, random.IntN(inner+1)) // a later one, or itself, makes a loop
		}
		nodes = append(nodes, n)
	}
	for c := range inner + 1 {
		if c == inner || random.IntN(3) == 0 {
			nodes = append(nodes, node{name: fmt.Sprint("out", c), kind: "output", from: []int{c}})
		}
	}
	return nodes
}

func (n node) processor() component.Processor {
	return map[string]component.Processor{
		"input": component.Forward{}, "output": component.Relay{}, "mixer": mixer{n.name}, "holder": holder{n.name},
	}[n.kind]
}

// build lays the nodes out in an order, which must make no difference.
func build(nodes []node, order []int) (*shape.Program, []component.Instance) {
	program, instances, text := &shape.Program{}, []component.Instance{}, component.StringType
	for _, i := range order {
		n := nodes[i]
		c := shape.Component{Name: n.name, Kind: n.kind, Ports: []shape.Port{{Type: "string"}}}
		instance := component.Instance{Processor: n.processor(), Ports: []*component.Type{text}}
		for _, from := range n.from {
			c.From, instance.From = append(c.From, shape.Link{Component: slices.Index(order, from)}), append(instance.From, text)
		}
		switch n.kind {
		case "input":
			c.Edge, c.Inbox, instance.Inbox = shape.Input, "string", text
		case "output":
			c.Edge, c.Outbox, c.Ports, instance.Outbox, instance.Ports = shape.Output, "string", nil, text, nil
		default:
			c.State, instance.State = "string", text
		}
		program.Components, instances = append(program.Components, c), append(instances, instance)
	}
	return program, instances
}

// outcome is all that a run leaves behind.
type outcome struct {
	// delivered is by output and path, and state by component and key.
	delivered map[string][]string
	state     map[string]string
	failures  map[string]int
}

func newOutcome() outcome {
	return outcome{map[string][]string{}, map[string]string{}, map[string]int{}}
}

func (o outcome) deliver(output, value string) {
	key := output + ":" + strings.Fields(value)[0]
	o.delivered[key] = append(o.delivered[key], value)
}

// plainCall is the Context of the sequential evaluation: it gathers what a call does.
type plainCall struct {
	component.Context
	prefix          string
	state           map[string]string
	writes          map[string]string
	emitted, handed []component.Value
	timers, reports []string
}

func (c *plainCall) Now() time.Time                      { return time.Time{} }
func (c *plainCall) Emit(_ int, v component.Value)       { c.emitted = append(c.emitted, v) }
func (c *plainCall) Hand(v component.Value)              { c.handed = append(c.handed, v) }
func (c *plainCall) Store(key string, v component.Value) { c.writes[c.prefix+key] = v.Text() }
func (c *plainCall) Delete(key string)                   { c.writes[c.prefix+key] = "" }
func (c *plainCall) SetTimer(name string, _ time.Time)   { c.timers = append(c.timers, name) }
func (c *plainCall) Report(cause string)                 { c.reports = append(c.reports, cause) }

func (c *plainCall) Load(key string) (component.Value, bool) {
	text := c.state[c.prefix+key]
	return component.String(text), text != ""
}

// evaluate runs the graph one call at a time, and fires each timer as soon as its turn comes.
func evaluate(nodes []node, inputs []component.Value) outcome {
	o := newOutcome()
	var queue []func()
	var run func(c int, about string, f func(component.Context) error)
	run = func(c int, about string, f func(component.Context) error) {
		name := nodes[c].name
		ctx := &plainCall{prefix: name + ":", state: o.state, writes: map[string]string{}}
		if err := guard(func() error { return f(ctx) }); err != nil {
			ctx = &plainCall{reports: []string{err.Error()}}
		}
		maps.Copy(o.state, ctx.writes)
		for _, cause := range ctx.reports {
			o.failures[fmt.Sprint(name, ":", cause, ":", about)]++
		}
		for _, v := range ctx.handed {
			o.deliver(name, v.Text())
		}
		for _, timer := range ctx.timers {
			queue = append(queue, func() {
				run(c, "", func(ctx component.Context) error { return holder{}.Wake(ctx, timer, time.Time{}) })
			})
		}
		for reader, n := range nodes {
			for input, from := range n.from {
				for i := 0; from == c && i < len(ctx.emitted); i++ {
					v := ctx.emitted[i]
					queue = append(queue, func() {
						run(reader, v.Text(), func(ctx component.Context) error { return n.processor().Process(ctx, input, v) })
					})
				}
			}
		}
	}
	for c, n := range nodes {
		if beginner, ok := n.processor().(component.Beginner); ok {
			run(c, "", beginner.Begin)
		}
	}
	for _, v := range inputs {
		run(0, "", func(ctx component.Context) error { return component.Forward{}.Process(ctx, component.Inbox, v) })
	}
	for i := 0; i < len(queue); i++ {
		queue[i]()
	}
	maps.DeleteFunc(o.state, func(_, text string) bool { return text == "" })
	return o
}
