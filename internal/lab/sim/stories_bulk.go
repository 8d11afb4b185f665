package sim

import (
	"encoding/base64"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/workload"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// The story of large values is to scale: they are 1/64 of the largest, and each takes the slowest links
// longer to carry than recovery may take.
const (
	bulkStory = "large-values"
	// In unevenStory only one holder's links may be the slowest, so the others could leave it behind.
	unevenStory = "large-values-uneven"
	// In crampedStory batches and the room for pieces are to scale too, so blobs wait for room.
	crampedStory = "large-values-cramped"
	// These have the room of crampedStory.
	steadyStory = "large-values-steady"
	returnStory = "large-values-return"
	// In resultStory and deployStory every value is small.
	resultStory = "large-values-result"
	deployStory = "large-values-deploy"
	bulkScale   = 64
	bulkBytes   = 16 << 20 / bulkScale
)

var bulkStories = []story{
	{returnStory, 3, 3, (*world).returnToBacklog},
	{resultStory, 5, 5, (*world).largeResult},
	{deployStory, 5, 5, (*world).largeDeploy},
	{heirsStory, 3, 3, (*world).passToHeirs},
	{rotStory, 3, 3, (*world).rotBlobs},
	{"stall-during-copy", 3, 3, (*world).stallDuringCopy},
	{steadyStory, 5, 5, func(w *world) { w.streamOfBulk(40, false) }},
	{bulkStory + "-20", 0, 3, func(w *world) { w.streamOfBulk(20, true) }},
	{bulkStory + "-80", 0, 3, func(w *world) { w.streamOfBulk(80, true) }},
}

// drawBulkProgram makes two paths on the same hosts, of which the first has the large values.
func (w *world) drawBulkProgram() {
	paths, err := workload.Generate(workload.Reference, w.random.Uint64(), 16)
	w.must(err)
	w.workload = paths.Enlarged(16, bulkBytes, paths.Inputs[0])
	w.tuning.PieceBytes, w.tuning.WindowBytes, w.tuning.UnsavedBytes = 1<<10, 16<<10, 128<<10
	switch w.result.Story {
	case unevenStory:
		w.tuning.KeptLogBytes = bulkBytes
	case bulkStory + "-state-stall": // only what is in the log can clog the state store
		w.tuning.PieceBytes = 2 * bulkBytes
	case resultStory, deployStory:
		w.workload = paths
	case crampedStory, heirsStory, returnStory, steadyStory, bulkStory + "-20", bulkStory + "-80":
		w.tuning.FlightBytes, w.batchBytes = bulkBytes/2, bulkBytes/64
	}
}

// largeValues loses hosts while large values fill the links. With checkpoints and copies falling
// among the pieces, they must all arrive whole.
func (w *world) largeValues() {
	bulk := w.watchBulk()
	for range 3 {
		w.awaitLevelLogs()
		slowest := w.machines
		if w.result.Story == unevenStory {
			slowest = pick(&w.timeline, w.machines, []*machine{w.follower()})
		}
		widen := bulk.thin(w.machines, slowest)
		w.wait(w.between(time.Second, 5*time.Second))
		victim := pick(&w.timeline, w.victim(), w.hostOf(workload.Fold))
		h := pick(&w.timeline, (*world).kill, (*world).handOver, (*world).emptyDisk,
			func(w *world, m *machine) heal { return w.pause(m, false) },
			func(w *world, m *machine) heal { return w.powerCut(m) },
		)(w, victim)
		bulk.recover()
		w.wait(w.between(0, 2*time.Second))
		all(widen, h)()
		bulk.recover()
		w.settle()
	}
	bulk.drain()
}

// returnToBacklog brings a holder back just as many large values are let
// through. Once it has what it missed, the links slow and the leader is lost, so it is needed.
func (w *world) returnToBacklog() {
	bulk, holder := w.watchBulk(), w.follower()
	widen := bulk.thin(w.machines)
	on := w.kill(holder)
	bulk.recover()
	w.wait(w.between(5*time.Second, 10*time.Second))
	for range 3 {
		w.flood()
	}
	quicken := w.slowDisk(holder)
	all(widen, on)()
	bulk.recover()
	w.awaitLevelLogs()
	quicken()
	widen = bulk.thin(w.machines, w.machines)
	w.wait(w.between(time.Second, 2*time.Second))
	on = w.kill(w.leader())
	bulk.recover()
	all(widen, on)()
	bulk.recover()
	w.settle()
	bulk.drain()
}

// streamOfBulk keeps links of so many Mbit/s full for two minutes. If leaders are lost, one goes every 6 s.
// At 20 Mbit/s a value takes longer than that to cross a link, so a transfer that starts again never ends.
func (w *world) streamOfBulk(mbits int, loseLeaders bool) {
	const period, periods = 6 * time.Second, 20
	bulk := w.watchBulk()
	widen := bulk.limitLinks(mbits * mbit / bulkScale)
	for range periods {
		next := w.now + period
		bulk.topUp()
		if loseLeaders {
			on := w.kill(w.leader())
			bulk.recover()
			on()
		}
		w.wait(next - w.now)
	}
	widen()
	bulk.drain()
}

// largeRecord loses a follower just after something large, which is no value, has set out on thin links.
func (w *world) largeRecord(submit func(noise []byte)) {
	w.awaitFiveHolders()
	widen := w.bring("thin links", all(w.impair(w.machines, w.machines, thinning), w.impair(w.machines, w.machines, thinning)))
	w.wait(time.Second)
	noise := make([]byte, bulkBytes)
	for i := range noise {
		noise[i] = byte(w.random.Uint32())
	}
	submit(noise)
	w.wait(w.between(100*ms, time.Second))
	w.outlast(all(w.kill(w.follower()), widen))
}

func (w *world) largeResult() {
	w.largeRecord(func(noise []byte) {
		p, reader := pick(&w.timeline, w.members()...).process, w.readers[0].request
		ack := &record.Ack{Component: reader.Component, Reader: reader.Reader, Results: [][]byte{noise}}
		p.do(func() { p.member.Submit(record.Command{Ack: ack}, func(record.Result, *body.Error) {}) })
	})
}

func (w *world) largeDeploy() {
	w.largeRecord(func(noise []byte) {
		w.remarks = "# " + base64.StdEncoding.EncodeToString(noise[:program.MaxSourceBytes/bulkScale*3/4]) + "\n"
		p, deploy := pick(&w.timeline, w.members()...).process, &record.Deploy{Program: w.compile(1)}
		p.do(func() { p.member.Submit(record.Command{Deploy: deploy}, func(record.Result, *body.Error) {}) })
	})
}

// awaitLevelLogs waits for the holders to catch up. One that is far behind on a thin link is not
// yet part of the majority that recovery needs.
func (w *world) awaitLevelLogs() {
	last := func(m *machine) uint64 {
		if entries := m.drive.entries; len(entries) > 0 {
			return entries[len(entries)-1].Index
		}
		return 0
	}
	target := last(w.leader())
	w.await("the holders to catch up", settleLimit, func() bool {
		return len(filter(w.holders(), func(m *machine) bool { return last(m) < target })) == 0
	})
}

func thinning(l *link) *int { return &l.thin }

// In flapStories, pieces are of 8 bytes, so nearly everything is a blob.
var flapStories = []string{"flapping-leader", "flapping-replica", "flapping-alone"}

// flapUnderBacklog has a host's links flap while the paths have a flood to work through, and so many hops to make.
func (w *world) flapUnderBacklog(victim func() *machine) {
	for range 2 {
		w.flood()
		w.outlast(w.flap(victim()))
		w.settle()
	}
}

// otherStorer returns a holder or a standby that does not lead.
func (w *world) otherStorer() *machine {
	stores := func(m *machine) bool { return w.newest.MemberByKey(m.key).Stores() }
	return pick(&w.timeline, without(filter(w.members(), stores), w.leader())...)
}
