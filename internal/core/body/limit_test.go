package body

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// solo is a Body of one member, in made-up time.
type solo struct {
	coretest.Env
	t      *testing.T
	member *Member
	now    time.Duration
	posted []func()
}

func (s *solo) Now() time.Duration   { return s.now }
func (s *solo) Wall() time.Time      { return s.Env.Wall().Add(s.now) }
func (s *solo) Random() uint64       { return uint64(s.now) << 16 }
func (s *solo) Post(f func())        { s.posted = append(s.posted, f) }
func (s *solo) Go(work, then func()) { work(); s.Post(then) }
func (s *solo) Restart(err error)    { s.t.Fatalf("the member restarts: %v", err) }

const smallLimit = 1 << 20

// newSolo deploys a program in a Body with a small limit.
func newSolo(t *testing.T, source string) *solo {
	s, registry := &solo{t: t, now: time.Hour}, kinds.Builtin()
	config := Config{
		Key: ident.Key{1}, Storage: new(coretest.Storage()),
		Load: func(p *shape.Program) []component.Instance { return program.Load(p, registry) },
	}
	compiled, err := program.Compile("test.hcl", []byte(source), registry, nil)
	if err == nil {
		config.View, err = Found(*config.Storage, Tuning{}, view.Member{Name: "a", Key: config.Key, Offers: []string{view.Storage}}, 1, s.Wall(), nil)
	}
	if err == nil {
		s.member, err = New(config, s)
	}
	if err != nil {
		t.Fatal(err)
	}
	s.submit(record.Command{Settings: &view.Settings{LimitBytes: smallLimit}})
	s.submit(record.Command{Deploy: &record.Deploy{Program: compiled}})
	return s
}

func (s *solo) run(d time.Duration) {
	for end := s.now + d; s.now < end; {
		posted := s.posted
		s.posted = nil
		for _, f := range posted {
			f()
		}
		if next := s.member.Poll(); len(s.posted) == 0 {
			s.now = min(max(next, s.now+time.Microsecond), end)
		}
	}
}

func (s *solo) submit(command record.Command) (result record.Result) {
	err := &Error{Reason: "no answer"}
	s.member.Submit(command, func(r record.Result, e *Error) { result, err = r, e })
	if s.run(time.Second); err != nil {
		s.t.Fatal(err)
	}
	return result
}

func TestAClockWaitsWhileWhatItFeedsIsAtTheLimit(t *testing.T) {
	s := newSolo(t, `interval "tick" { every = "100ms" }
		map "bulk" {
		  from = tick
		  to   = "`+strings.Repeat("x", 20_000)+`"
		}
		output "out" { from = bulk }`)
	saved := s.member.local.Saved()
	outbox := &saved.Flows[saved.Graph.Outbox("out")]
	if s.run(time.Minute); saved.StoredBytes() < smallLimit || saved.StoredBytes() > smallLimit*5/4 {
		t.Fatalf("the Body holds %d bytes, with a limit of %d", saved.StoredBytes(), smallLimit)
	}
	held := outbox.Head
	s.member.leader.Replan("a test", 0)
	if s.run(time.Minute); outbox.Head > held+1 {
		t.Fatalf("the next epoch went on from value %d to %d", held, outbox.Head)
	}
	s.submit(record.Command{OpenReader: &record.OpenReader{Output: "out", Reader: 1, After: &held}})
	if s.run(time.Second); outbox.Head < held+10 || len(s.member.Status().Troubles) > 0 {
		t.Errorf("after room was made, the clock went from value %d only to %d", held, outbox.Head)
	}
}

// sendTo sends values, in their binary form, to the input "in".
func (s *solo) sendTo(of string, values ...[]byte) {
	sender := s.submit(record.Command{OpenSender: &record.OpenSender{Input: "in"}}).Sender
	batch := record.Send{Sender: sender.ID, TypeTag: graph.TypeTag(of), First: sender.Cursor + 1, Count: len(values)}
	for _, value := range values {
		batch.Values = wire.AppendBytes(batch.Values, value)
	}
	s.member.Send(Wave{}.Add(batch), func(_, _ int, receipt Receipt) {
		if receipt.Err != nil {
			s.t.Fatal(receipt.Err)
		}
	})
}

func TestALoopThatFillsTheBodyWaitsForRoom(t *testing.T) {
	for name, rest := range map[string]string{
		"multiplies": `merge "back" { from = [again, copy] }
			merge "copy" { from = [again] }`,
		"feeds an output": `merge "back" { from = [again] }
			output "out" { from = again }`,
	} {
		t.Run(name, func(t *testing.T) {
			s := newSolo(t, `input "in" { type = string }
				delay "again" {
				  from    = [in, back]
				  type    = string
				  spacing = "10ms"
				}
				`+rest)
			s.sendTo("string", wire.AppendBytes(nil, strings.Repeat("x", 4000)))
			saved := s.member.local.Saved()
			if s.run(20 * time.Second); saved.StoredBytes() < smallLimit || saved.StoredBytes() > smallLimit*5/4 {
				t.Fatalf("the Body holds %d bytes, with a limit of %d", saved.StoredBytes(), smallLimit)
			}
			if troubles := s.member.Status().Troubles; !slices.ContainsFunc(troubles, func(t record.Trouble) bool {
				return t.Kind == record.Paused && t.Component == "again" && strings.Contains(t.Cause, "limit of 1 MiB, and the loop")
			}) {
				t.Errorf("the status gives %+v as troubles", troubles)
			}
			s.submit(record.Command{Settings: &view.Settings{LimitBytes: 2 * smallLimit}})
			if s.run(20 * time.Second); saved.StoredBytes() < 2*smallLimit || saved.Flows[graph.ErrorStream].Head > 0 {
				t.Errorf("with twice the room it holds %d bytes, after %d errors", saved.StoredBytes(), saved.Flows[graph.ErrorStream].Head)
			}
		})
	}
}

// The values swell on their way in, so the loop goes on filling long after the input is refused.
func TestALoopWorksOffWhatOverfilledIt(t *testing.T) {
	t.Run("held at the limit", func(t *testing.T) { workOff(t, smallLimit, smallLimit, smallLimit*5/4, 2*time.Minute) })
	t.Run("under a limit that was lowered", func(t *testing.T) { workOff(t, 8*smallLimit, 3*smallLimit, 8*smallLimit, time.Minute) })
}

func workOff(t *testing.T, firstLimit, least, most int64, within time.Duration) {
	const values = 200
	s := newSolo(t, `input "in" { type = int }
		delay "slowly" {
		  from    = in
		  spacing = "50ms"
		}
		map "swollen" {
		  from = slowly
		  to   = { rounds = value, load = "`+strings.Repeat("x", 20_000)+`" }
		}
		delay "again" {
		  from = [swollen, less]
		  type = { rounds = int, load = string }
		  for  = "8s"
		}
		filter "left" {
		  from = again
		  when = value.rounds > 0
		}
		map "less" {
		  from = left
		  to   = { rounds = value.rounds - 1, load = value.load }
		}`)
	s.submit(record.Command{Settings: &view.Settings{LimitBytes: firstLimit}})
	s.sendTo("int", slices.Repeat([][]byte{wire.AppendInt(nil, 2)}, values)...)
	saved := s.member.local.Saved()
	if s.run(11 * time.Second); saved.StoredBytes() < least || saved.StoredBytes() > most {
		t.Fatalf("the loop holds %d bytes", saved.StoredBytes())
	}
	s.submit(record.Command{Settings: &view.Settings{LimitBytes: smallLimit}})
	if s.run(within); saved.StoredBytes() != 0 || saved.Flows[saved.Graph.Port("again", "")].Head != 3*values {
		t.Errorf("%d bytes are left after %d rounds", saved.StoredBytes(), saved.Flows[saved.Graph.Port("again", "")].Head)
	}
}
