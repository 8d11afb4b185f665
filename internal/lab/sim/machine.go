package sim

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/admission"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/divergence"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shield"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/edge"
	"github.com/hearthnet/bodyline/internal/host/hardware"
	"github.com/hearthnet/bodyline/internal/host/schedule"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// machine is a computer with a host's folder on it. It outlasts its processes.
type machine struct {
	// alter, if set, changes each message that it sends.
	alter func(to ident.Key, message []byte) []byte

	*world
	number int
	name   string
	key    ident.Key
	// private signs for those that it invites, and admission is its own inviter's word.
	private   *ecdsa.PrivateKey
	admission admission.Chain
	offers    []string
	place
	links []*link
	clock clock
	drive *drive
	// mimics is the machine whose hardware this one cannot be told from, if any.
	mimics *machine
	// view is the one in the identity folder.
	view *view.View
	// marker is the count of syncs that the machine remembers until it loses power.
	marker uint64
	// watched is set while the marker shows the drive to be current, and rebooted from when it did not
	// until the host says that its replica is cleared.
	watched, rebooted bool
	// partedFrom has the members that were up at its last farewell, if nothing else makes it count as rebooted.
	partedFrom []view.MemberID
	// sound holds the boots since the drive last lost anything. Their replicas are intact.
	sound []uint64
	// suspect is set while the host has reason to give up its replica id, and restart for that.
	suspect bool
	// restartingUntil ends the time in which it may be silent because it has found that its state differs.
	restartingUntil time.Duration
	// backup is an image of the drive, taken some time ago.
	backup backup

	process *process
	// down, asleep and shaky count the faults that keep it off, paused, or unfit to rely on.
	down, asleep, shaky int
	// retiring is set once the owner has asked it to leave the Body, and gone once it has.
	retiring, gone bool
	// declines is set if its host does not want to hold.
	declines bool
	// battery is set on a laptop.
	battery bool
	// cloned is set while another machine has the same key.
	cloned bool
	estate estate

	release
	tenancy
	// loop and diskBytes, which is 0 for a disk without limit, are the whole computer's.
	loop      *loop
	diskBytes int
}

type backup struct {
	files
	view *view.View
}

func (m *machine) running() bool { return m.process != nil && !m.process.paused && !m.process.dead }

// signs returns what the host can read of its hardware. Some of that comes and goes.
func (m *machine) signs() hardware.Signs {
	serial := fmt.Sprint(cmp.Or(m.mimics, m).number)
	signs := hardware.Signs{"network": {serial}}
	if m.drive.syncs%2 == 0 {
		signs["board"], signs["network"] = []string{serial}, []string{serial, "second " + serial}
	}
	return signs
}

// process is one boot of a Member, and its Env. It does what package host does for a real one.
type process struct {
	*machine
	member    *body.Member
	edges     *edge.Edges
	condition body.Condition
	task      schedule.Task
	// ends holds its sessions, and channels those that the member has been told of.
	ends     []*end
	channels map[ident.Key]*end
	proofs   map[*machine]proving
	diskless bool
	declared declaration
	// shown is the last view whose plan the checker has seen from here.
	shown *view.View
	// keptTime is the Clock.Term of the last plan that it took part in.
	keptTime uint64
	// copied is how much of a copy of the state it had at the last survey.
	copied int64

	wave *wave

	dead, paused bool
	// held is what has come due, off the loop, during a pause.
	held []func()
	// posted is when the last posted function runs.
	posted time.Duration
}

// start boots the machine, unless something keeps it off.
func (m *machine) start() {
	if m.process != nil || m.down > 0 || m.gone || m.view == nil {
		return
	}
	p := &process{machine: m, diskless: m.cannotOpen(), proofs: map[*machine]proving{}, channels: map[ident.Key]*end{}}
	p.task.Owner = p
	config := body.Config{Key: m.key, Opener: m.opener(), View: m.view, Load: m.load, Tuning: m.tuning}
	m.drawRelease()
	config.Tuning.DiskScale, config.Tuning.Newest, config.Needs = diskScale, m.installed, m.needs
	config.Tuning.ReadableRemote = m.readableRemote && m.installed == thisRelease
	if p.diskless {
		config.NoStorage = errFull.Error()
	} else {
		m.drive.recognise(m.signs())
		if !m.watched {
			m.drive.reboot, m.watched, m.rebooted = disk.NextReboot(m.drive.reboot, m.random.Uint64(), false), true, true
			m.partedFrom = nil
		}
		config.Storage = m.drive.storage()
	}
	m.process, p.condition = p, body.Condition{Addrs: m.addrs(), Declines: m.declines, Battery: m.battery, Full: p.diskless, Shared: m.shared}
	m.trace(m.name, "starts")
	var err error
	if p.member, err = body.New(config, p); err != nil {
		p.Restart(err)
		return
	}
	m.sound = append(m.sound, p.member.Self().Boot)
	p.edges = edge.New(edge.Config{Member: p.member, Env: p, Resources: p.resources(), Devices: devices{p}, Lasting: lasting{devices{p}}, Unable: func(reasons map[string]string) {
		p.condition.Unable = reasons
		p.member.SetCondition(p.condition)
	}})
	p.inherit()
	p.paused = m.asleep > 0
	p.do(func() { p.member.SetCondition(p.condition) })
	p.Changed()
	m.review()
}

// stop ends the process at once. The kernel closes its connections, unless the power went.
func (m *machine) stop(powerCut bool) {
	if p := m.process; p != nil {
		m.trace(m.name, "stops; power cut:", powerCut)
		for len(p.ends) > 0 {
			m.hangUp(p.ends[0], !powerCut)
		}
		p.dead, m.process = true, nil
	}
	m.marker, m.estate = max(m.marker, m.drive.syncs), estate{}
	if m.drive.crash(); powerCut {
		m.marker, m.watched = 0, false
		m.drive.crashBlobs()
	}
}

func (m *machine) resume() {
	p := m.process
	if p == nil || !p.paused || m.asleep > 0 {
		return
	}
	p.paused = false
	for _, e := range slices.Clone(p.ends) {
		m.poll(e)
	}
	held := p.held
	p.held = nil
	for _, f := range held {
		f()
	}
	p.do(func() {})
}

// aside runs f whenever the process is running, as a goroutine other than the loop would.
func (p *process) aside(f func()) {
	switch {
	case p.dead:
	case p.paused:
		p.held = append(p.held, f)
	default:
		f()
	}
}

func (p *process) endTo(key ident.Key) *end {
	if i := slices.IndexFunc(p.ends, func(e *end) bool { return e.peer.process.key == key }); i >= 0 {
		return p.ends[i]
	}
	return nil
}

func (p *process) awaitsBulk() bool {
	return slices.ContainsFunc(p.ends, func(e *end) bool { return len(e.bulk.packets) > 0 })
}

// wants reports whether the transport lets a host in.
func (p *process) wants(key ident.Key) bool {
	view := p.member.View()
	return view.MemberByKey(key) != nil || slices.Contains(p.member.Former(), key)
}

// Now implements body.Env.
func (p *process) Now() time.Duration { return time.Hour + p.clock.monotonic(p.now) }

// Wall implements body.Env.
func (p *process) Wall() time.Time { return p.clock.wall(p.now) }

// Random implements body.Env.
func (p *process) Random() uint64 { return p.random.Uint64() }

// Send implements body.Env.
func (p *process) Send(to ident.Key, message []byte, lane wire.Lane) {
	if to == stranger {
		p.checker.Report(history.Intruder, "%s sent a message to a stranger", p.name)
	}
	if p.alter != nil {
		message = p.alter(to, message)
	}
	if e := p.channels[to]; e != nil {
		p.watchSecrets(e.peer.process.machine, message)
		p.sendLater(e, wire.Tighten(message), lane)
	}
}

// RoundTrip implements body.Env.
func (p *process) RoundTrip(to ident.Key) time.Duration {
	if e := p.endTo(to); e != nil {
		return e.RoundTrip()
	}
	return 0
}

// Connected implements body.Env.
func (p *process) Connected(to ident.Key) (time.Duration, bool) {
	if e := p.endTo(to); e != nil {
		return p.Now() - e.openedAt, true
	}
	return 0, false
}

// Unsent implements body.Env. Only pieces wait for room in a socket.
func (p *process) Unsent(to ident.Key, lane wire.Lane) int {
	if e := p.endTo(to); e != nil && lane == wire.Pieces {
		return e.peer.unsentBytes()
	}
	return 0
}

// Go implements body.Env. Only work that uses the drive takes as long as that does, and on a stalled one
// it does not finish until that mends.
func (p *process) Go(work, then func()) {
	delay := p.drive.delay()
	queued := min(delay, p.about(2*ms))
	p.after(queued, func() {
		p.aside(func() {
			uses := p.drive.uses
			if work(); p.drive.uses == uses {
				delay = queued
			}
			finish := func() { p.after(delay-queued+p.about(ms/2), func() { p.Post(then) }) }
			if (p.drive.stalled || p.drive.stateStalled) && p.drive.uses != uses {
				p.drive.blocked = append(p.drive.blocked, finish)
			} else {
				finish()
			}
		})
	})
}

// Post implements body.Env.
func (p *process) Post(f func()) {
	p.posted = max(p.posted, p.now+p.about(ms/20))
	p.After(p.posted-p.now, f)
}

// After implements edge.Env.
func (p *process) After(d time.Duration, f func()) {
	due := p.Now() + d
	p.after(d, func() {
		p.do(func() {
			if early := due - p.Now(); early > 0 { // the clock stood still meanwhile
				p.After(early, f)
			} else {
				f()
			}
		})
	})
}

// Changed implements body.Env.
func (p *process) Changed() {
	p.Post(func() {
		p.edges.Changed()
		p.observe(p)
		p.checkVersion()
		view := p.member.View()
		p.After(p.about(5*ms), func() {
			if view.Height > p.view.Height {
				p.view = view
			}
		})
	})
}

// Restart implements body.Env.
func (p *process) Restart(err error) {
	p.trace(p.name, "asks to restart:", err)
	damaged := errors.Is(err, disk.ErrDamaged) && p.drive.damaged
	if tooNew, is := errors.AsType[version.TooNew](err); is && p.installed < tooNew.Needed {
		p.needs = tooNew.Needed
	} else if !damaged && errors.Is(err, disk.ErrDamaged) {
		p.fail("%s: %s has lost its copy on a sound disk, and restarted: %v", history.Missing, p.name, err)
	} else if !damaged && !errors.Is(err, errFull) && !errors.Is(err, errReadFailed) && !errors.Is(err, errSyncFailed) && (err != nil || !p.suspect) {
		p.fail("%s restarted: %v", p.name, err)
	}
	p.dead = true
	p.after(0, func() {
		if p.process != p {
			return
		}
		left := p.bequeath()
		p.stop(false)
		if p.estate = left; damaged {
			p.drive.erase()
		}
		p.after(p.about(20*ms), p.start)
	})
}

// Log implements body.Env.
func (p *process) Log(message string, attrs ...any) {
	p.trace(p.name, message, attrs)
	if message == divergence.Differs {
		p.restartingUntil = p.now + history.RecoveryLimit
	}
	if message == divergence.Differs && !p.suspect && !p.outsidePromises {
		p.fail("%s rejected a committed record: %v", p.name, attrs)
	}
	if message == shield.Bug {
		p.fail("%s panicked: %v", p.name, attrs)
	}
	p.stir(p.machine)
	if strings.HasSuffix(message, "from the calendars") {
		p.noteGuess()
	}
}

// devices runs a process's sources and effects.
type devices struct{ *process }

// Go implements edge.Devices.
func (d devices) Go(work func(context.Context), then func()) func() {
	d.after(d.about(2*ms), func() {
		d.aside(func() {
			work(context.Background())
			d.After(d.about(2*ms), then)
		})
	})
	return func() {}
}
