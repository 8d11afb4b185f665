package gateway

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/screen"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A member serves at most mostScreens tabs, and mostTabs of one sign-in.
const mostScreens, mostTabs = 256, 4

// Screen is the session of one visible tab. It gets some values of a display, and no more until it has confirmed those.
type Screen struct {
	gateway *Gateway
	id      uint64
	by      *service.Caller
	show    func(Scene)
	stays   []*stay
}

// Scene is news for a screen. It has either the Values of its one display in Held, or else all that the screen holds from now on.
type Scene struct {
	Held   []screen.Held
	Values []ScreenValue
}

// ScreenValue is one that a screen is to show.
type ScreenValue struct {
	Seq uint64
	// Time is when the display took it, in the Body's time.
	Time    int64
	Encoded []byte
	// Again is set if it may have been shown before. Missed counts the values just before it that are no longer kept.
	Again  bool
	Missed uint64
}

// stay is a display's tenure on a screen.
type stay struct {
	screen.Held
	screen *Screen
	// following is nil while no leader vouches for the tenure.
	following service.Subscription
	waiting   []record.Chunk
	// The screen has been given the values up to given, and has confirmed those up to confirmed.
	given, confirmed uint64
	// missed counts the values that the last of those it was given have skipped.
	missed uint64
	// saving is set while a record.Shown is unanswered.
	saving bool
}

// OpenScreen begins a session, for the member to name in its hello. It calls show on the loop.
func (g *Gateway) OpenScreen(by *service.Caller, show func(Scene)) (*Screen, *service.Error) {
	tabs := 0
	for _, other := range g.screens {
		if other.by.Credential == by.Credential {
			tabs++
		}
	}
	if len(g.screens) == mostScreens || tabs == mostTabs {
		return nil, &service.Error{Code: service.Busy, Reason: fmt.Sprintf("a host serves %d screens at most, and %d tabs of each", mostScreens, mostTabs)}
	}
	s := &Screen{gateway: g, id: g.member.Draw() | 1, by: by, show: show}
	g.screens = append(g.screens, s)
	return s, nil
}

// CloseScreen ends a session.
func (g *Gateway) CloseScreen(s *Screen) {
	for _, st := range s.stays {
		st.unfollow()
	}
	s.stays, g.screens = nil, slices.DeleteFunc(g.screens, func(other *Screen) bool { return other == s })
}

// OpenScreens lists the sessions for a hello.
func (g *Gateway) OpenScreens() (open []screen.Open) {
	for _, s := range g.screens {
		open = append(open, screen.Open{Session: s.id, Token: s.by.Credential.Token})
	}
	return open
}

// Roster is empty while there is no leader stream.
func (g *Gateway) Roster() screen.Roster { return g.roster }

// TakeRoster follows what the leader has saved.
func (g *Gateway) TakeRoster(roster screen.Roster) {
	g.roster = roster
	for _, s := range g.screens {
		s.hold(slices.DeleteFunc(slices.Clone(roster.Held), func(held screen.Held) bool { return held.Session != s.id }))
	}
}

// suspendScreens keeps each tenure's place, since the next leader may well leave it where it is.
func (g *Gateway) suspendScreens() {
	g.roster = screen.Roster{}
	for _, s := range g.screens {
		for _, st := range s.stays {
			st.unfollow()
		}
		s.show(Scene{})
	}
}

func (s *Screen) hold(all []screen.Held) {
	before, changed := s.stays, len(all) != len(s.stays)
	s.stays = nil
	for _, held := range all {
		st := &stay{Held: held, screen: s, given: held.Shown, confirmed: held.Shown}
		if i := slices.IndexFunc(before, func(old *stay) bool { return old.Tenure == held.Tenure }); i >= 0 {
			st = before[i]
			before = slices.Delete(before, i, i+1)
		}
		if s.stays = append(s.stays, st); st.following == nil || st.Display != held.Display || st.Type != held.Type {
			st.Display, st.Type, changed = held.Display, held.Type, true
			st.follow()
		}
	}
	for _, lost := range before {
		lost.unfollow()
	}
	if changed {
		s.show(Scene{Held: all})
	}
}

// follow only watches, so that the display's reader, if it has one, stays that.
func (st *stay) follow() {
	st.unfollow()
	request := service.Follow{Component: st.Display, Outbox: true, Next: st.given + 1, Type: st.Type, Stream: st.Flow}
	st.following = st.screen.gateway.Follow(request, func(chunk record.Chunk) {
		st.waiting = append(st.waiting, record.Chunk{First: chunk.First, Count: chunk.Count, Time: chunk.Time, Values: slices.Clone(chunk.Values)})
		st.advance()
	}, func(*service.Error) { st.follow() }) // A deploy has changed the display. The roster that says how is on its way, unless another deploy has undone that.
	if !st.saving && st.confirmed > st.Shown {
		st.save()
	}
}

func (st *stay) unfollow() {
	if st.following != nil {
		st.following.Close()
	}
	st.following, st.waiting = nil, nil
}

// advance gives the screen its next values, once all that it was given before is saved as shown.
func (st *stay) advance() {
	if st.following == nil || st.saving || st.given > st.Shown {
		return
	}
	var values []ScreenValue
	before := st.given
	for len(st.waiting) > 0 {
		chunk := st.waiting[0]
		if next := max(st.given, st.Dropped) + 1; chunk.Last() >= next {
			rest := chunk.From(max(next, chunk.First))
			seq := rest.First
			for encoded := range wire.Each(rest.Values) {
				if seq > st.Through || len(values) == record.MostShown {
					break
				}
				values = append(values, ScreenValue{Seq: seq, Time: chunk.Time, Encoded: encoded, Again: seq <= st.Again, Missed: seq - st.given - 1})
				st.given, seq = seq, seq+1
			}
			if st.given < chunk.Last() {
				break
			}
		}
		st.waiting[0], st.waiting = record.Chunk{}, st.waiting[1:]
		st.following.Done(len(chunk.Values))
	}
	if len(values) > 0 {
		st.missed = st.given - before - uint64(len(values))
		st.screen.show(Scene{Held: []screen.Held{st.Held}, Values: values})
	} else if len(st.waiting) > 0 { // Those that it might have shown are gone, so it asks to go further.
		st.save()
	}
}

// Confirm says that the screen has shown the last values that it was given under a tenure, of which seq is the last.
// It does nothing for any other tenure or number.
func (s *Screen) Confirm(tenure, seq uint64) {
	for _, st := range s.stays {
		if st.Tenure == tenure && seq == st.given && seq > st.confirmed {
			st.confirmed = seq
			st.save()
		}
	}
}

func (st *stay) save() {
	st.saving = true
	shown := record.Command{Shown: &record.Shown{Tenure: st.Tenure, Seq: st.confirmed}}
	if st.screen.gateway.member.View().Version >= record.BurstsSince {
		shown.Shown.Missed = st.missed
	}
	st.screen.gateway.Submit(st.screen.by, shown, func(result record.Result, err *service.Error) {
		if st.saving = false; err == nil { // Otherwise the tenure is over, or follow tries again under the next leader.
			st.Showing = *result.Showing
			st.advance()
		}
	})
}
