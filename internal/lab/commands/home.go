package commands

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

const (
	cameraName, pressTopic, pictureTopic = "camera", "press", "picture"
	pictureBytes                         = 24 << 10
	// A phone or the camera sends this often, on average.
	sendEvery = 500 * time.Millisecond
	// patience is for clients that have given up a connection, and for reports that are gathered.
	patience = 45 * time.Second
	// listed is the most verdicts of one kind that are given in full.
	listed = 5
)

// Home has the clients, their links and the judge.
type Home struct {
	random        *rand.Rand
	phones, locks []role
	judge         *judge

	links   []*link
	running sync.WaitGroup
	// Each of these ends a stage: the links' faults, the sending, and the clients.
	heal, hush, end context.CancelFunc
}

// NewHome has a phone and a lock for each library and kind of session, and the seed decides the rest.
func NewHome(seed uint64) *Home {
	h := &Home{random: rand.New(rand.NewPCG(seed, 0x6c6f636b73))}
	for _, inNode := range []bool{false, true} {
		for _, clean := range []bool{false, true} {
			draw := func(name string, number int, qos byte) role {
				r := role{Name: fmt.Sprint(name, number), Clean: clean, QoS: qos, Version: 4, KeepAlive: []int{3, 5, 15}[h.random.IntN(3)], inNode: inNode}
				if inNode {
					r.Version += h.random.IntN(2)
				}
				return r
			}
			phone := draw("phone", len(h.phones), 1+byte(h.random.IntN(2)))
			if h.random.IntN(2) == 0 { // A broker dates repeats by the replies to its deliveries.
				phone.Topics = []string{pictureTopic}
			}
			h.phones = append(h.phones, phone)
			for _, qos := range []byte{1, 2 * byte(h.random.IntN(2))} {
				lock := draw("door", len(h.locks), qos)
				lock.Topics, lock.delay = []string{lock.Name, pictureTopic}, time.Duration(h.random.IntN(2))*300*time.Millisecond
				h.locks = append(h.locks, lock)
			}
		}
	}
	h.judge = newJudge(h.locks)
	return h
}

// String lists the phones, which verdicts only name.
func (h *Home) String() string { return fmt.Sprint(h.phones) }

// Source is the program. Each lock has an output and a topic of its own name.
func (h *Home) Source() string {
	source := fmt.Sprintf("\nmqtt_in \"presses\" {\n  topic = %q\n  payload = string\n}\n", pressTopic)
	for _, lock := range h.locks {
		from := "presses"
		if lock.delay > 0 {
			from = lock.Name + "_wait"
			source += fmt.Sprintf("\ndelay %q {\n  from = presses\n  for = %q\n}\n", from, lock.delay)
		}
		source += fmt.Sprintf("\nmqtt_out %[1]q {\n  from = %[2]s\n  topic = %[1]q\n  qos = 2\n  expiry = %[3]q\n}\n", lock.Name, from, expiry)
	}
	return source
}

// Begin starts the clients, which last until ctx ends. Each of their connections goes to the host that choose names.
func (h *Home) Begin(ctx context.Context, choose func() (host, addr string)) error {
	ctx, h.end = context.WithCancel(ctx)
	sending, hush := context.WithCancel(ctx)
	suffering, heal := context.WithCancel(ctx)
	h.hush, h.heal = hush, heal
	senders := append(slices.Clone(h.phones), role{Name: cameraName, QoS: 1, Version: 4, KeepAlive: 5})
	publishers, err := h.connect(ctx, slices.Concat(senders, h.locks), choose)
	if err != nil {
		return err
	}
	// A picture is owed only to those who have subscribed, and a command that nobody hears shows less.
	if !lab.Await(ctx, patience, h.haveSubscribed) {
		return errors.New("the locks could not subscribe")
	}
	for _, sender := range senders {
		random := rand.New(rand.NewPCG(h.random.Uint64(), 0))
		h.running.Go(func() { send(sending, sender.Name, publishers[sender.Name], random) })
	}
	for _, l := range h.links {
		random := rand.New(rand.NewPCG(h.random.Uint64(), 0))
		h.running.Go(func() { l.suffer(suffering, random) })
	}
	return nil
}

func (h *Home) connect(ctx context.Context, roles []role, choose func() (host, addr string)) (map[string]publisher, error) {
	publishers := map[string]publisher{}
	var inNode []role
	for _, r := range roles {
		port, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		l := &link{name: r.Name, judge: h.judge, choose: choose, port: port}
		h.links, r.Addr = append(h.links, l), port.Addr().String()
		h.running.Go(func() { l.serve(ctx, &h.running) })
		if r.inNode {
			inNode = append(inNode, r)
		} else {
			publishers[r.Name] = startPaho(ctx, r, h.heard)
		}
	}
	publisherOf, err := startNode(ctx, &h.running, inNode, h.heard)
	if err != nil {
		return nil, err
	}
	for _, r := range inNode {
		publishers[r.Name] = publisherOf(r.Name)
	}
	return publishers, nil
}

func (h *Home) haveSubscribed() (all bool) {
	h.judge.note(func() {
		all = !slices.ContainsFunc(h.judge.locks, func(l *lockRecord) bool { return !l.subscribed })
	})
	return all
}

func send(ctx context.Context, name string, publish publisher, random *rand.Rand) {
	for lab.Sleep(ctx, time.Millisecond+time.Duration(random.Int64N(int64(2*sendEvery)))) == nil {
		if label := labelOf(name, lab.Now()); isPicture(label) {
			publish(pictureTopic, label+strings.Repeat("x", random.IntN(pictureBytes)))
		} else {
			publish(pressTopic, label)
		}
	}
}

func (h *Home) heard(client, payload string) {
	h.judge.note(func() {
		if lock := h.judge.lock(client); lock != nil {
			lock.acted[labels.FindString(payload)] = lab.Now()
		}
	})
}

// Paused says that a host has not run in this time, by lab.Now.
func (h *Home) Paused(host string, from, until time.Duration) {
	h.judge.note(func() { h.judge.pauses = append(h.judge.pauses, pause{host, from, until}) })
}

// TakeReport is for each report of the broker's. It reports whether that is about this home, and so is judged here.
func (h *Home) TakeReport(report string) bool { return h.judge.takeReport(report, lab.Now()) }

// deafSince names a lock that has not acted on a command which some phone has sent since a time, if there is one.
func (h *Home) deafSince(since time.Duration) (complaint string) {
	h.judge.note(func() {
		for _, l := range h.judge.locks {
			heard := map[string]bool{}
			for label := range l.acted {
				if sendingTime(label) > since {
					heard[labels.FindStringSubmatch(label)[1]] = true
				}
			}
			if i := slices.IndexFunc(h.phones, func(phone role) bool { return !heard[phone.Name] }); i >= 0 {
				complaint = fmt.Sprintf("%v acts on no fresh command of %v", l.role, h.phones[i])
			}
		}
	})
	return complaint
}

// Finish heals the links, once the Body is whole. It requires that fresh commands act, and then judges all.
func (h *Home) Finish(ctx context.Context, checker *history.Checker) *Tally {
	h.heal()
	healed := lab.Now()
	if !lab.Await(ctx, patience, func() bool { return h.deafSince(healed) == "" }) {
		checker.Report(history.Stuck, "%s", h.deafSince(healed))
	}
	h.hush()
	_ = lab.Sleep(ctx, expiry)
	lab.Await(ctx, patience, func() bool { _, _, vanished := h.judge.verdicts(); return len(vanished) == 0 })
	tally, late, vanished := h.judge.verdicts()
	h.end()
	h.running.Wait()
	for rule, verdicts := range map[history.Rule][]string{history.LateCommand: late, history.EffectLost: vanished} {
		for i := range min(len(verdicts), listed) {
			checker.Report(rule, "%s (one of %d)", verdicts[i*len(verdicts)/min(len(verdicts), listed)], len(verdicts))
		}
	}
	return &tally
}
