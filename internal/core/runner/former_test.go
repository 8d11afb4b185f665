package runner

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// putFormer deploys a program as a release before version 4 did. Format 1 did not keep text as written.
func (o *owner) putFormer(source string, asWritten bool) {
	o.Helper()
	p, err := program.Dialect{AsWritten: asWritten}.Compile("test.hcl", []byte(strings.ReplaceAll(source, ";", "\n")), o.kinds, nil)
	o.must(err)
	o.replace(p)
}

// hear saves a source's first readings, which are given as JSON.
func (o *owner) hear(name string, readings ...string) {
	c, _ := o.saved.Graph.Index(name)
	send := record.Send{Sender: o.saved.View.Tenures[name].ID, TypeTag: graph.TypeTag(o.saved.Graph.Components[c].Inbox), First: 1, Count: len(readings)}
	for _, text := range readings {
		data, err := o.config.Instances[c].Inbox.FromJSON(nil, []byte(text))
		o.must(err)
		send.Values = wire.AppendBytes(send.Values, data)
	}
	o.propose(send.Append(nil), nil)
	o.runUntil(o.now)
}

func TestAPayloadOfAnEarlierReleaseIsNotReadByAProgramForAnotherTopic(t *testing.T) {
	const source = `input "in" { type = int }; mqtt_in "it" {; broker = "mqtt://hub.example"; topic = %q; payload = float; emit = value / %d;}; output "out" { from = it }`
	for topic, want := range map[string]string{"milli": "", "degrees": "0.0215"} {
		o := newOwner(t, `input "in" { type = int }`)
		o.putFormer(fmt.Sprintf(source, "degrees", 1), true)
		o.sleep("it")
		o.hear("it", `{"payload":"21.5","topic":"degrees"}`)
		o.put(fmt.Sprintf(source, topic, 1))
		o.restart()
		o.put(fmt.Sprintf(source, topic, 1000))
		o.sleep("")
		o.shows("out", want)
		if c, _ := o.saved.Graph.Index("it"); (o.saved.Accounts[c].Failed == 1) != (want == "") {
			t.Errorf("%s: %d values failed", topic, o.saved.Accounts[c].Failed)
		}
	}
}

// unmarking stores a window's counts as format 2 did, without saying whether the values are yet to be emitted.
type unmarking struct{ component.Context }

func (u unmarking) Store(key string, state component.Value) {
	if numbers := state.Index(0).Items(); len(numbers) == 5 {
		state = component.Record(component.List(numbers[:4]...), state.Index(1))
	}
	u.Context.Store(key, state)
}

func TestAWindowThatComesToSlideEmitsWhatItGatheredBeforeTheUpgrade(t *testing.T) {
	const source = `input "in" { type = %s }; window "it" {; from = in; for = "1m"; sliding = %v;}; output "out" { from = it }`
	for _, c := range []struct {
		slid    bool
		deploys []string
		want    string
	}{
		{false, []string{fmt.Sprintf(source, "int", true)}, "[1,2]"},
		{false, []string{fmt.Sprintf(source, "float", true)}, "[1,2]"},
		{false, []string{fmt.Sprintf(source, "int", false), fmt.Sprintf(source, "int", true)}, "[1,2]"},
		{true, []string{fmt.Sprintf(source, "int", true)}, "[1] [1,2]"},
	} {
		o := newOwner(t, `input "in" { type = int }`)
		o.putFormer(fmt.Sprintf(source, "int", c.slid), true)
		it := &o.config.Instances[1]
		window := it.Processor
		it.Processor = struct {
			component.ProcessFunc
			component.Waker
		}{func(ctx component.Context, input int, v component.Value) error {
			return window.Process(unmarking{ctx}, input, v)
		}, window.(component.Waker)}
		o.sleep("")
		o.tell("in", "1")
		o.tell("in", "2")
		it.Processor = window
		for _, next := range c.deploys {
			o.put(next)
		}
		o.now += int64(time.Hour)
		o.runUntil(o.now)
		o.shows("out", c.want)
	}
}
