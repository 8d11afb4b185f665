package leader

import (
	"math"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// By the Body's time, the invite is young in every case.
func TestAnInviteOutlastsAnOutageOnlyIfATimeServiceMeasuredThat(t *testing.T) {
	for name, c := range map[string]struct {
		outage   bool
		calendar msg.Calendar
		joins    bool
	}{
		"no outage":               {false, "", true},
		"no known time service":   {true, "", false},
		"one that has not spoken": {true, msg.CalendarUnsynced, false},
		"one that has":            {true, msg.CalendarSynced, true},
	} {
		l := solo(t)
		v := *l.speculative.View
		v.Invites = []view.Invite{{Secret: ident.Hash{1}, Epoch: 7, Expires: max(l.speculative.Time, l.member.Env.Wall().UnixNano()) + int64(10*time.Minute)}}
		if v.Clock = (view.Clock{Term: l.clock.Term(), Since: 7}); c.outage {
			v.Clock.Since++
		}
		l.speculative.View, l.member.Condition.Calendar = &v, c.calendar
		l.linkTo(l.peers.Me).submit(nil, 1, record.Command{Join: &record.Join{Secret: ident.Hash{1}, Member: view.Member{Name: "new", Key: ident.Key{9}}}})
		if joined := l.speculative.View.MemberByName("new") != nil; joined != c.joins {
			t.Errorf("%s: it has joined: %v", name, joined)
		}
	}
}

func TestAnInviteThatIsMadeJustAfterAnOutageIsGood(t *testing.T) {
	for _, planned := range []bool{false, true} {
		l := solo(t)
		v := *l.speculative.View
		if v.Plan.Epoch, v.Clock = 7, (view.Clock{Term: l.clock.Term() + 1}); planned {
			v.Plan.Epoch, v.Clock = 8, view.Clock{Term: l.clock.Term(), Since: 8}
		}
		l.speculative.View = &v
		link := l.linkTo(l.peers.Me)
		link.submit(nil, 1, record.Command{Invite: &view.Invite{Secret: ident.Hash{1}, Epoch: 7, Expires: math.MaxInt64}})
		link.submit(nil, 2, record.Command{Join: &record.Join{Secret: ident.Hash{1}, Member: view.Member{Name: "new", Key: ident.Key{9}}}})
		if l.speculative.View.MemberByName("new") == nil {
			t.Errorf("it was refused; the outage's plan had been made: %v", planned)
		}
	}
}
