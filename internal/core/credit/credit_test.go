package credit

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

const most = 8 << 20

// path is a bottleneck that passes so much weight in a second, and then a delay.
type path struct {
	rate  int
	delay time.Duration
}

// flood has senders that always have more, and keep to their grants, share a path for some seconds.
// Of the second half it returns each one's weight a second, and the longest time on the path and in all.
func (p path) flood(senders int) (passed []int, onPath, inAll time.Duration) {
	const span, tick = 40 * time.Second, time.Millisecond
	type flight struct {
		ticket *Ticket[int]
		due    time.Duration
	}
	var (
		gate            Gate[int]
		tickets         []*Ticket[int]
		flying          []flight
		now, free       time.Duration
		grants, holding = make([]Granted, senders), make([]int, senders)
		ahead           []int
	)
	passed = make([]int, senders)
	gate.SetPath(Path{Distance: p.delay})
	launch := func(t *Ticket[int]) {
		free = max(free, now) + time.Duration(t.Weight)*time.Second/time.Duration(p.rate)
		flying = append(flying, flight{t, free + p.delay})
	}
	for ; now < span; now += tick {
		for ; len(flying) > 0 && flying[0].due <= now; flying = flying[1:] {
			t := flying[0].ticket
			grants[t.Sender].Take(gate.Answered(t, now, most), ahead[t.Item], now-t.enteredAt)
			holding[t.Sender] -= t.Weight
			if now > span/2 {
				passed[t.Sender] += t.Weight / int(span/2/time.Second)
				onPath, inAll = max(onPath, now-t.passedAt), max(inAll, now-t.enteredAt)
			}
		}
		for gate.Deadline() <= now {
			for _, i := range gate.Expire() {
				t := tickets[i]
				grants[t.Sender].Take(Exactly(LeastGrant), 0, 0)
				holding[t.Sender] -= t.Weight
			}
		}
		for gate.Ready() {
			launch(tickets[gate.Next(now)])
		}
		for s := range senders {
			for holding[s] < grants[s].Size() {
				t := &Ticket[int]{Item: len(tickets), Sender: uint64(s), Weight: min(grants[s].Size()/2+1, 256<<10)}
				ahead = append(ahead, holding[s]+t.Weight)
				if tickets, holding[s] = append(tickets, t), holding[s]+t.Weight; gate.Enter(t, now) {
					launch(t)
				}
			}
		}
	}
	return passed, onPath, inAll
}

func TestAFloodKeepsAnyPathBusyWithAShortQueue(t *testing.T) {
	for _, p := range []path{{100 << 10, time.Millisecond}, {1 << 20, 500 * time.Millisecond}, {10 << 20, 50 * time.Millisecond}, {200 << 20, 5 * time.Millisecond}} {
		for _, senders := range []int{1, 8, 100} {
			passed, onPath, inAll := p.flood(senders)
			total := 0
			for _, weight := range passed {
				total += weight
			}
			turn := time.Duration(senders*2*LeastGrant) * time.Second / time.Duration(p.rate) // no grant is smaller
			if total < p.rate*9/10 || onPath > 1500*time.Millisecond+p.delay || inAll > 1500*time.Millisecond+4*p.delay+turn || slices.Min(passed) < total/senders/10 {
				t.Errorf("%+v, %d senders: %d a second pass, %d for the least; %v on the path, %v in all", p, senders, total, slices.Min(passed), onPath, inAll)
			}
		}
	}
}

func TestASlowDiskIsNoQueue(t *testing.T) {
	const sync = 600 * time.Millisecond
	w := Window{Path: Path{Commit: sync}}
	for range 20 {
		w.Answered(sync, w.Size(), most)
	}
	if w.Size() < 10*Initial || w.Grant(sync).Times <= whole {
		t.Errorf("the window is %d, and the grant %+v", w.Size(), w.Grant(sync))
	}
}

func TestAFastPathQueuesLittleOfAFlood(t *testing.T) {
	p := path{30 << 20, 2 * time.Millisecond}
	if passed, onPath, _ := p.flood(1); passed[0] < p.rate*9/10 || onPath > timing.QueueTime/2 {
		t.Errorf("%d a second pass, after up to %v on the path", passed[0], onPath)
	}
}

func TestAGrantFillsAFarSendersOwnLinkButDoesNotSwampANarrowOne(t *testing.T) {
	var near Window
	near.Answered(time.Millisecond, 1<<20, most)
	for _, own := range []path{{1 << 20, 500 * time.Millisecond}, {100 << 10, time.Millisecond}} {
		var granted Granted
		var took time.Duration
		for range 20 {
			took = max(own.delay, time.Duration(granted.Size())*time.Second/time.Duration(own.rate))
			granted.Take(near.Grant(time.Millisecond), granted.Size(), took)
		}
		if took <= own.delay || took > 2*(own.delay+timing.QueueTime) {
			t.Errorf("%+v: an answer takes %v, with a credit of %d", own, took, granted.Size())
		}
	}
}

func TestAFloodIsAloneUntilAnotherSendsALittle(t *testing.T) {
	var c Company
	for i, step := range []struct {
		sender uint64
		weight int
		at     time.Duration
		alone  bool
	}{{1, 200, 0, false}, {1, 1 << 20, 0, true}, {1, 200, 0, true}, {2, 200, 0, false}, {1, 200, 0, false}, {1, 1 << 20, 0, false}, {1, 1 << 20, time.Minute, true}} {
		if c.Note(step.sender, step.weight, step.at); c.Alone != step.alone {
			t.Errorf("after step %d, alone is %v", i, c.Alone)
		}
	}
}

func TestBulkDoesNotShutOutSmallValues(t *testing.T) {
	var gate Gate[int]
	enter := func(sender uint64, weight int) bool {
		return gate.Enter(&Ticket[int]{Sender: sender, Weight: weight}, 0)
	}
	if !enter(1, 1<<20) || enter(1, 100) || enter(2, 1<<20) || enter(2, 100) {
		t.Error("more than the window passed, or a sender overtook itself")
	}
	trickles := 0
	for enter(uint64(3+trickles), Weight(1, 8)) && trickles < 1e6 {
		trickles++
	}
	if trickles < 100 || trickles > 1000 {
		t.Errorf("%d trickles passed", trickles)
	}
}

func TestSendersTakeTurnsAndEachKeepsItsOrder(t *testing.T) {
	var gate Gate[int]
	tickets := map[int]*Ticket[int]{}
	for _, item := range []int{10, 11, 12, 13, 20, 21} {
		tickets[item] = &Ticket[int]{Item: item, Sender: uint64(item / 10), Weight: most}
		gate.Enter(tickets[item], 0)
	}
	order := []int{10}
	for gate.Release(tickets[10]); gate.Ready(); gate.Release(tickets[order[len(order)-1]]) {
		if order = append(order, gate.Next(0)); gate.Ready() {
			t.Fatal("two windowfuls passed at once")
		}
	}
	if !slices.Equal(order, []int{10, 11, 20, 12, 21, 13}) || len(gate.senders) > 0 {
		t.Errorf("they passed as %v, and %d senders are remembered", order, len(gate.senders))
	}
}

// drain plays a reader that takes so many values in each review, behind an input that is offered
// so many. It returns the values let in and the longest backlog, of the last half of the time.
func drain(backlog uint64, takes, offered, copies int) (admitted int, longest uint64) {
	const reviews = 400
	head, cursor := backlog, uint64(0)
	var b Backlog
	b.Inherit(head, cursor)
	for n := range reviews {
		in := min(offered, max(int(b.Review(cursor, timing.QueueTime/8, 0)-int64(head-cursor)), 0))
		head += uint64(in * copies)
		if cursor = min(head, cursor+uint64(takes)); n >= reviews/2 {
			admitted, longest = admitted+in, max(longest, head-cursor)
		}
	}
	return admitted / (reviews / 2), longest
}

func TestABacklogSlowsItsInputsOnlyAsMuchAsItMust(t *testing.T) {
	const takes = 1000
	if admitted, _ := drain(0, takes, 900, 1); admitted != 900 {
		t.Errorf("of 900 that fit, %d were let in", admitted)
	}
	if admitted, longest := drain(0, takes, 10*takes, 1); admitted < takes*9/10 || longest > 5*takes {
		t.Errorf("under a flood %d were let in, and up to %d waited", admitted, longest)
	}
	if admitted, _ := drain(1000*takes, takes, 900, 1); admitted < takes/4 || admitted > takes/2 {
		t.Errorf("behind an old backlog %d were let in", admitted)
	}
	if admitted, longest := drain(0, takes, takes, 10); admitted < takes/20 || longest > 100*takes {
		t.Errorf("with ten made of each, %d were let in, and up to %d waited", admitted, longest)
	}
}

func TestAFloodStartsSmallAndSoonFindsItsReadersPace(t *testing.T) {
	var b Backlog
	var cursor uint64
	for n := range 20 {
		most := b.Review(cursor, time.Millisecond, 0)
		if cursor += uint64(most); n == 0 && most > 100 || n == 15 && most < 100_000 {
			t.Errorf("review %d allows %d", n, most)
		}
	}
}

func TestARunnerTakesOnWhatFitsItsSlice(t *testing.T) {
	const slice, fixed = 20 * time.Millisecond, time.Millisecond
	var intake Intake
	for _, perByte := range []time.Duration{200, 20_000, 1000} {
		var took time.Duration
		for range 12 {
			took = fixed + time.Duration(intake.Size())*perByte
			intake.Worked(intake.Size(), took, slice)
		}
		if intake.Worked(1, fixed, slice); took < slice*9/10 || took > slice*11/10 || intake.Size() <= leastIntake {
			t.Errorf("at %v a byte, a round takes %v, and then %d bytes", perByte, took, intake.Size())
		}
	}
}

func TestBodiesThatFillADiskLeaveRoomForAnother(t *testing.T) {
	const cushion, step = 16 << 20, 1 << 20
	for _, spare := range []int64{80 << 20, 1 << 30, 100 << 30} {
		for hog := range 3 {
			var stored int64
			for stored < DiskLimit(spare, cushion) {
				stored, spare = stored+step, spare-2*step // it is in the log too
			}
			if stored == 0 || spare <= 0 || hog == 0 && spare < cushion-2*step {
				t.Errorf("Body %d stored %d, and left %d", hog+1, stored, spare)
			}
		}
	}
}

func TestAShareIsFairAndWithinTheAllowance(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct{ got, want Memory }{
		{Share(512*mib, 0, 0, 0), WholeShare}, {Share(512*mib, 64, 0, 0), 8 * mib},
		{Share(512*mib, 1, 48*mib, 32*mib), 16 * mib}, {Share(512*mib, 1, mib, 32*mib), leastShare},
	} {
		if c.got != c.want {
			t.Errorf("got %d, want %d", c.got, c.want)
		}
	}
}

func TestAFarTrickleHasCreditToCatchUpAfterAPause(t *testing.T) {
	for trip, far := range map[time.Duration]bool{time.Millisecond: false, 250 * time.Millisecond: true} {
		var gate Gate[int]
		var granted Granted
		gate.SetPath(Path{Distance: trip})
		ticket := &Ticket[int]{Weight: Weight(1, 8)}
		gate.Enter(ticket, 0)
		granted.Take(gate.Answered(ticket, 2*trip, most), ticket.Weight, 3*trip)
		if got := granted.Size(); got > Initial/2 != far {
			t.Errorf("at %v, the credit is %d", trip, got)
		}
	}
}

func TestAFarSenderCatchesUpWhenItsHostsWayGrows(t *testing.T) {
	const leg = 300 * time.Millisecond
	var granted Granted
	answer := func(beyond time.Duration) {
		granted.Take(Grant{Times: 2 * whole, Plus: LeastGrant, Most: most, Quickest: int(beyond.Milliseconds())}, granted.Size(), (leg+beyond)*5/4)
	}
	answer(250 * time.Millisecond)
	before := granted.Size()
	if answer(800 * time.Millisecond); granted.Size() < before*3/2+LeastGrant {
		t.Errorf("the credit went from %d to %d", before, granted.Size())
	}
}

func TestOneLateAnswerLeavesAFarWindowItsRate(t *testing.T) {
	const trip = 250 * time.Millisecond
	w := Window{Path: Path{Distance: trip}}
	w.Answered(2*trip, Weight(1, 100), most)
	w.Answered(6*trip, Weight(1, 100), most)
	// Twice what a sender of 100 small values a second has under way.
	if w.Size() < 2*Weight(100, 100*100) {
		t.Errorf("the window is %d", w.Size())
	}
}

func TestOnlyDistanceEarnsARunnerMoreThanAQuarterOfTheRoom(t *testing.T) {
	const room = 8 << 20
	for path, want := range map[Path]int{
		{Commit: time.Second, Alone: true}: room / 4,
		{Distance: 50 * time.Millisecond}:  room / 2,
		{Distance: 500 * time.Millisecond}: room,
	} {
		if got := path.Widest(room); got != want {
			t.Errorf("%+v earns %d bytes, want %d", path, got, want)
		}
	}
}
