package web

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/report"
)

const (
	// A refresh has the leader count every component, so larger programs are refreshed less often.
	basePace         = 800 * time.Millisecond
	pacePerComponent = 400 * time.Microsecond
	// sceneLife is how long a scene outlasts its last request.
	sceneLife = 15 * time.Second
	// lossesLife is how stale losses may get while the chain stands still. Doubts carry values.
	lossesLife = 10 * time.Second
	// The leader has patience to answer. A host without one answers from its own state, if at all.
	patience       = 2 * time.Second
	lonelyPatience = 200 * time.Millisecond
	// listed bounds the losses, the doubts and the events that the page is sent.
	listed = 50
)

func paceOf(program *body.Program) time.Duration {
	if program == nil {
		return basePace
	}
	return basePace + time.Duration(len(program.Components))*pacePerComponent
}

// stage holds the scenes of the Bodies that someone is looking at.
type stage struct {
	mu     sync.Mutex
	scenes map[*host.Body]*scene
}

func (st *stage) of(b *host.Body) *scene {
	st.mu.Lock()
	defer st.mu.Unlock()
	if s := st.scenes[b]; s != nil && s.idle.Stop() {
		s.idle.Reset(sceneLife)
		return s
	}
	if st.scenes == nil {
		st.scenes = map[*host.Body]*scene{}
	}
	s := &scene{body: b, home: home{body: b}}
	st.scenes[b], s.idle = s, time.AfterFunc(sceneLife, func() { st.strike(s) })
	return s
}

func (st *stage) strike(s *scene) {
	st.mu.Lock()
	if st.scenes[s.body] == s {
		delete(st.scenes, s.body)
	}
	st.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.displays.close()
}

// frame is the page's data at one moment, as JSON. It is never modified.
type frame struct {
	layout, pulse []byte
	stale         time.Time
}

// pulse is what changes from one moment to the next.
type pulse struct {
	// Layout names the layout that Counts is in the order of.
	Layout string `json:"layout"`
	// Time is in Unix milliseconds, and Pace is how many of them there are between pulses.
	Time   int64       `json:"time"`
	Pace   int64       `json:"pace"`
	Status *api.Status `json:"status"`
	// Counts is nil while no saved state is in reach.
	Counts   *counts   `json:"counts"`
	Displays []display `json:"displays"`
	// Values is by component name. It is nil without a majority, so that no old value passes for the present one.
	Values map[string]standing `json:"values"`
	// Devices are the MQTT broker's clients.
	Devices *report.Devices `json:"devices"`
	reports
}

// counts has a number for each component.
type counts struct {
	Handled        []uint64 `json:"handled"`
	Failed         []uint64 `json:"failed"`
	Waiting        []uint64 `json:"waiting"`
	Unacknowledged []uint64 `json:"unacknowledged"`
	StoredBytes    int64    `json:"stored_bytes"`
}

// scene gathers the page's data for one Body.
type scene struct {
	body *host.Body
	idle *time.Timer
	home home

	mu       sync.Mutex
	frame    frame
	version  string
	program  *body.Program
	displays *displays
	devices  devices
	reports  reports
}

func (s *scene) current() (*frame, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Now().After(s.frame.stale) {
		if err := s.refresh(); err != nil {
			return nil, err
		}
	}
	return new(s.frame), nil
}

// refresh belongs to no request, so that one tab that leaves spoils nothing for the others.
func (s *scene) refresh() error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	status, err := report.Outline(ctx, s.body, true)
	if err != nil {
		return err
	}
	known, _ := access.MemberStatus(ctx, s.body) // Without it, no screen is open.
	if !status.Majority {
		ctx, cancel = context.WithTimeout(ctx, lonelyPatience)
		defer cancel()
	}
	view, program := s.body.View(), s.body.Program()
	known.View = view
	if err := s.arrange(known, program); err != nil {
		return err
	}
	pace := paceOf(program)
	next := pulse{Layout: s.version, Status: status}
	var vouched *api.Traffic
	var marks map[string]staleness
	if program != nil {
		if status.Majority {
			if values, traffic, err := report.Values(ctx, s.body, ledger.Look{}); err == nil {
				if marks, err = stalenessIn(ctx, s.body, program, values); err != nil {
					return err
				}
				next.Values, vouched = standings(values, program, marks), traffic
				s.displays.recall(values)
			}
		}
		traffic := vouched
		if traffic == nil {
			traffic, _ = report.Traffic(ctx, s.body) // the page does without
		}
		if traffic != nil {
			next.Counts = count(program, traffic)
			s.displays.sample(traffic)
		}
	}
	next.Devices = s.devices.current(ctx, s.body, status.Majority)
	s.reports.refresh(ctx, s.body, view.Height)
	next.Time, next.Pace, next.Displays, next.reports = time.Now().UnixMilli(), pace.Milliseconds(), s.displays.shown(vouched, marks, 3*pace), s.reports
	s.frame.stale = time.Now().Add(pace)
	s.frame.pulse, err = json.Marshal(next)
	return err
}

// arrange lays the graph out again if the program, the plan or a screen has changed.
func (s *scene) arrange(known body.Status, program *body.Program) (err error) {
	version := fmt.Sprint(known.View.Plan.Epoch)
	for _, held := range known.Screens.Held {
		version += fmt.Sprint(".", held.Tenure)
	}
	if program != nil {
		version += "-" + program.Hash.Short()
	}
	if version == s.version {
		return nil
	}
	if program != s.program {
		s.displays.close()
		s.displays = newDisplays(s.body, program)
	}
	s.version, s.program = version, program
	s.frame.layout, err = json.Marshal(layOut(version, known, program))
	return err
}

func count(program *body.Program, traffic *api.Traffic) *counts {
	n := len(program.Components)
	c := &counts{Handled: make([]uint64, n), Failed: make([]uint64, n), Waiting: make([]uint64, n), Unacknowledged: make([]uint64, n), StoredBytes: traffic.StoredBytes}
	for i := range n {
		flow := report.WithoutNotices(&program.Components[i], traffic.Components[program.Components[i].Name])
		// A clock consumes nothing, and a filter may emit nothing.
		taken := max(flow.In, flow.Out)
		if program.Components[i].Edge == shape.Effect {
			// What is in an effect's outbox has yet to be done.
			taken -= min(taken, flow.Unacknowledged)
			flow.Waiting, flow.Unacknowledged = flow.Waiting+flow.Unacknowledged, 0
		}
		c.Handled[i], c.Failed[i] = taken-min(taken, flow.Failed), flow.Failed
		c.Waiting[i], c.Unacknowledged[i] = flow.Waiting, flow.Unacknowledged
	}
	return c
}
