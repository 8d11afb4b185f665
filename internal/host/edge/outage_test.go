package edge

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// darkHouse is a world whose component has a notice, and whose member has no majority.
type darkHouse struct {
	*world
	component.Effect
	notice   component.OutageNotice
	status   body.Status
	noticed  uint64
	failure  error
	tries    []time.Duration
	barriers int
}

func (h *darkHouse) OutageNotice() *component.OutageNotice { return &h.notice }
func (h *darkHouse) Noticed() uint64                       { return h.noticed }
func (h *darkHouse) SetNoticed(epoch uint64)               { h.noticed = epoch }
func (h *darkHouse) Status() body.Status                   { return h.status }

func (h *darkHouse) Submit(_ record.Command, done func(record.Result, *body.Error)) {
	h.barriers++
	h.After(0, func() { done(record.Result{}, nil) })
}

// newDarkHouse is in touch with these members, of which 1 is its own.
func newDarkHouse(t *testing.T, up ...view.MemberID) *darkHouse {
	h := new(darkHouse)
	h.notice = component.OutageNotice{After: time.Minute, Send: func(context.Context, component.Site, component.Action) error {
		h.tries = append(h.tries, h.now)
		return h.failure
	}}
	h.world = newWorld(t, shape.Component{Edge: shape.Effect}, component.Instance{Effect: h})
	h.view.Members, h.view.Plan.Epoch = append(h.view.Members, view.Member{ID: 2}), 1
	h.status = body.Status{View: h.view, Self: here, Up: up}
	h.edges = New(Config{Member: h, Env: h.world, Devices: h.world, Outages: h, Unable: func(map[string]string) {}})
	h.edges.Changed()
	return h
}

func (h *darkHouse) expect(after time.Duration, tries ...time.Duration) {
	h.t.Helper()
	if h.run(after); !slices.Equal(h.tries, tries) {
		h.t.Errorf("by %v it had tried at %v, not %v", h.now, h.tries, tries)
	}
}

func TestEachOutageHasOneNotice(t *testing.T) {
	h := newDarkHouse(t, 1)
	h.expect(time.Hour, time.Minute)
	h.status.Majority, h.view.Plan.Epoch = true, 2
	h.expect(time.Hour, time.Minute)
	if h.barriers != 1 {
		t.Errorf("%d records follow the deploy, not one", h.barriers)
	}
	h.status.Majority = false
	h.expect(time.Hour, time.Minute, 121*time.Minute)
}

func TestAHostWaitsItsTurnAndRemembersThatAnotherHasSent(t *testing.T) {
	newDarkHouse(t, 2, 1).expect(time.Hour, time.Minute+outageTurn)

	h := newDarkHouse(t, 2, 1)
	h.run(time.Minute)
	h.status.Noticed = 1
	h.run(outageTurn)
	h.status.Noticed, h.status.Up = 0, []view.MemberID{1}
	h.expect(time.Hour)
}

func TestTimeAsleepIsNoOutage(t *testing.T) {
	h := newDarkHouse(t, 1)
	h.run(time.Second)
	h.now = 8 * time.Hour
	h.expect(time.Hour, 8*time.Hour+time.Minute)
}

func TestASleeperSendsOnlyBesideAHostThatStaysOn(t *testing.T) {
	h := newDarkHouse(t, 1)
	h.view.Members[0].Sleeper = true
	h.expect(time.Hour)
	h.status.Up = []view.MemberID{1, 2}
	h.expect(time.Hour, time.Hour+time.Minute)
}

func TestANoticeIsTriedAgainOnlyIfItSurelyDidNotGo(t *testing.T) {
	h := newDarkHouse(t, 1)
	h.failure = component.NotDone(errors.New("no route"))
	h.expect(90*time.Second, time.Minute)
	h.failure = errors.New("no answer")
	h.expect(time.Hour, time.Minute, 2*time.Minute)
}
