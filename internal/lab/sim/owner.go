package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// settleLimit is how long a Body without faults may take to put everything in order.
const settleLimit = 60 * time.Second

// tell plays a story from the founding of the Body to the last delivery.
func (w *world) tell(s story) {
	if w.drawHabits(); w.order != nil {
		w.order.tell()
		return
	}
	w.withDevices = w.withDevices || slices.ContainsFunc(timeStories, func(other story) bool { return other.name == s.name })
	w.found(w.drawOffers(s.hosts, s.storers))
	for range w.crowd {
		w.addNeighbour()
	}
	if s.storers == 0 && w.oneIn(8) {
		w.decline(pick(&w.timeline, w.machines...))
	}
	// Under the lax rule fewer waits after a reboot are excused, so half of the seeds keep to it.
	if w.lax {
		w.choose(view.Settings{LaxRollCall: true})
	}
	w.startClients()
	w.wait(w.between(200*ms, time.Second))
	if s.play(w); !w.outsidePromises {
		w.finish()
	}
	for _, n := range w.neighbours {
		n.finish()
	}
}

func (w *world) found(offers [][]string) {
	w.drawProgram(slices.Contains(offers[0], view.Storage))
	w.checker = history.New(w.workload)
	w.every(50*ms, w.tendNetwork)
	w.every(400*ms, w.survey)
	w.build(offers)
}

// drawOffers equips the first hosts so that the whole program can run. Zero means any number.
func (w *world) drawOffers(hosts, storers int) [][]string {
	if hosts == 0 {
		hosts = pick(&w.timeline, 3, 3, 3, 4, 4, 5, 5, 6, 7, 8)
	}
	if storers == 0 {
		storers = pick(&w.timeline, 3, 3, hosts, hosts, w.random.IntN(hosts+1), w.random.IntN(3))
	}
	offers := make([][]string, hosts)
	for i := range max(storers, 0) {
		offers[i] = []string{view.Storage}
	}
	for _, capability := range append([]string{"display", "sensor"}, workload.CustomCapabilities...) {
		for n, i := range w.random.Perm(hosts) {
			if n == 0 || w.oneIn(2) {
				offers[i] = append(offers[i], capability)
			}
		}
	}
	return offers
}

func (w *world) newMachine(offers []string) *machine {
	name := fmt.Sprint("host", len(w.machines)+1)
	m := &machine{world: w, number: len(w.machines), name: name, offers: offers, place: w.drawPlace(offers), drive: w.newDrive()}
	m.clock.origin, m.release = dawn, release{installed: thisRelease, allows: thisRelease}
	if !w.foundedOld || w.mixed { // in a mixed world, the version may rise before it has joined
		m.install(nextRelease)
	}
	if m.identify(); w.main != nil {
		m.moveIn()
	}
	w.machines = append(w.machines, m)
	w.checker.Offers(name, offers...)
	w.trace(name, "offers", offers)
	return m
}

func (m *machine) member() view.Member {
	return view.Member{Name: m.name, Key: m.key, Offers: m.offers, Addrs: m.addrs(), Newest: m.installed}
}

func (w *world) build(offers [][]string) {
	founder := w.newMachine(offers[0])
	tuning := w.tuning
	tuning.Newest = founder.installed
	view, err := body.Found(*founder.drive.storage(), tuning, founder.member(), w.random.Uint64(), dawn, nil)
	w.must(err)
	founder.view, founder.sound, w.newest = view, []uint64{0}, view
	if w.order != nil {
		w.order.founded = founder.drive.state
	}
	founder.start()
	for _, offer := range offers[1:] {
		w.join(offer, func() {})
	}
	if w.order != nil {
		w.order.subscribe()
	}
	w.deploy()
	w.settle()
	w.takeBackups()
}

// join adds a new machine to the Body.
func (w *world) join(offers []string, then func()) *machine {
	m := w.newMachine(offers)
	w.admit(m, then)
	return m
}

func (w *world) admit(m *machine, then func()) {
	secret := ident.Sum(m.key[:])
	w.chores++
	w.command(record.Command{Invite: &view.Invite{Secret: secret, Expires: math.MaxInt64, Remote: m.remote, Issuer: w.inviter}}, func(record.Result) {
		w.command(record.Command{Join: &record.Join{Secret: secret, Member: m.member()}}, func(record.Result) {
			w.insist(func(p *process, done func() bool) {
				if view := p.member.View(); view.MemberByKey(m.key) != nil && done() {
					chain, err := p.admission.Extend(p.private, view.Body, view.MemberByKey(m.key))
					w.must(err)
					m.view, m.admission = view, chain.Trimmed(view)
					w.chores--
					w.after(w.about(20*ms), m.start)
					then()
				}
			})
		})
	})
}

// replace adds a machine like old, and then retires old.
func (w *world) replace(old *machine) *machine {
	old.retiring = true
	w.review()
	return w.join(old.offers, func() {
		w.chores++
		w.retire(old)
	})
}

func (w *world) retire(old *machine) {
	// A repeat is rejected if the first attempt has already had its effect.
	w.attempt(record.Command{Retire: &record.Retire{Name: old.name, KeepThree: !w.scarce}}, func(_ record.Result, err *body.Error) {
		// A hub stays until its heir runs. The chore is still open, so a refusal that lasts fails the run.
		mayBeHub := len(w.result.Faults) > 0 || slices.ContainsFunc(w.machines, func(m *machine) bool { return m.dialsOut })
		if err != nil && mayBeHub && strings.Contains(err.Reason, "could not reach each other") {
			w.after(500*ms, func() { w.retire(old) })
		} else if w.chores--; err != nil && !strings.HasPrefix(err.Reason, "no member is named") {
			w.fail("%s cannot retire: %v", old.name, err)
		}
	})
}

// deploy makes the next revision the Body's program. Revisions differ by a branch without data.
func (w *world) deploy() {
	deploy := &record.Deploy{Program: w.compile(w.revision)}
	w.revision++
	for revision := range w.revision + 8 { // a slow attempt may arrive after later revisions
		deploy.Discard = append(deploy.Discard, fmt.Sprint("never_", revision), fmt.Sprint("spare_", revision))
	}
	w.chores++
	w.command(record.Command{Deploy: deploy}, func(record.Result) { w.chores-- })
}

func (w *world) startClients() {
	components := w.workload.Components
	for _, input := range w.workload.Inputs {
		w.startSender(components[input].Name, nil)
	}
	for range w.random.IntN(3) {
		w.startSender(components[pick(&w.timeline, w.workload.Inputs...)].Name, pick(&w.timeline, w.machines...))
	}
	for _, output := range w.workload.Outputs {
		w.readOutput(components[output].Name)
	}
	for range w.random.IntN(3) {
		w.startTap(pick(&w.timeline, components...))
	}
	if w.withDevices {
		w.watchDevices()
	}
	w.await("the senders to open", settleLimit, func() bool {
		return !slices.ContainsFunc(w.senders, func(s *sender) bool { return s.pipeline == nil })
	})
	w.review()
}

// survey asks every host what it believes.
func (w *world) survey() {
	for _, m := range w.machines {
		if m.running() {
			w.observe(m.process)
		}
	}
	w.awaitCopies()
	w.followReboots()
	w.checker.Tick(w.now)
	w.requireProgress()
	w.check()
}

// settle waits until the Body has made up for all past faults. None may be in force.
func (w *world) settle() {
	steady := 0
	w.awaitUnderLoad("the Body to settle", func() bool {
		if steady++; w.chores > 0 || !w.settled() {
			steady = 0
		}
		return steady > 4
	})
	w.harmed = false
	for _, m := range w.machines {
		if member := w.newest.MemberByKey(m.key); member != nil && !m.gone {
			m.sound, m.suspect = append(m.sound, member.ReplicaBoot), false
		} else {
			m.leave()
		}
	}
}

// recover waits for every output that can flow to do so. The checker bounds how long that takes.
func (w *world) recover() {
	began := w.now
	w.await("the outputs to flow", settleLimit, func() bool {
		if w.recovery == nil {
			return true
		}
		if w.now > began+settleLimit/2 {
			w.recovery.Overrun(w.now) // the checker allows for any backlog that keeps coming
		}
		_, flowing := w.recovery.Took()
		return flowing
	})
}

// finish requires that the healed Body flows, settles, and delivers all that it owes.
func (w *world) finish() {
	w.recover()
	w.settle()
	w.recover()
	w.draining = true
	w.review()
	w.await("saved values to arrive", settleLimit, w.owesNothing)
	w.await("every replica to be fit", settleLimit, func() bool {
		return !slices.ContainsFunc(w.members(), func(m *machine) bool { return m.running() && len(m.process.member.Status().Unfit) > 0 })
	})
	var answer body.Answer
	var saves time.Duration
	for quiet, deadline := 0, w.now+settleLimit; quiet < 2; quiet++ {
		if answer = w.ask(body.Question{History: true, Losses: true, Traffic: true}); !w.devicesIdle(answer) {
			quiet = -1
		}
		if saves = max(saves, w.savesOwed(answer)); w.now > deadline+saves {
			w.fail("stuck: %d readings arrived and %d timers fired; traffic is %+v", len(w.devices.metered), len(w.devices.rung), answer.Traffic)
		}
		w.wait(500 * ms)
	}
	w.must(record.Verify(w.newest.Body, answer.History))
	w.reportLosses(answer)
	w.result.Forwarded = w.forwardings(answer.History)
	if w.checker.Finish().Delivered == 0 {
		w.fail("nothing was delivered")
	}
	w.check()
}

func (w *world) owesNothing() bool {
	return w.checker.Outstanding() == 0 && !slices.ContainsFunc(w.senders, func(s *sender) bool { return s.told < s.last })
}

func (w *world) ask(question body.Question) (answer body.Answer) {
	answered := false
	w.insist(func(p *process, done func() bool) {
		p.member.Ask(question, func(a body.Answer, err *body.Error) {
			if err == nil && done() {
				answer, answered = a, true
			}
		})
	})
	w.await("an answer", settleLimit, func() bool { return answered })
	return answer
}
