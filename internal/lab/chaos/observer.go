package chaos

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/commands"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/mqttmodel"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// contact is how a client with a token reaches one member.
type contact struct{ name, addr, key string }

// observer loads a Body and records all that can be seen of it. It holds only a token, so it
// works the same whether the faults are ours or come from outside.
type observer struct {
	program *workload.Program
	checker *history.Checker
	token   string
	load    *lab.Load
	// doors is nil unless commands are checked.
	doors *commands.Home

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	// quiet stops the probes, so that the Body can drain.
	quiet atomic.Bool

	mutex   sync.Mutex
	clients []*bodyline.Client
	// entrances holds a client for each host. It starts there, and moves on if it has to.
	entrances []*bodyline.Client
	readers   []*reader
	refusals  refusals
}

// How often each host is asked for its claims, and sent a value that can go through no other.
const askEvery, probeEvery = 300 * time.Millisecond, 100 * time.Millisecond

const retryAfter = 50 * time.Millisecond

func newObserver(ctx context.Context, program *workload.Program, checker *history.Checker, token string) *observer {
	o := &observer{program: program, checker: checker, token: token, load: lab.NewLoad(program.Seed, time.Millisecond)}
	o.ctx, o.cancel = context.WithCancel(ctx)
	return o
}

func (o *observer) connect(c contact, pinned bool) (*bodyline.Client, error) {
	options := bodyline.Options{Addr: c.addr, Key: c.key, Token: o.token}
	if pinned {
		options.Dial = hosts.DialOnly(c.addr)
	}
	client, err := bodyline.Connect(options)
	if err == nil {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.clients = append(o.clients, client)
	}
	return client, err
}

// watch starts recording one host's claims and probing it, until the returned function is called.
// Without a witness, the host is asked with the token.
func (o *observer) watch(c contact, witness *hosts.Witness) (stop func(), err error) {
	entrance, err := o.connect(c, false)
	if err != nil {
		return nil, err
	}
	input := o.program.Components[o.program.Pick(rand.Uint64())].Name
	// Opening something teaches the client the other members, while this one is known to be up.
	if _, err := entrance.Sender(o.ctx, input, bodyline.SenderOptions{}); err != nil {
		return nil, err
	}
	pinned, err := o.connect(c, true)
	if err != nil {
		return nil, err
	}
	if witness == nil {
		// Nobody tells us of restarts, so each claim counts as a new boot's.
		witness = &hosts.Witness{Client: pinned, Checker: o.checker, Boot: rand.Uint64}
	}
	probe := o.checker.Sender(input, c.name)
	sender, err := pinned.Sender(o.ctx, input, bodyline.SenderOptions{
		Timeout: 2 * time.Second, RefuseWhenFull: true,
		OnOutcome: func(out bodyline.Outcome) { probe.Told(int64(out.N), int64(out.N), history.Outcome(out.Outcome)) },
	})
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(o.ctx)
	o.every(ctx, askEvery, func() { _, _ = witness.Ask(ctx) }) // a host that is down claims nothing
	o.every(ctx, probeEvery, func() {
		if !o.quiet.Load() {
			value := probe.Next(lab.Now())
			sender.SendJSON(value.AppendJSON(nil))
		}
	})
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.entrances = append(o.entrances, entrance)
	return stop, nil
}

func (o *observer) every(ctx context.Context, interval time.Duration, do func()) {
	o.running.Go(func() {
		for lab.Sleep(ctx, interval) == nil {
			do()
		}
	})
}

// entrance returns a client that started at any of the hosts.
func (o *observer) entrance() *bodyline.Client {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.entrances[rand.IntN(len(o.entrances))]
}

// start opens every input and output, taps a few connections twice each, and begins the load.
func (o *observer) start(rate float64, random *rand.Rand) error {
	if err := o.load.Add(o.ctx, o.program, o.checker, o); err != nil {
		return err
	}
	for range 3 {
		to := o.program.Components[random.IntN(len(o.program.Components))]
		if len(to.From) == 0 {
			to = o.program.Components[o.program.Outputs[0]]
		}
		from := o.program.Components[to.From[0]].Name
		o.every(o.ctx, retryAfter, func() { o.tap(from, to.Name) })
		o.every(o.ctx, retryAfter, func() { o.tap(from, to.Name) })
	}
	o.read(&reader{output: "errors"}, o.expectNoError)
	o.load.SetRate(rate)
	return nil
}

// follow passes on what a receiver gets, until either it or ctx ends.
func follow(ctx context.Context, receiver *bodyline.Receiver, got func(bodyline.Delivery)) {
	for ctx.Err() == nil {
		d, err := receiver.Next(ctx)
		if err != nil {
			break
		}
		got(d)
		receiver.Ack(d.Seq)
	}
	// The last acknowledgement is not waited for: the next receiver says where it resumes.
	over, cancel := context.WithCancel(ctx)
	cancel()
	_ = receiver.Close(over)
}

func (o *observer) tap(from, to string) {
	receiver, err := o.entrance().Tap(o.ctx, from, to, bodyline.ReceiverOptions{})
	if err != nil {
		return
	}
	tap := o.checker.Tap(from)
	follow(o.ctx, receiver, func(raw bodyline.Delivery) {
		if d, ok := hosts.Delivery(raw).Parse(o.checker); ok {
			tap.Saw(d)
		}
	})
}

// expectNoError judges an entry of the error stream, to which no generated program gives cause. The broker reports there
// what a failover may cost, and hosts the webhooks that they had to refuse.
func (o *observer) expectNoError(d bodyline.Delivery) {
	var failure record.Failure
	_ = json.Unmarshal(d.Value, &failure) // An entry that cannot be read has no excuse.
	if failure.Component == record.BrokerName && (o.doors != nil && o.doors.TakeReport(failure.Cause) || mqttmodel.Excuses(failure.Cause)) ||
		o.refusals.accountsFor(failure) {
		return
	}
	o.checker.Report(history.WrongResult, "a component failed: %.300s", d.Value)
}

// Sender implements lab.Session.
func (o *observer) Sender(ctx context.Context, input string, told func(int64, history.Outcome)) (func([]byte), error) {
	return hosts.Session{Client: o.entrance()}.Sender(ctx, input, told)
}

// reader follows one output, and can be made to stall or to start again through another host.
type reader struct {
	output  string
	stalled atomic.Bool
	hangUp  atomic.Pointer[context.CancelFunc]
}

// Receive implements lab.Session.
func (o *observer) Receive(_ context.Context, output string, got func(lab.Delivery)) error {
	r := &reader{output: output}
	o.readers = append(o.readers, r)
	o.read(r, func(d bodyline.Delivery) { got(hosts.Delivery(d)) })
	return nil
}

func (o *observer) read(r *reader, got func(bodyline.Delivery)) {
	var last uint64
	o.every(o.ctx, retryAfter, func() {
		ctx, hangUp := context.WithCancel(o.ctx)
		defer hangUp()
		r.hangUp.Store(&hangUp)
		receiver, err := o.entrance().Receiver(ctx, r.output, bodyline.ReceiverOptions{After: new(last)})
		if err != nil {
			return
		}
		follow(ctx, receiver, func(d bodyline.Delivery) {
			lab.Await(ctx, time.Hour, func() bool { return !r.stalled.Load() })
			last = d.Seq
			got(d)
		})
	})
}

// drain stops the load, and waits for what is owed.
func (o *observer) drain() {
	o.quiet.Store(true)
	o.load.Drain(o.ctx, lab.Patience)
	// A probe that was being sent just then is owed too, as is a value of unknown outcome that one output has shown.
	_ = lab.Sleep(o.ctx, 2*probeEvery)
	o.load.Drain(o.ctx, history.RecoveryLimit)
}

func (o *observer) close() {
	o.load.SetRate(0)
	o.cancel()
	o.running.Wait()
	for _, client := range o.clients {
		client.Close()
	}
}
