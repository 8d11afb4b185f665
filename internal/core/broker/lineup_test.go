package broker

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// meetingInputs is a program whose two inputs lead to one gate, and always have room.
type meetingInputs struct{ noProgram }

func (meetingInputs) Takes(int) bool  { return true }
func (meetingInputs) Fills(int) bool  { return false }
func (meetingInputs) Behind(int) bool { return false }

func newMeetingInputs(r *rig) meetingInputs {
	input := func(name string) shape.Component {
		return shape.Component{
			Name: name, Kind: "mqtt_in", Edge: shape.Source, Inbox: shape.BrokerInbox, Ports: []shape.Port{{Type: "int"}},
			Broker: &shape.BrokerUse{Filters: []string{name + "/#"}, Retained: true},
		}
	}
	gate := shape.Component{Name: "gate", Kind: "gate", From: []shape.Link{{Component: 0}, {Component: 1}}}
	return meetingInputs{r.deploy(input("a"), input("b"), gate)}
}

// formerMessages is how many each input has had before its replay.
const formerMessages = 1000

// rewriteInputs changes the stored sessions of the inputs.
func (r *rig) rewriteInputs(change func(*session)) {
	r.broker.lineups = nil
	for _, s := range r.broker.ports {
		change(s)
		r.broker.touchTerms(s)
	}
	r.unsaved = append(r.unsaved, r.broker.cut())
	r.commit()
}

// inTurns splits a step's feeds where their times change, and puts those parts in the order of the times.
func inTurns(feeds []record.BrokerFeed) (turns []record.BrokerFeed) {
	for _, feed := range feeds {
		for count, at := range feed.Times {
			rest := wire.Skip(feed.Values, count)
			turns = append(turns, record.BrokerFeed{Inbox: feed.Inbox, Count: count, Values: feed.Values[:len(feed.Values)-len(rest)], Time: at})
			feed.Values = rest
		}
	}
	slices.SortStableFunc(turns, func(a, b record.BrokerFeed) int { return cmp.Compare(a.Time, b.Time) })
	return turns
}

// replayThroughElections has a new leader follow each step that feeds an input. It returns the feeds that were saved.
// leave changes what each leader has stored of an input.
func replayThroughElections(r *rig, count int, leave func(*session)) (feeds []record.BrokerFeed) {
	sensor := r.client(hello{Client: "sensor"})
	for n := range count {
		sensor.publish(message{Topic: fmt.Sprintf("%c/%d", 'a'+n%2, n), QoS: 1, Retain: true}, "on")
	}
	sensor.leave()
	r.settle()
	program := newMeetingInputs(r)
	for i := range program.meta.Flows {
		program.meta.Flows[i].Head = formerMessages
	}
	r.facts.Credit, r.facts.Stamp = 4096, r.facts.Time
	r.broker = New(&r.saved, program, r.facts)
	for r.step() {
		if len(r.unsaved) == 0 {
			continue
		}
		step := r.nextStep()
		r.commit()
		for _, feed := range step.Feeds {
			program.meta.Flows[feed.Inbox].Head += uint64(feed.Count)
		}
		if feeds = append(feeds, inTurns(step.Feeds)...); len(step.Feeds) > 0 {
			r.rewriteInputs(leave)
			r.tick(time.Second)
			r.facts.Stamp = r.facts.Time
			r.broker = New(&r.saved, program, r.facts)
		}
	}
	return feeds
}

// journal/bugs/broker-replay-order.md
func TestANewLeaderDatesTheRestOfAReplayAfterWhatHasEntered(t *testing.T) {
	atEachVersion(t, func(t *testing.T, at version.Number) { checkReplayTimes(t, at, 0, func(*session) {}) })
}

// A leader of 3b4e5495 stores neither a time nor a count.
func TestALeaderAfterOneOfTheEarlierReleaseDoesSoToo(t *testing.T) {
	checkReplayTimes(t, version.Oldest, 2*formerMessages+replayed, func(s *session) { s.HeardAt, s.landed = view.Noted{}, 0 })
}

func TestAnInputsMessagesShareAFeedThoughOthersComeBetween(t *testing.T) {
	var in intake
	ports := [2]port{{stream: 1}, {stream: 2}}
	for n := range 100 {
		in.encode(uint64(n+1), message{Topic: "t", Payload: []byte{byte(n)}})
		for i := range ports {
			in.add(&ports[i], int64(1+2*n+i), 0)
			ports[i].fed++
		}
	}
	feeds, _ := in.cut()
	turns := inTurns(feeds)
	if len(feeds) != 2 || len(turns) != 200 {
		t.Fatalf("%d feeds have %d turns", len(feeds), len(turns))
	}
	for n, turn := range turns {
		if turn.Time != int64(1+n) || turn.Inbox != 1+n%2 || turn.Values[4] != byte(n/2) {
			t.Fatalf("turn %d is %+v", n, turn)
		}
	}
}

const replayed = 100

// checkReplayTimes lets a new leader skip so many turns.
func checkReplayTimes(t *testing.T, at version.Number, skipped int64, leave func(*session)) {
	const count = replayed
	r := newRig(t)
	r.facts.View.Version = at
	began := r.facts.Time
	feeds := replayThroughElections(r, count, leave)
	if elections := (r.facts.Time - began) / int64(time.Second); len(feeds) != count || elections < 2 {
		t.Fatalf("the inputs took %d turns under %d leaders, want %d under several", len(feeds), elections, count)
	}
	for n := 1; n < count; n++ {
		if gap := feeds[n].Time - feeds[n-1].Time; gap < judge.TurnStep || gap > (1+skipped)*judge.TurnStep {
			t.Fatalf("message %d is dated %d ns after the one before it", n, gap)
		}
		if topic := fmt.Appendf(nil, "%c/%d", 'a'+n%2, n); !bytes.HasSuffix(feeds[n].Values, topic) {
			t.Fatalf("turn %d has %q", n, feeds[n].Values)
		}
	}
	for _, s := range readSessions(&r.broker.store) {
		if s.Port != nil && s.HeardAt.At != 0 {
			t.Errorf("%s keeps a turn after its queue has ended", s.describe())
		}
	}
}
