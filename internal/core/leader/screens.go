package leader

import (
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/screen"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// screens moves displays between the screens that members serve. A Body without any appends and sends nothing.
type screens struct {
	screensDue bool
	// Displays that have lost their screens keep their bursts for the next until releaseAt, unless that is 0.
	releaseAt time.Duration
	// roster is what all members have been told.
	roster screen.Roster
}

func (l *Leader) showable() []int { return screen.Showable(l.speculative.View, l.speculative.Graph) }

// followScreens follows a continuity record. Only the pairing or revoking of a screen can call for a plan.
func (l *Leader) followScreens(before *view.View) {
	l.screensDue = true
	if !reflect.DeepEqual(screen.Paired(before), screen.Paired(l.speculative.View)) && l.outdated() {
		l.Replan("a screen was paired or revoked", 0)
	}
}

func (l *Leader) openScreens() (open []screen.Open) {
	v := l.speculative.View
	for _, link := range l.servers {
		for _, o := range link.hello.Screens {
			i := slices.IndexFunc(v.Tokens, func(t view.Token) bool { return t.Secret == o.Token && len(t.Offers) > 0 })
			member, caller := v.Member(link.host.Member), view.Credential{Token: o.Token}
			if i >= 0 && member != nil && member.Works() && !l.suspends(member) && !v.Suspends(caller) && !link.hello.Condition.Leaving {
				o.Name, o.Member = v.Tokens[i].ScreenName(), member.ID
				open = append(open, o)
			}
		}
	}
	screen.Sort(open)
	return open
}

// pollScreens waits for the term's first plan, by when the members in touch have named their screens.
func (l *Leader) pollScreens() {
	state := l.speculative
	l.cutBursts()
	releases := l.releaseAt != 0 && l.member.Due(l.releaseAt)
	if !l.screensDue && !releases || state.View.Plan.Term != l.term {
		return
	}
	if l.screensDue = false; releases {
		l.releaseAt = 0
	}
	open := l.openScreens()
	if len(open)+len(state.Showings)+len(l.roster.Open)+len(l.roster.Held) == 0 {
		return
	}
	var moves []record.ScreenMove
	sessions, paired := map[uint64]uint64{}, screen.Paired(state.View)
	for _, s := range state.Showings {
		if sessions[s.Flow] = s.Session; state.DisplayOutbox(s.Flow) == graph.None {
			moves = append(moves, record.ScreenMove{Flow: s.Flow})
		}
	}
	for c := range state.Graph.Components {
		if state.Graph.Components[c].IsDisplay() {
			flow := &state.Flows[state.Graph.Nodes[c].Outbox]
			present := sessions[flow.ID]
			chosen := screen.Choose(paired, open, state.Graph, c, present)
			awaited := chosen != 0 && state.View.Version >= record.BurstsSince || flow.Screened && (present != 0 || !releases)
			if chosen != present || flow.Screened && !awaited {
				moves = append(moves, record.ScreenMove{Flow: flow.ID, Session: chosen, Awaited: awaited})
			}
			if awaited && chosen == 0 && (present != 0 || l.releaseAt == 0) {
				l.releaseAt = l.member.Now + timing.ScreenPatience
				l.member.WakeAt(l.releaseAt)
			}
		}
	}
	if len(moves) > 0 {
		// Members hear of it ahead of any value that is saved later, so the screen that has lost a display gets none of those.
		l.decide(record.Command{Screens: moves}, func(record.Result) { l.tellScreens() })
	} else {
		l.tellScreens()
	}
}

// cutBursts keeps what waits for a screen from filling the Body, which would refuse its inputs.
func (l *Leader) cutBursts() {
	if len(l.saved.Showings) == 0 || !l.storage.HalfFull() {
		return
	}
	for stream := range l.saved.Flows {
		if l.saved.AwaitsScreen(stream) {
			l.expireThrough(stream, l.saved.Outlived(stream, math.MaxInt64))
		}
	}
}

func (l *Leader) tellScreens() {
	roster := l.savedRoster()
	if reflect.DeepEqual(roster, l.roster) {
		return
	}
	l.roster, l.newsDue = roster, 0
	for _, link := range l.servers {
		if !link.remote {
			link.PutJSON(msg.DownScreens, 0, roster)
		}
	}
}

// greetScreens tells a new leader stream, whose member counts on no screen until then.
func (l *Leader) greetScreens(link *streamServer) {
	if !link.remote && len(l.roster.Open)+len(l.roster.Held) > 0 {
		link.PutJSON(msg.DownScreens, 0, l.roster)
	}
}

func (l *Leader) savedRoster() screen.Roster {
	roster, g := screen.Roster{Open: l.openScreens()}, l.saved.Graph
	for _, s := range l.saved.Showings {
		if stream := l.saved.DisplayOutbox(s.Flow); s.Session != 0 && stream != graph.None {
			roster.Held = append(roster.Held, screen.Held{Showing: s, Display: g.Components[g.Owner(stream)].Name, Type: g.Streams[stream].Type})
		}
	}
	return roster
}
