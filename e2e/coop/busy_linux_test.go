package coop

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/client/coop"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/mqttmodel"
	"github.com/hearthnet/bodyline/internal/lab/mqttwire"
)

var (
	townHomes = flag.Int("town-homes", 6, "how many homes, at least 6, go through two faults each and a rollout")
	townSeed  = flag.Uint64("town-seed", 1, "chooses those faults")
)

// busyHome is a server and a Pi, with devices that judge all that they get from either's MQTT broker.
type busyHome struct {
	*house
	name    string
	hosts   []*Device
	devices *mqttwire.Home
}

func (h *busyHome) Report(rule history.Rule, format string, args ...any) {
	h.T.Errorf("%s: %v: %s", h.name, rule, fmt.Sprintf(format, args...))
}

// Barred is never so, since the test does not follow which hosts have a majority.
func (*busyHome) Barred(string) func() bool { return nil }

func (w *town) busyHome(name string) *busyHome {
	h := &busyHome{house: w.house(name), name: name}
	server := h.mains("server").Found(everything, "--mqtt", ":1883")
	h.hosts = []*Device{server, h.mains("pi").Join(server, everything, "--mqtt", ":1883")}
	w.enrol(name, server)
	server.Do("coop", "admit", w.operator)
	server.Do("set", "mqtt-anonymous", "true")
	return h
}

// beginTraffic keeps the visitor, which would lose messages by its own fault, until the faults are over.
func (h *busyHome) beginTraffic(ctx context.Context, running *sync.WaitGroup, over <-chan struct{}) {
	const pace = 250 * time.Millisecond
	model := mqttmodel.NewHome(h, true, 1, 2)
	h.devices = mqttwire.New(model, h, pace, func(context.Context) (string, net.Conn, error) {
		i := rand.IntN(len(h.hosts))
		conn, err := h.Dial(fmt.Sprint(h.Network, ".", 2+i, ":1883"))
		return h.hosts[i].Name, conn, err
	})
	for _, client := range model.Clients {
		running.Go(func() {
			if client == model.Visitor() {
				select {
				case <-over:
				case <-ctx.Done():
				}
			}
			for lab.Sleep(ctx, pace) == nil {
				h.devices.Serve(ctx, client)
			}
		})
	}
}

// strike kills one host or cuts the power of both, and returns what brings them back.
func (h *busyHome) strike(random *rand.Rand) (mend func()) {
	victim := h.hosts[random.IntN(len(h.hosts))]
	switch random.IntN(3) {
	case 0:
		victim.Kill()
		return func() { victim.Run() }
	case 1:
		victim.Kill()
		return func() { victim.Reboot() }
	}
	KillTogether(h.hosts...)
	return func() {
		for _, d := range h.hosts {
			d.Reboot()
		}
	}
}

// requireOnlyExcusedReports reads the error stream with the household's folder.
func (h *busyHome) requireOnlyExcusedReports() {
	unread := h.hosts[0].Traffic().Components["errors"].Unacknowledged
	if unread == 0 {
		return
	}
	for _, failure := range Decode[record.Failure](h.T, h.hosts[0].Do("recv", "errors", "--count", fmt.Sprint(unread))) {
		if failure.Component != record.BrokerName || !mqttmodel.Excuses(failure.Cause) {
			h.T.Errorf("%s reports %+v", h.name, failure)
		}
	}
}

func TestEnrolledHomesGoThroughKillsPowerCutsAndARollout(t *testing.T) {
	w, random := newTown(t), rand.New(rand.NewPCG(*townSeed, 0))
	var homes []*busyHome
	for i := range *townHomes {
		homes = append(homes, w.busyHome(fmt.Sprintf("home%02d", i)))
	}
	rollout := func(source string) []string {
		return w.with("coop", "deploy", Write(t, "street.hcl", source), "--all", "--soak", "1s", "--timeout", "10s")
	}
	Succeed(t, rollout(mqttmodel.Source)...)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	over := make(chan struct{})
	for _, h := range homes {
		h.hosts[0].Await("a margin", hasMargin)
		h.beginTraffic(ctx, &running, over)
	}

	// A sixth of the homes are down at any time, and half-way the co-op is too. The rollout is run again whenever it stops.
	next := mqttmodel.Source + PassOn(1)
	var rolling *Process
	var mends []func()
	for fault, order := 0, random.Perm(len(homes)); fault < 2*len(homes); fault++ {
		if rolling == nil || rolling.HasEnded() {
			rolling = Start(t, rollout(next)...)
		}
		mends = append(mends, homes[order[fault%len(homes)]].strike(random))
		if fault == len(homes) {
			KillTogether(w.Device, w.relay)
			mends = append(mends, func() { RelayOn(w.relay); w.Reboot() })
		}
		for time.Sleep(300 * time.Millisecond); len(mends) > len(homes)/6; mends = mends[1:] {
			mends[0]()
		}
	}
	for _, mend := range mends {
		mend()
	}
	rolling.Stop()
	for _, h := range homes {
		h.hosts[0].Await("a margin", hasMargin)
	}

	// The operator dismisses only the broker's reports, which the end checks one by one. All else must clear itself.
	dismissed := map[string]bool{}
	Eventually(t, "every home well", func() bool {
		well := true
		for _, b := range w.list() {
			health, ill := b.Health()
			if well = well && !ill; slices.ContainsFunc(b.Troubles, func(t api.Trouble) bool { return t.Component == record.BrokerName }) {
				t.Log(b.Name(), health)
				Succeed(t, w.with("dismiss", record.BrokerName, "--home", b.Name())...)
				dismissed[b.Name()] = true
			}
		}
		return well
	})
	Succeed(t, rollout(next)...)
	if l := w.list(); len(l) != len(homes) || slices.ContainsFunc(l, func(b coop.Body) bool { return b.Text != api.TextDigest(next, nil) }) {
		t.Errorf("after the rollout, the list is %+v", l)
	}
	close(over)
	acknowledged := make([]int, len(homes))
	var finishing sync.WaitGroup
	for i, h := range homes {
		finishing.Go(func() { acknowledged[i] = h.devices.Finish(ctx, t.Failed) })
	}
	finishing.Wait()
	stop()
	for _, h := range homes {
		h.requireOnlyExcusedReports()
	}
	if t.Log(len(dismissed), "homes needed a dismissal, and each device had at least", slices.Min(acknowledged), "messages acknowledged"); slices.Min(acknowledged) == 0 {
		t.Error("a home had no traffic")
	}

	homes[1].hosts[1].Kill()
	KillTogether(homes[3].hosts...)
	w.awaitVisits(homes[1].name, homes[3].name)
}
