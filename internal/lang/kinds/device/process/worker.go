package process

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"weak"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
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
	// last is the latest call that a process has taken. kept saves it from the collector, unless it is over and would
	// take much of a bounded Body's memory, where no call counts it.
	last atomic.Pointer[weak.Pointer[exchange]]
	kept atomic.Pointer[exchange]
	// prints is set while its process has said that it is ready only on standard output, where earlier releases listened too.
	prints atomic.Bool
	// starts counts the starts that are under way, and tried is set once one has come to an end by itself.
	starts atomic.Int32
	tried  atomic.Bool
	// secrets are those of the latest process. told is closed once there are any.
	secrets atomic.Pointer[device.Secrets]
	told    chan struct{}
}

// exchange is one call on its way to the process and back.
type exchange struct {
	id      int64
	request []byte
	// matter is the part of the request with the value and the state. place is zero in a trial, which has no plans.
	matter []byte
	place  resident.Place
	// former are the secrets that the state had in it, which may have been replaced since.
	former []string
	// room is what the call may still take of the Body's memory.
	room int64
	// Once done is closed it has an answer or an error, or neither if it is to be postponed.
	done   chan struct{}
	answer *line
	err    error
	// secrets are those of the process that answered.
	secrets *device.Secrets
}

// BuildWorker builds the worker kind.
func BuildWorker(b component.Builder) component.Processor {
	w := &worker{Signature: foreign.Read(b), Command: NewCommand(b), calls: make(chan *exchange), told: make(chan struct{})}
	w.Declare(b, w.HasSecrets())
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

// HasSecrets implements resident.Resident.
func (w *worker) HasSecrets() bool { return len(w.SecretEnv) > 0 }

// Hide implements resident.Resident.
func (w *worker) Hide(text []byte, former []string) []byte {
	if secrets := w.secrets.Load(); secrets != nil {
		return secrets.With(former).Masked(text)
	}
	return nil
}

// knowsSecrets waits briefly until Hide works, since the loading of a state may have to report that.
func (w *worker) knowsSecrets() bool {
	if w.State == nil || !w.HasSecrets() || w.secrets.Load() != nil {
		return true
	}
	select {
	case <-w.told:
		return true
	case <-time.After(callPatience):
		return false
	}
}

func postpone(ctx component.Context) {
	later, _ := wrapped.As[resident.Postponer](ctx)
	later.Postpone()
}

func (w *worker) Process(ctx component.Context, _ int, v component.Value) error {
	if !w.knowsSecrets() {
		postpone(ctx)
		return nil
	}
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
	call.matter, call.room, call.former = call.request[len(head):], foreign.RoomLeft(ctx), given.Secrets
	if placed, is := wrapped.As[resident.Placed](ctx); is {
		call.place = placed.Place()
	}
	switch call = w.ask(call); {
	case call.answer != nil && !call.answer.whole():
		return foreign.Take(ctx, int64(call.answer.size)) // It fails, since the answer would else have been kept.
	case call.answer != nil:
		return call.secrets.Clean(w.obey(ctx, given.Key, call))
	case call.err == nil:
		postpone(ctx)
	}
	return call.err
}

// ask returns an exchange with neither an answer nor an error if the call is to be postponed.
// A new plan makes the call again that was under way. That one's outcome then stands, or a call longer than a plan would never count.
func (w *worker) ask(call *exchange) *exchange {
	patience := time.After(callPatience)
	if last := w.latest(); last != nil && call.repeats(last) {
		select {
		case <-last.done:
			if last.err != nil || last.answer != nil && call.settlesFor(*last.answer) {
				return last
			}
		case <-patience:
			return call
		}
	}
	select {
	case w.calls <- call:
		w.kept.Store(call)
		w.last.Store(new(weak.Make(call)))
		<-call.done
		if call.room != math.MaxInt64 && call.bytes() > shortBytes {
			w.kept.CompareAndSwap(call, nil)
		}
	case <-patience:
	}
	return call
}

func (w *worker) latest() *exchange {
	if last := w.last.Load(); last != nil {
		return last.Value()
	}
	return nil
}

func (call *exchange) bytes() int {
	if call.answer == nil {
		return len(call.request)
	}
	return len(call.request) + len(call.answer.text)
}

func (call *exchange) hasRoom(size int) bool { return call != nil && int64(size) <= call.room }

// settlesFor reports whether a line is all of an answer that the call could use.
func (call *exchange) settlesFor(l line) bool { return l.whole() || !call.hasRoom(l.size) }

func (call *exchange) repeats(earlier *exchange) bool {
	return call.place != resident.Place{} && call.place == earlier.place && bytes.Equal(call.matter, earlier.matter)
}

// isAnswer reports whether a line on descriptor 3 is meant as the call's answer. If it is no JSON, as with a NaN, the value then fails at once.
func (call *exchange) isAnswer(l line) bool {
	return l.first == '{' && (l.named == call || call.isNamedIn(l.text)) && call.settlesFor(l)
}

func (call *exchange) isNamedIn(text []byte) bool {
	return bytes.Contains(text, strconv.AppendInt(nil, call.id, 10))
}

type answer struct {
	ID    int64             `json:"id"`
	Emit  []json.RawMessage `json:"emit"`
	State json.RawMessage   `json:"state"`
	Error *string           `json:"error"`
}

// obey carries out an answer. Its state is kept as it is. What it emits goes into traces and errors, so secrets are hidden
// in those texts. They never are in numbers, since a count may reach a PIN.
func (w *worker) obey(ctx component.Context, key string, call *exchange) error {
	if err := w.Reserve(ctx, call.answer.text); err != nil {
		return err
	}
	var exact answer
	if err := wire.StrictJSON(bytes.TrimSpace(call.answer.text), &exact); err != nil || exact.ID != call.id {
		return fmt.Errorf("an answer is JSON with id, and any of emit (a list), state and error (a text), but the worker wrote %.200q", call.secrets.Masked(call.answer.text))
	} else if exact.Error != nil {
		return errors.New(cmp.Or(*exact.Error, "the worker gave an error without a cause"))
	}
	for _, text := range exact.Emit {
		v, err := w.Out.ParseJSON(call.secrets.MaskedTexts(text))
		if err != nil {
			return call.misfit("emit", w.Out, text)
		}
		ctx.Emit(0, v)
	}
	switch {
	case exact.State == nil:
	case w.State == nil:
		return errors.New("state: the block has no state attribute")
	case string(exact.State) == "null":
		ctx.Delete(key)
	default:
		v, err := w.State.ParseJSON(exact.State)
		if err != nil {
			return call.misfit("state", w.State, exact.State)
		}
		w.Store(ctx, key, v, call.secrets.Within(exact.State))
	}
	return nil
}

// misfit says why a part of an answer is not of its type. The secrets go first, since the reason may quote only half of one.
func (call *exchange) misfit(part string, of *component.Type, text []byte) error {
	if _, err := of.ParseJSON(call.secrets.Masked(text)); err != nil {
		return fmt.Errorf("%s: %w", part, err)
	}
	return fmt.Errorf("%s: it is not of the type %s", part, of)
}
