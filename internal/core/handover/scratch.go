package handover

import (
	"time"

	"github.com/hearthnet/bodyline/component"
)

// scratch is a Context that takes only the time from a real one, and keeps what each port stands at.
//
// That is its last value. Of the calls for keyed values it keeps all that is emitted, but only the last
// for each key of its own state: a sum over rooms stands at its total, and not at every sum on the way.
type scratch struct {
	component.Context
	// now, unless it is zero, stands in for that time.
	now   time.Time
	state map[string]component.Value
	ports []present
	// is and coming describe what is emitted from now on.
	is     component.Presence
	coming bool

	// calls holds those from the first keyed value on. The last is in progress.
	calls []keyedCall
	keyed bool
}

// keyedCall is the key that one call stored under, if any, and what it emitted.
type keyedCall struct {
	key            string
	stored, queued bool
	is             component.Presence
	emitted        []emission
}

type emission struct {
	port  int
	value component.Value
}

func (s *scratch) Now() time.Time {
	if s.now.IsZero() {
		return s.Context.Now()
	}
	return s.now
}

func (s *scratch) Evaluator() *component.Evaluator {
	evaluator := s.Context.Evaluator()
	if !s.now.IsZero() {
		evaluator.Now = s.now.UnixNano()
	}
	return evaluator
}

// open begins a call.
func (s *scratch) open(keyed, queued bool) {
	if s.keyed = s.keyed || keyed; s.keyed {
		s.calls = append(s.calls, keyedCall{is: s.is, queued: queued})
	}
}

// presents returns what each port stands at.
func (s *scratch) presents() []present {
	last := map[string]int{}
	for i, call := range s.calls {
		if call.stored && len(call.emitted) > 0 {
			last[call.key] = i
		}
	}
	for i, call := range s.calls {
		if call.stored && last[call.key] != i {
			continue
		}
		for _, e := range call.emitted {
			s.ports[e.port].addKeyed(e.value, call.is, call.queued)
		}
	}
	return s.ports
}

func (s *scratch) Emit(port int, v component.Value) {
	if !s.keyed {
		s.ports[port] = present{values: []component.Value{v.Clone()}, is: s.is, coming: s.coming}
		return
	}
	call := &s.calls[len(s.calls)-1]
	call.emitted = append(call.emitted, emission{port, v.Clone()})
}

func (s *scratch) Store(key string, v component.Value) {
	if s.state[key] = v; s.keyed {
		call := &s.calls[len(s.calls)-1]
		call.key, call.stored = key, true
	}
}

func (s *scratch) Delete(key string)              { delete(s.state, key) }
func (s *scratch) Hand(component.Value)           {}
func (s *scratch) SetTimer(string, time.Time)     {}
func (s *scratch) CancelTimer(string)             {}
func (s *scratch) Timer(string) (time.Time, bool) { return time.Time{}, false }
func (s *scratch) Report(string)                  {}

func (s *scratch) Load(key string) (component.Value, bool) {
	v, found := s.state[key]
	return v, found
}

// lastValue is the Context in which an input or source reads its last value again.
type lastValue struct {
	*scratch
	source string
}

// ReadsLastValue lets a kind tell this Context from a real one.
func (lastValue) ReadsLastValue() {}

// Report speaks for the component that is being primed, which would otherwise wait in silence.
func (l lastValue) Report(cause string) {
	l.Context.Report("it gets no present value from " + l.source + ", and waits for the next: " + cause)
}
