package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/address"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var addressSeeds = flag.Uint64("address-seeds", 4, "how many seeds of each story to play with one address")

// segment is the network on which a world's hosts share one address. No fault parts a host from it.
type segment struct {
	*world
	setting view.Address
	kernels []*kernel
	// stranger is set while another device has the address.
	stranger bool
	// cached is where a lamp would connect, and lamp where it thinks it is connected.
	cached, lamp *kernel
	takings      int
}

// kernel is a process's share of its machine's.
type kernel struct {
	*segment
	process *process
	listens bool
	// It has the address from takenAt to expiry.
	takenAt, expiry time.Duration
}

func (k *kernel) has() bool { return !k.process.dead && k.now < k.expiry }

// overlap bounds how long a host may go on renewing an address that another has taken. It must first notice its own loss.
const overlap = 5 * time.Second

func (k *kernel) Do(duty address.Duty) {
	if k.listens = duty.Listens; !duty.Holds {
		k.expiry = 0
	}
	if duty.Renew {
		if !k.has() {
			k.takenAt = k.now
			k.takings++
		}
		if k.expiry = k.now + address.Lifetime; k.stranger {
			k.fail("address: %s has taken a stranger's", k.process.name)
		}
	}
	if duty.Probe && k.stranger {
		k.hear("stranger")
	}
	for _, other := range k.kernels {
		switch {
		case other == k:
		case duty.Renew && other.has() && k.now-max(k.takenAt, other.takenAt) > overlap:
			k.fail("address: %s and %s both keep it", k.process.name, other.process.name)
		case duty.Probe && other.has():
			k.hear(other.process.name)
		case duty.Announce && k.random.IntN(10) > 0:
			other.hear(k.process.name)
		}
	}
	if duty.Announce && k.random.IntN(10) > 0 {
		k.cached = k
	}
	if duty.Reset && k.cached == k && k.random.IntN(10) > 0 {
		k.lamp = k
	}
}

func (k *kernel) hear(hardware string) {
	k.after(ms, func() {
		if k.listens {
			k.process.do(func() { k.process.member.Address().Claimed(hardware) })
		}
	})
}

// tend gives each new process its kernel, and lets a former owner's kernel mislead the lamp.
func (s *segment) tend() {
	s.kernels = slices.DeleteFunc(s.kernels, func(k *kernel) bool { return k.process.dead })
	for _, m := range s.machines {
		if p := m.process; p != nil && !p.dead && !slices.ContainsFunc(s.kernels, func(k *kernel) bool { return k.process == p }) {
			k := &kernel{segment: s, process: p}
			s.kernels = append(s.kernels, k)
			p.do(func() {
				p.member.Address().Attach(k)
				p.member.Address().Fit(address.Fitness{For: s.setting, Hardware: p.name})
			})
		}
	}
	if owners := s.owners(); len(owners) > 1 && s.random.IntN(10) == 0 {
		s.cached = pick(&s.timeline, owners...)
	}
	s.after(20*ms, s.tend)
}

func (s *segment) owners() []*kernel { return filter(s.kernels, (*kernel).has) }

func (s *segment) serves() bool {
	return s.lamp != nil && s.lamp == s.cached && s.lamp.has() && s.lamp.process.running() && s.lamp.process.member.Status().Majority
}

// withAddress plays a story, at first with a stranger at the address. Afterwards one host must have it, and keep it.
func (w *world) withAddress(play func(*segment)) {
	s := &segment{world: w, setting: view.Address{IP: "192.0.2.50/24"}, stranger: true}
	settings, saved := w.newest.Settings, false
	settings.Address = s.setting
	w.command(record.Command{Settings: &settings}, func(record.Result) { saved = true })
	s.tend()
	w.watchFor(time.Minute, func() bool { return saved })
	w.after(w.between(2*time.Second, 8*time.Second), func() { s.stranger = false })
	play(s)
	w.settle()
	if !w.watchFor(30*time.Second, func() bool { return s.serves() && len(s.owners()) == 1 }) {
		w.fail("address: the lamp is not served in the end; %d hosts have it", len(s.owners()))
	}
	takings, epoch := s.takings, w.newest.Plan.Epoch
	if w.wait(2 * address.Lifetime); (s.takings != takings || !s.serves()) && w.newest.Plan.Epoch == epoch {
		w.fail("address: it moved without cause")
	}
}

func playWithAddress(t *testing.T, name string, play func(*segment, story)) {
	t.Parallel()
	for seed := range *addressSeeds {
		result := runStory(Config{Seed: seed, Story: name}, func(w *world) story {
			s := w.chooseStory()
			return story{s.name, s.hosts, s.storers, func(w *world) { w.withAddress(func(net *segment) { play(net, s) }) }}
		})
		if result.Failure != "" {
			t.Errorf("seed %d: %s", seed, result.Failure)
		}
		if testkit.Short() {
			return
		}
	}
}

func TestOneHostEndsUpWithTheAddress(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for _, name := range []string{"chaos", "churn", "power-cuts", "long-pause"} {
		t.Run(name, func(t *testing.T) { playWithAddress(t, name, func(net *segment, s story) { s.play(net.world) }) })
	}
}

func TestTheAddressLeavesALostHost(t *testing.T) {
	testkit.Long(t)
	playWithAddress(t, "long-pause", func(s *segment, _ story) {
		for _, lose := range []func(*machine) heal{s.kill, s.handOver, func(m *machine) heal { return s.split(m) }, func(m *machine) heal { return s.pause(m, false) }} {
			if s.settle(); !s.watchFor(30*time.Second, s.serves) {
				s.fail("address: nobody has taken it")
				return
			}
			former := s.lamp
			if holders := s.newest.Holders; len(holders.Voters) < 3 {
				return
			}
			mend := lose(former.process.machine)
			if !s.watchFor(5*time.Second, func() bool { return s.serves() && s.lamp != former }) {
				s.fail("address: it has not left %s in time", former.process.name)
			}
			if s.wait(overlap + address.Lifetime); former.has() {
				s.fail("address: %s still has it", former.process.name)
			}
			mend()
		}
	})
}
