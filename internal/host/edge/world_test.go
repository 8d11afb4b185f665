package edge

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const commitTime = 5 * time.Millisecond

// world is one host with one component, "it", on a virtual clock, and a small model of the ledger.
type world struct {
	t      *testing.T
	edges  *Edges
	now    time.Duration
	events []event
	random *rand.Rand
	// flaky is the share of requests that fail, half of them after taking effect.
	flaky float64
	// While cut is set, requests fail without effect.
	cut bool
	// While full is set, new readings are refused. While slow is, so are those that are no Retry.
	full, slow bool
	// far is added to each half of a commit.
	far time.Duration

	view    *view.View
	program *body.Program
	unable  []map[string]string

	feed          Feed
	starts, stops int
	saved         []int64
	losses        []record.LossReport
	// ends has the Body's reports on earlier tenures.
	ends []record.Loss
	// givenUp has a range for each such reading, which is 0 in saved.
	givenUp []record.Range

	outbox          []int64
	deliver         func(record.Chunk)
	claimed, cursor uint64
	claims          int
	// lease is that of the last claim, and leased when a successor would have waited it out.
	lease, leased time.Duration
	obstacle      *record.Obstacle
	acks          []record.Ack
	doubts        []record.Doubt
	lates         []record.Ack
	// closing is an ended tenure that may still confirm.
	closing uint64
	duty    record.Duty
}

type event struct {
	at  time.Duration
	run func()
}

var here = view.Host{Member: 1, Boot: 7}

func newWorld(t *testing.T, placed shape.Component, instance component.Instance) *world {
	placed.Name, instance.Inbox, instance.Outbox = "it", value.IntType, value.IntType
	hash := ident.Sum([]byte("program"))
	w := &world{t: t, random: rand.New(rand.NewPCG(1, 1))}
	w.program = &body.Program{
		Graph:     &graph.Graph{Program: &shape.Program{Components: []shape.Component{placed}}, Hash: hash},
		Instances: []component.Instance{instance},
	}
	w.view = &view.View{Members: []view.Member{{ID: 1, Name: "pi"}}, Program: hash, Plan: view.Plan{Program: hash}}
	w.edges = New(Config{Member: w, Env: w, Devices: w, Unable: func(reasons map[string]string) {
		w.unable = append(w.unable, maps.Clone(reasons))
	}})
	w.edges.Changed()
	return w
}

// plan opens an epoch, in which the component has this tenure.
func (w *world) plan(tenure view.Tenure) {
	v := *w.view
	if old := v.Tenures["it"]; old.ID != tenure.ID && w.closing == 0 {
		w.doubt(old.ID, w.claimed)
	}
	v.Plan.Epoch++
	v.Tenures = map[string]view.Tenure{"it": tenure}
	w.view = &v
	w.After(0, w.edges.Changed)
}

func (w *world) doubt(tenure, through uint64) {
	for ; w.cursor < through && !w.program.Components[0].Repeatable; w.cursor++ {
		w.doubts = append(w.doubts, record.Doubt{Component: "it", Seq: w.cursor + 1, Tenure: tenure})
	}
}

// edit begins another tenure here, and leaves the present one closing.
func (w *world) edit() {
	old := w.view.Tenures["it"].ID
	if w.closing == 0 && w.claimed > w.cursor {
		w.closing = old
	}
	w.plan(view.Tenure{ID: old + 1, Host: here})
}

func (w *world) place()    { w.plan(view.Tenure{ID: 1, Host: here}) }
func (w *world) moveAway() { w.plan(view.Tenure{ID: 2, Host: view.Host{Member: 2}}) }

func (w *world) run(d time.Duration) {
	end := w.now + d
	for len(w.events) > 0 && w.events[0].at <= end {
		next := w.events[0]
		w.events, w.now = w.events[1:], max(w.now, next.at)
		next.run()
	}
	w.now = max(w.now, end)
}

func (w *world) Now() time.Duration { return w.now }
func (w *world) Log(string, ...any) {}

func (w *world) After(d time.Duration, f func()) {
	i, _ := slices.BinarySearchFunc(w.events, w.now+d+1, func(e event, at time.Duration) int { return int(min(max(e.at-at, -1), 1)) })
	w.events = slices.Insert(w.events, i, event{w.now + d, f})
}

func (w *world) Go(work func(context.Context), then func()) func() {
	ctx, cancel := context.WithCancel(context.Background())
	w.After(0, func() {
		work(ctx)
		w.After(0, then)
	})
	return cancel
}

func (w *world) Read(_ *component.Instance, _ component.Site, feed Feed) func() {
	w.feed = feed
	w.starts++
	return func() {
		w.feed = nil
		w.stops++
		w.After(0, func() { feed.End(nil) })
	}
}

func (w *world) Self() view.Host        { return here }
func (w *world) Status() body.Status    { return body.Status{Majority: !w.cut} }
func (w *world) View() *view.View       { return w.view }
func (w *world) Program() *body.Program { return w.program }
func (w *world) Time() time.Time        { return time.Unix(0, int64(w.now)+w.view.Clock.Skew) }

// request applies a request after half a commit, and answers after the other half.
func (w *world) request(apply func() *body.Error, answer func(*body.Error)) {
	w.After(commitTime/2+w.far, func() {
		var err *body.Error
		switch luck := w.random.Float64(); {
		case w.cut:
			err = &body.Error{Code: body.Unavailable}
		case luck < w.flaky/2:
			err = &body.Error{Code: body.Busy}
		case luck < w.flaky:
			_ = apply()
			err = &body.Error{Code: body.Unavailable, Unsure: true}
		default:
			err = apply()
		}
		w.After(commitTime/2+w.far, func() { answer(err) })
	})
}

func (w *world) fence(tenure uint64) *body.Error {
	if w.view.Tenures["it"].ID != tenure {
		return &body.Error{Code: body.Closed}
	}
	return nil
}

func (w *world) Submit(c record.Command, done func(record.Result, *body.Error)) {
	w.request(func() *body.Error {
		switch {
		case c.Claim != nil:
			return w.claim(*c.Claim)
		case c.Ack != nil:
			return w.ack(*c.Ack)
		case c.Counted != nil:
			w.losses = append(w.losses, *c.Counted)
			for seq := uint64(len(w.saved)) + 1; c.Counted.Refused && seq <= c.Counted.Last; seq++ {
				w.saved, w.givenUp = append(w.saved, 0), append(w.givenUp, record.Range{First: seq, Last: seq})
			}
		}
		return nil
	}, func(err *body.Error) { done(record.Result{Cursor: w.cursor, Duty: new(w.duty)}, err) })
}

func (w *world) claim(claim record.Claim) *body.Error {
	if err := w.fence(claim.Tenure); err != nil {
		return err
	}
	if w.closing != 0 {
		return &body.Error{Code: body.Busy}
	}
	if claim.Tried != nil {
		w.duty.Tried = max(w.duty.Tried, *claim.Tried)
	}
	w.duty.Rest = cmp.Or(claim.Rest, w.duty.Rest)
	if claim.Seq > w.cursor+record.MaxClaim {
		w.t.Errorf("claimed up to %d with the cursor at %d", claim.Seq, w.cursor)
	}
	w.claimed, w.obstacle = claim.Seq, claim.Obstacle
	w.claims, w.lease, w.leased = w.claims+1, claim.Lease, w.now+claim.Lease
	return nil
}

func (w *world) ack(ack record.Ack) *body.Error {
	if ack.Late != nil {
		w.lates = append(w.lates, ack)
		return nil
	}
	if ack.Resume != nil {
		return w.resume(ack.Reader)
	}
	if err := w.fence(ack.Reader); err != nil && ack.Reader != w.closing {
		return err
	}
	if w.duty.Early = append(w.duty.Early, ack.Early...); ack.Close != nil {
		w.doubt(ack.Reader, ack.Close.Begun)
		w.closing, w.claimed = 0, w.cursor
	}
	if ack.Seq <= w.cursor {
		return nil
	}
	if ack.Seq > w.claimed {
		w.t.Errorf("confirmed %d, but claimed only %d", ack.Seq, w.claimed)
	}
	w.cursor, w.acks = ack.Seq, append(w.acks, ack)
	return nil
}

func (w *world) Send(wave body.Wave, done service.Answered) {
	sends := wire.NewReader(wave.Sends)
	batch, _ := record.ReadSend(sends.Bytes())
	w.request(func() *body.Error {
		if err := w.fence(batch.Sender); err != nil {
			return err
		}
		if (w.full || w.slow && !wave.Retry) && batch.Last() > uint64(len(w.saved)) {
			return &body.Error{Code: body.Busy}
		}
		if batch.First > uint64(len(w.saved))+1 {
			w.t.Errorf("reading %d was sent when only %d were saved", batch.First, len(w.saved))
		}
		seq := batch.First
		for data := range wire.Each(batch.Values) {
			if v, _ := value.IntType.Decode(data); seq > uint64(len(w.saved)) {
				w.saved = append(w.saved, v.Int())
			}
			seq++
		}
		return nil
	}, func(err *body.Error) {
		receipt := body.Receipt{Err: err}
		if err == nil {
			receipt.Lost = w.givenUp
		} else if err.Code == body.Closed {
			receipt.Final = new(uint64(len(w.saved)))
		}
		done(0, 1, receipt)
	})
}

func (w *world) Ask(question body.Question, done func(body.Answer, *body.Error)) {
	if question.Losses {
		w.request(func() *body.Error { return nil }, func(err *body.Error) { done(body.Answer{Losses: w.ends}, err) })
	}
}

// Follow starts from the value asked for even if it is confirmed, as a lagging replica might.
func (w *world) Follow(request body.Follow, deliver func(record.Chunk), _ func(*body.Error)) body.Subscription {
	w.deliver = deliver
	w.publish(request.Next)
	return w
}

func (w *world) Done(int) {}
func (w *world) Close()   { w.deliver = nil }

// hand puts count more values in the outbox. Each equals its sequence number.
func (w *world) hand(count int) {
	first := uint64(len(w.outbox)) + 1
	for range count {
		w.outbox = append(w.outbox, int64(len(w.outbox))+1)
	}
	w.publish(first)
}

func (w *world) publish(first uint64) {
	chunk := record.Chunk{First: first, Epoch: 1, Time: int64(w.now)}
	for _, n := range w.outbox[first-1:] {
		chunk.Values = wire.AppendBytes(chunk.Values, value.IntType.Append(nil, value.Int(n)))
		chunk.Count++
	}
	if deliver := w.deliver; deliver != nil && chunk.Count > 0 {
		w.After(0, func() { deliver(chunk) })
	}
}

func upTo(n int) []int64 {
	numbers := make([]int64, n)
	for i := range numbers {
		numbers[i] = int64(i + 1)
	}
	return numbers
}

func equal[T comparable](t *testing.T, what string, got, want []T) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func span(first, last uint64) (seqs []uint64) {
	for ; first <= last; first++ {
		seqs = append(seqs, first)
	}
	return seqs
}

// answers lists the results that have been confirmed.
func (w *world) answers() (results []int64) {
	for _, ack := range w.acks {
		for _, data := range ack.Results {
			v, _ := value.IntType.Decode(data)
			results = append(results, v.Int())
		}
	}
	return results
}
