package process

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/foreign"
	"github.com/hearthnet/bodyline/internal/lang/resident"
	"github.com/hearthnet/bodyline/internal/lang/wrapped"
)

const (
	// maxCodeBytes is within what Linux allows for one argument.
	maxCodeBytes = 120 << 10
	// A call that no process has taken within callPatience is postponed, so that it does not outlast its plan.
	callPatience = 250 * time.Millisecond
)

// worker is the kind whose behaviour is one running command. That gets each value with its key's state, and
// answers with what to emit and store. See journal/workers.md.
type worker struct {
	*Command
	foreign.Signature
	// code is the text of a file, if any, as the command's last argument.
	code  []string
	calls chan *exchange
	// last is the latest call that a process has taken.
	last atomic.Pointer[exchange]
}

// exchange is one call on its way to the process and back.
type exchange struct {
	id      int64
	request []byte
	// matter is the part of the request with the value and the state. place is zero in a trial, which has no plans.
	matter []byte
	place  resident.Place
	// Once done is closed it has an answer or an error, or neither if it is to be postponed.
	done   chan struct{}
	answer []byte
	err    error
}

// BuildWorker builds the worker kind.
func BuildWorker(b component.Builder) component.Processor {
	w := &worker{Signature: foreign.Build(b), Command: NewCommand(b), calls: make(chan *exchange)}
	if b.Has("code") {
		code := strings.ReplaceAll(strings.TrimPrefix(string(b.File("code")), "\ufeff"), "\r\n", "\n")
		if w.code = []string{code}; len(code) > maxCodeBytes || hasNUL(code) {
			b.Fail("code", "code is a text file of at most %d KiB; install anything larger on the hosts", maxCodeBytes>>10)
		}
	} else if awaitsScript(w.Argv) {
		b.Fail("command", `values would become the shell's script; write the script here, as in ["sh", "-c", "..."], or give its file as code`)
	}
	return w
}

// LimitsItself says that its own timeout bounds a call.
func (*worker) LimitsItself() {}

func (w *worker) Process(ctx component.Context, _ int, v component.Value) error {
	// Nothing that the command prints by the way will have such an id. JavaScript still reads it exactly.
	call := &exchange{id: 1<<52 + rand.Int64N(1<<52), done: make(chan struct{})}
	head := component.TimeType.AppendJSON(fmt.Appendf(nil, `{"id":%d,"now":`, call.id), component.Time(ctx.Now()))
	given, ready, err := w.Give(ctx, append(head, `,"value":`...), v)
	if !ready {
		return err
	}
	if call.request = given.Value; given.Saved != nil {
		call.request = append(append(call.request, `,"state":`...), given.Saved...)
	}
	call.request = append(call.request, "}\n"...)
	call.matter = call.request[len(head):]
	if placed, is := wrapped.As[resident.Placed](ctx); is {
		call.place = placed.Place()
	}
	answer, err := w.ask(call)
	if answer != nil {
		return w.obey(ctx, given.Key, answer)
	} else if err == nil {
		later, _ := wrapped.As[resident.Postponer](ctx)
		later.Postpone()
	}
	return err
}

// ask returns neither an answer nor an error if the call is to be postponed.
// A new plan makes the call again that was under way. That one's outcome then stands, or a call longer than a plan would never count.
func (w *worker) ask(call *exchange) ([]byte, error) {
	patience := time.After(callPatience)
	if last := w.last.Load(); last != nil && call.repeats(last) {
		select {
		case <-last.done:
			if last.answer != nil || last.err != nil {
				return last.answer, last.err
			}
		case <-patience:
			return nil, nil
		}
	}
	select {
	case w.calls <- call:
		w.last.Store(call)
		<-call.done
	case <-patience:
	}
	return call.answer, call.err
}

func (call *exchange) repeats(earlier *exchange) bool {
	return call.place != resident.Place{} && call.place == earlier.place && bytes.Equal(call.matter, earlier.matter)
}

// obey carries out an answer.
func (w *worker) obey(ctx component.Context, key string, line []byte) error {
	var answer struct {
		ID    int64             `json:"id"`
		Emit  []json.RawMessage `json:"emit"`
		State json.RawMessage   `json:"state"`
		Error *string           `json:"error"`
	}
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&answer); err != nil {
		return fmt.Errorf("an answer is JSON with id, and any of emit (a list), state and error (a text), but the worker printed %.200q", line)
	} else if answer.Error != nil {
		return errors.New(cmp.Or(*answer.Error, "the worker gave an error without a cause"))
	}
	for _, text := range answer.Emit {
		v, err := w.Out.ParseJSON(text)
		if err != nil {
			return fmt.Errorf("emit: %w", err)
		}
		ctx.Emit(0, v)
	}
	switch {
	case answer.State == nil:
	case w.State == nil:
		return errors.New("state: the block has no state attribute")
	case string(answer.State) == "null":
		ctx.Delete(key)
	default:
		v, err := w.State.ParseJSON(answer.State)
		if err != nil {
			return fmt.Errorf("state: %w", err)
		}
		ctx.Store(key, v)
	}
	return nil
}
