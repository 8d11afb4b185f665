package web

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/screen"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	hostapi "github.com/hearthnet/bodyline/internal/host/api"
	"github.com/hearthnet/bodyline/internal/host/report"
)

// A screen's tab holds one response open, whose end closes the screen at once. It also calls every second, and a tab that has
// been silent for screenLease is closed too. That only decides when its displays move: the judge refuses what it confirms later.
// The host writes at every screenBeat, so that the tab can tell a dead response from an idle one.
const screenLease, screenBeat = 3500 * time.Millisecond, time.Second

var errNoScreen = api.Errorf(api.Forbidden, "this sign-in is no screen; `bodyline page --for NAME --screen` makes one")

// tab is one open screen.
type tab struct {
	grant  access.Grant
	run    *host.MemberRun
	lease  *time.Timer
	screen *body.Screen // The loop owns it.

	// held is what the tab was last told it has, with the labels of the program labelled. The response's goroutine owns both.
	held     []screen.Held
	labelled *body.Program
	tiles    func() *board
	// times has, by tenure, those of the values that came before it. That goroutine owns it too.
	times map[uint64]valueTimes

	// mu guards news, which is what the tab has yet to be sent. more is filled when that grows.
	mu   sync.Mutex
	news []func() screenLine
	more chan struct{}
}

// screenLine is one line of that response. The first has Session and Name. Each later one has Held, or else a Tenure's Values or Earlier, or nothing.
type screenLine struct {
	Session string         `json:"session,omitempty"`
	Name    string         `json:"name,omitempty"`
	Held    *[]heldDisplay `json:"held,omitempty"`
	Tenure  uint64         `json:"tenure,omitempty"`
	Values  []screenValue  `json:"values,omitempty"`
	// Earlier is the last value, if the display came here with nothing left to show.
	Earlier *screenValue `json:"earlier,omitempty"`
}

type heldDisplay struct {
	Name   string `json:"name"`
	Label  string `json:"label"`
	Tenure uint64 `json:"tenure"`
	// After is the last value that was taken before this tenure.
	After uint64 `json:"after"`
}

func mountScreens(server *hostapi.Server, scenes *stage) {
	var tabs sync.Map // of *tab, by session
	server.Handle("GET /v1/page/screen", api.Family, func(r *hostapi.Request) (any, error) {
		name := r.Grant.Screen()
		if name == "" {
			return nil, errNoScreen
		}
		ctx, end := r.Grant.While(r.Context())
		defer end()
		run, err := access.Alive(ctx, r.Body)
		if err != nil {
			return nil, err
		}
		t := &tab{grant: r.Grant, run: run, lease: time.AfterFunc(screenLease, end), more: make(chan struct{}, 1)}
		t.tiles = func() *board { return scenes.of(r.Body).home.tiles().shownTo(r.Grant) }
		defer t.close()
		if err := t.open(ctx); err != nil {
			return nil, err
		}
		session := rand.Text()
		tabs.Store(session, t)
		defer tabs.Delete(session)
		t.serve(ctx, r.Writer, screenLine{Session: session, Name: name})
		return nil, nil
	})
	server.Handle("POST /v1/page/screen/{session}", api.Family, func(r *hostapi.Request) (any, error) {
		var shown struct{ Tenure, Seq uint64 }
		if r.Grant.Screen() == "" {
			return nil, errNoScreen
		} else if err := r.Decode(&shown); err != nil {
			return nil, err
		}
		found, _ := tabs.Load(r.PathValue("session"))
		t, open := found.(*tab)
		if !open || t.grant.Credential != r.Grant.Credential {
			return nil, api.Errorf(body.Rejected, "this screen has been closed")
		}
		t.lease.Reset(screenLease)
		var answer struct {
			Majority bool `json:"majority"`
		}
		err := t.run.Call(r.Context(), func(m *body.Member) {
			t.screen.Confirm(shown.Tenure, shown.Seq)
			_, reason := m.Service()
			answer.Majority = reason == ""
		})
		return answer, err
	})
}

func (t *tab) open(ctx context.Context) error {
	var refusal *body.Error
	err := t.run.Call(ctx, func(m *body.Member) {
		t.screen, refusal = m.OpenScreen(t.grant.CallerUntil(nil), func(scene body.Scene) {
			t.push(func() screenLine { return t.lineOf(ctx, scene) })
		})
	})
	if refusal != nil {
		return refusal
	}
	return err
}

func (t *tab) lineOf(ctx context.Context, scene body.Scene) screenLine {
	if scene.Values == nil {
		t.hold(ctx, scene.Held)
	}
	line := lineOf(scene, t.tiles())
	for i := range line.Values {
		line.Values[i].Time = cmp.Or(t.times[line.Tenure][line.Values[i].Seq], line.Values[i].Time)
	}
	return line
}

// hold looks up what came before each new tenure.
func (t *tab) hold(ctx context.Context, all []screen.Held) {
	looking, stop := context.WithTimeout(ctx, screenBeat)
	defer stop()
	times := map[uint64]valueTimes{}
	for _, held := range all {
		if times[held.Tenure] = t.times[held.Tenure]; times[held.Tenure] != nil {
			continue
		}
		if times[held.Tenure] = timesOf(looking, t.grant.Body, held.Display); held.Shown > 0 {
			go t.recall(ctx, held, times[held.Tenure][held.Shown])
		}
	}
	t.held, t.times, t.labelled = all, times, t.grant.Body.Program()
}

// beat is an empty line, unless a deploy may have changed the labels.
func (t *tab) beat(ctx context.Context) screenLine {
	if len(t.held) == 0 || t.labelled == t.grant.Body.Program() {
		return screenLine{}
	}
	return t.lineOf(ctx, body.Scene{Held: t.held})
}

func (t *tab) close() {
	t.lease.Stop()
	t.run.Do(func(m *body.Member) {
		if t.screen != nil {
			m.CloseScreen(t.screen)
		}
	})
}

// push leaves the making of a line to the response's goroutine, since a value can be large.
func (t *tab) push(line func() screenLine) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.news = append(t.news, line)
	select {
	case t.more <- struct{}{}:
	default:
	}
}

// recall sends the value that a display stands at, so that a thermostat's is not blank after a move.
func (t *tab) recall(ctx context.Context, held screen.Held, at int64) {
	values, _, err := report.Values(ctx, t.grant.Body, ledger.Look{Component: held.Display})
	if err != nil {
		return
	}
	if s := values.Components[0]; s.Flow.Out == held.Shown && s.Value != nil {
		t.push(func() screenLine {
			return screenLine{Tenure: held.Tenure, Earlier: &screenValue{Seq: held.Shown, Time: at, Parts: partsOfJSON(held.Type, s.Value, t.tiles().tileOf(held.Display))}}
		})
	}
}

func (t *tab) serve(ctx context.Context, w http.ResponseWriter, first screenLine) {
	setHeaders(w, "application/x-ndjson")
	w.Header().Set("Connection", "close")
	controller, encoder := http.NewResponseController(w), json.NewEncoder(w)
	_ = controller.SetWriteDeadline(time.Time{})
	defer context.AfterFunc(ctx, func() { _ = controller.SetWriteDeadline(time.Now()) })()
	beats := time.Tick(screenBeat)
	for err := encoder.Encode(first); err == nil && controller.Flush() == nil; {
		select {
		case <-ctx.Done():
			return
		case <-t.run.Done():
			return
		case <-beats:
			err = encoder.Encode(t.beat(ctx))
		case <-t.more:
		}
		t.mu.Lock()
		news := t.news
		t.news = nil
		t.mu.Unlock()
		for i := 0; i < len(news) && err == nil; i++ {
			err = encoder.Encode(news[i]())
		}
	}
}
