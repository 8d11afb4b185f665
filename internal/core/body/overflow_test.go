package body

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func (s *solo) offer(offers ...string) {
	s.submit(record.Command{Update: &record.Update{Name: "a", Offers: new(append(offers, view.Storage))}})
}

func (s *solo) stored() int64 { return s.member.local.Saved().StoredBytes() }

func text(length int) []byte { return wire.AppendBytes(nil, strings.Repeat("x", length)) }

func TestABacklogThatFeedsAStateIsWorkedOff(t *testing.T) {
	s := newSolo(t, `input "in" { type = { n = int, load = string } }
		delay "slowly" {
		  from    = in
		  spacing = "5ms"
		  needs   = ["away"]
		}
		fold "seen" {
		  from  = slowly
		  key   = value.n
		  start = ""
		  next  = "`+strings.Repeat("y", 200)+`"
		}`)
	s.submit(record.Command{Settings: &view.Settings{LimitBytes: 8 * smallLimit}})
	var values [][]byte
	for n := range int64(2000) {
		values = append(values, wire.AppendInt(text(1000), n))
	}
	s.sendTo(s.member.local.Saved().Graph.Components[0].Inbox, values...)
	s.run(time.Second)
	s.submit(record.Command{Settings: &view.Settings{LimitBytes: smallLimit}})
	s.offer("away")
	if s.run(time.Minute); s.stored() > smallLimit/2 || s.member.local.Saved().Flows[graph.ErrorStream].Head > 0 {
		t.Errorf("the Body still holds %d bytes: %+v", s.stored(), s.member.Status().Troubles)
	}
}

func TestWhatGrowsByItsOwnTimersIsPaused(t *testing.T) {
	script := `script "again" {
		  from     = %s
		  key      = value
		  start    = { log = "", until = null }
		  next     = { log = state.log, until = now + "10ms" }
		  deadline = state.until
		  timeout  = { log = %s, until = now + "10ms" }
		  send     = [%s]
		}
		`
	line := strings.Repeat("x", 4000)
	for name, source := range map[string]string{
		"in its state": fmt.Sprintf(script, "in", `"${state.log}`+line+`"`, "1"),
		"in a loop": fmt.Sprintf(script, "[in, back]", `""`, `"`+line+`"`) + `output "out" { from = again }
			filter "never" {
			  from = again
			  when = value == ""
			}
			delay "back" {
			  from = never
			  type = string
			  for  = "1s"
			}`,
	} {
		t.Run(name, func(t *testing.T) {
			s := newSolo(t, `input "in" { type = string }`+"\n"+source)
			s.sendTo("string", text(1), text(2), text(3), text(4))
			if s.run(20 * time.Second); s.stored() < smallLimit || s.stored() > smallLimit*5/4 {
				t.Errorf("the Body holds %d bytes, with a limit of %d", s.stored(), smallLimit)
			}
		})
	}
}

func TestKeepHoldsForWhatWaitsForAnOutputWithoutAHost(t *testing.T) {
	s := newSolo(t, `input "in" { type = string }
		display "few" {
		  from = in
		  keep = 2
		}
		display "fresh" {
		  from = in
		  keep = "4s"
		}`)
	const sent = 40
	for range sent { // four times the limit
		s.sendTo("string", text(smallLimit/10))
		s.run(time.Second)
	}
	s.run(10 * time.Second)
	s.sendTo("string", text(1))
	s.offer("display")
	saved := s.member.local.Saved()
	var kept []uint64
	for _, name := range []string{"few", "fresh"} {
		outbox := saved.Graph.Outbox(name)
		kept = append(kept, saved.Gone(outbox)+1, saved.Flows[outbox].Head)
	}
	if !slices.Equal(kept, []uint64{sent, sent + 1, sent + 1, sent + 1}) {
		t.Errorf("the first and last values kept are %v", kept)
	}
}

func TestAPausedLoopStaysPausedUnderNewLeaders(t *testing.T) {
	s := newSolo(t, `input "in" { type = string }
		delay "again" {
		  from    = [in, back]
		  type    = string
		  spacing = "10ms"
		}
		merge "back" { from = [again] }
		output "out" { from = again }`)
	s.sendTo("string", text(4000))
	s.run(20 * time.Second)
	before := s.stored()
	for range 10 {
		s.member.leader.Resign()
		s.run(5 * time.Second)
	}
	if s.stored() != before || !s.member.Status().Majority {
		t.Errorf("the Body grew from %d to %d bytes", before, s.stored())
	}
}

func TestABodyThatFallsQuietLetsItsLogGo(t *testing.T) {
	s := newSolo(t, `input "in" { type = string }`)
	s.submit(record.Command{Settings: &view.Settings{LimitBytes: 1 << 30}})
	random, noise := rand.NewChaCha8([32]byte{}), make([]byte, 20_000)
	sender, taken := s.submit(record.Command{OpenSender: &record.OpenSender{Input: "in"}}).Sender, 0
	for i := range uint64(100) {
		_, _ = random.Read(noise)
		values := wire.AppendBytes(nil, wire.AppendBytes(nil, base64.StdEncoding.EncodeToString(noise)))
		send := record.Send{Sender: sender.ID, TypeTag: graph.TypeTag("string"), First: i + 1, Count: 1, Values: values}
		s.member.Send(Wave{}.Add(send), func(_, _ int, receipt Receipt) {
			if receipt.Err == nil {
				taken++
			}
		})
		s.run(time.Millisecond)
	}
	s.run(5 * time.Second)
	saved := s.member.local.Saved()
	if kept := s.member.local.Replica.LogBytes(saved.KeepFrom, saved.Index); taken < 100 || kept >= 1<<20 {
		t.Errorf("after %d values, %d bytes are kept for nobody", taken, kept)
	}
}

// While "far" has no host, its gate holds up a backlog that is over the limit. All that feeds that is then paused.
func TestABacklogThatWaitsForAPausedComponentIsWorkedOff(t *testing.T) {
	s := newSolo(t, `input "in" { type = string }
		map "far" {
		  from  = in
		  to    = value
		  needs = ["away"]
		}
		interval "tick" { every = "100ms" }
		map "bulk" {
		  from = tick
		  to   = "`+strings.Repeat("x", 20_000)+`"
		}
		merge "both" { from = [far, bulk] }
		gate "shut" {
		  from = both
		  by   = far
		  when = latest == ""
		}`)
	s.sendTo("string", text(1))
	if s.run(time.Minute); s.stored() < smallLimit || s.stored() > smallLimit*5/4 {
		t.Fatalf("the Body holds %d bytes, with a limit of %d", s.stored(), smallLimit)
	}
	s.offer("away")
	if s.run(time.Minute); s.stored() > smallLimit/2 {
		t.Errorf("the Body still holds %d bytes: %+v", s.stored(), s.member.Status().Troubles)
	}
}
