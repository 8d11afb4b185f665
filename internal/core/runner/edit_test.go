package runner

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

func (w *world) edit(source string) {
	next, err := program.Compile("test.hcl", []byte(source), kinds.Builtin(), nil)
	w.must(err)
	next.Edit, err = program.Deployed{Components: w.speculative.Graph.Components, Instances: w.config.Instances}.Edit(next, kinds.Builtin(), false)
	w.must(err)
	next.Edit.From = w.speculative.Graph.Hash
	w.deploy(next, program.Load(next, kinds.Builtin()), 1)
	w.settle()
}

func (w *world) printed(output string) string {
	c, _ := w.speculative.Graph.Index(output)
	var texts []string
	for _, data := range w.outbox(output) {
		text, err := w.config.Instances[c].Outbox.ToJSON(nil, data)
		w.must(err)
		texts = append(texts, string(text))
	}
	return strings.Join(texts, " ")
}

const countByKey = `
input "in" { type = int }
fold "count" {
  from  = in
  key   = value
  start = 0
  next  = state + 1
}
output "out" { from = count }
`

func TestStateOutlastsSeveralConversionsUnread(t *testing.T) {
	w := startWith(t, countByKey, nil)
	for _, key := range []string{"1", "2", "2"} {
		w.sendJSON(key)
	}
	w.edit(strings.Replace(countByKey, "start = 0", "start = 0.0", 1))
	w.edit(strings.NewReplacer("start = 0", "start = [0.0]\nmigrate = [10 / (state - 1)]\nemit = state[0]", "state + 1", "[state[0] + 1]").Replace(countByKey))
	w.restart()
	w.replan(1)
	for _, key := range []string{"2", "1", "1"} {
		w.sendJSON(key)
	}
	if got := w.printed("out"); got != "1 1 2 11 1 2" {
		t.Errorf("got %s", got)
	}
	if failures := w.outbox(shape.Errors); len(failures) != 1 || !strings.Contains(string(failures[0]), "the saved state 1 cannot be converted") {
		t.Errorf("the errors are %s", failures)
	}
}

func TestAPresentValueThatFailsIsReportedOnce(t *testing.T) {
	const before = "input \"in\" { type = int }\nvariable \"v\" { start = 0 }\n"
	w := startWith(t, before, nil)
	w.settle()
	w.edit(before + "map \"m\" {\nfrom = [v, in]\nto = 6 / value\n}\noutput \"out\" { from = m }")
	w.replan(1)
	w.sendJSON("2")
	if failures := w.outbox(shape.Errors); w.printed("out") != "3" || len(failures) != 1 || !strings.Contains(string(failures[0]), "present value 0") {
		t.Errorf("got %s, and the errors %s", w.printed("out"), failures)
	}
}

func TestValuesThatADelayHoldsLeaveOnTheLoopAfterAWidening(t *testing.T) {
	const source = "input \"in\" { type = int }\ndelay \"later\" {\nfrom = in\nfor = \"1h\"\n}\noutput \"out\" { from = later }"
	w := startWith(t, source, nil)
	var sent []string
	for n := range 200 {
		value, err := w.config.Instances[0].Inbox.FromJSON(nil, []byte(strconv.Itoa(n)))
		w.must(err)
		w.send(value)
		sent = append(sent, strconv.Itoa(n))
	}
	w.runUntil(w.now + int64(time.Minute))
	if w.printed("out") != "" {
		t.Fatal("the values have not waited")
	}
	w.now += int64(2 * time.Hour)
	w.edit(strings.Replace(source, "int", "float", 1))
	if got := w.printed("out"); got != strings.Join(sent, " ") || w.outings > 20 {
		t.Errorf("after %d errands, the values are %s", w.outings, got)
	}
}
