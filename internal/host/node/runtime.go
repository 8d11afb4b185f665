package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/hardware"
	"github.com/hearthnet/bodyline/internal/host/loop"
)

const (
	leastGCPercent = 50
	mostGCPercent  = 800
	// The remote holder of manySeats homes runs out of memory before CPU, and seldom does anyone wait for it.
	manySeats, seatsGCPercent = 100, 25
	// It has room for seatHeap for each home, so it need not collect again and again while a start fills that.
	seatHeap = 448 << 10
	// A heap may double up to cheapGarbage, however little a collection costs. It is also the most for each Body.
	cheapGarbage = 32 << 20
	// leastGCPeriod spaces the collections of a busy host. Each slows its loops while it lasts.
	leastGCPeriod = 300 * time.Millisecond
	// They are spaced further if they would scan over scanRate bytes a second beyond one Body's, up to mostGarbage.
	scanRate    = 3 << 20
	mostGarbage = 512 << 20
	// Fresh memory can cost as much as collecting its garbage twenty times, and a host needs its time most just after its start.
	// So it has firstGarbage, and earns garbageGrowth for each second at work. See journal/value-cost.md.
	firstGarbage, garbageGrowth = 128 << 20, 1 << 20
	// The heap of a few Bodies has less than smallScan with pointers.
	smallScan = 8 << 20
	// Such a heap nears boardHeap only while checkpoints overlap. It is squeezed for that moment, which would set the host's peak.
	// That also costs rate, so it is done only if the process may have less than boardMemory. See journal/collector.md.
	boardHeap, squeezedGCPercent, boardMemory = 72 << 20, 20, 512 << 20
	// Collections less than burstGap apart are a burst, and it is over after calm without one.
	burstGap = time.Second
	calm     = 3 * time.Second
	// A host is at work while it allocates busyRate bytes a second. If its heap then reaches hugeHeap, the processor
	// spends much of its time looking up pages. See journal/huge-pages.md.
	busyRate = 8 << 20
	hugeHeap = 128 << 20
)

// OwnProcess sets up the Go runtime for a process that runs nothing but hosts.
func OwnProcess() {
	// Samples for a heap profile are kept for ever, in a table that slowly becomes resident.
	if !strings.Contains(os.Getenv("GODEBUG"), "memprofilerate") {
		runtime.MemProfileRate = 0
	}
	LimitMemory()
	PaceCollector()
	loop.AllowDozing()
}

// LimitMemory has garbage collected before the machine is full. That may be twice what is in use, which can be more than a board has.
func LimitMemory() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryLimit(hardware.Memory()))
	}
}

// memoryLimit leaves room for the pages of the program's file, which Go does not count.
func memoryLimit(machine int64) int64 {
	const programBytes = 48 << 20
	return max(min(machine/4*3, machine-programBytes), machine/2)
}

// PaceCollector has garbage collected as seldom as its cost calls for.
func PaceCollector() {
	if os.Getenv("GOGC") == "" {
		retune(pacing{ebb: newEbb(debug.FreeOSMemory, allocated)})
	}
}

// pacing is what one collection passes on to the next.
type pacing struct {
	percent int
	// rate is the bytes allocated in a second, measured up to a time and a total.
	rate  float64
	at    time.Time
	total uint64
	// worked is how long the host has been at work.
	worked time.Duration
	ebb    *ebb
}

func (p *pacing) mostGarbage() uint64 {
	return min(firstGarbage+garbageGrowth*uint64(p.worked/time.Second), mostGarbage)
}

// ebb gives memory back after a burst, such as the loading of a program. A host that then goes
// quiet would otherwise hold the burst's garbage for minutes.
type ebb struct {
	timer *time.Timer
	last  time.Time
	// total had been allocated when the timer was set.
	total     atomic.Uint64
	allocated func() uint64
}

func newEbb(release func(), allocated func() uint64) *ebb {
	e := &ebb{allocated: allocated}
	e.timer = time.AfterFunc(calm, func() {
		// A large heap is seldom collected even at work, and would need all its pages again at once.
		if total := allocated(); float64(total-e.total.Swap(total)) >= busyRate*calm.Seconds() {
			e.timer.Reset(calm)
		} else {
			release()
		}
	})
	e.timer.Stop()
	return e
}

func (e *ebb) collected() {
	if pending := e.timer.Stop(); pending || time.Since(e.last) < burstGap {
		e.total.Store(e.allocated())
		e.timer.Reset(calm)
	}
	e.last = time.Now()
}

// retune sets the pace of collection, now and after each one.
func retune(p pacing) {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(heap)
	// Over less than a second, loading a program would pass for a lasting rate.
	if span, total := time.Since(p.at), allocated(); span >= time.Second {
		p.rate, p.at, p.total = float64(total-p.total)/span.Seconds(), time.Now(), total
		if p.rate >= busyRate {
			p.worked += span
		}
	}
	percent := gcPercent(heap[0].Value.Uint64(), heap[1].Value.Uint64(), p.rate, p.mostGarbage(), host.Seats(), debug.SetMemoryLimit(-1))
	frugal := host.RemoteSeats() >= manySeats
	if frugal {
		percent = frugalGCPercent(heap[0].Value.Uint64(), host.RemoteSeats())
	}
	if percent != p.percent {
		p.percent = percent
		debug.SetGCPercent(percent)
	}
	p.ebb.collected()
	runtime.AddCleanup(new(*int), retune, p)
	// Huge pages take back what the runtime has released.
	if !frugal && wantsHugePages(heap[0].Value.Uint64(), p.percent, p.rate) && gathering.TryLock() {
		go func() {
			defer gathering.Unlock()
			gatherPages()
		}()
	}
}

var gathering sync.Mutex

func wantsHugePages(live uint64, percent int, rate float64) bool {
	return rate >= busyRate && live+live/100*uint64(percent) >= hugeHeap
}

func allocated() uint64 {
	total := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(total)
	return total[0].Value.Uint64()
}

func frugalGCPercent(live uint64, seats int) int {
	return int(min(max(100*uint64(seats)*seatHeap/max(live, 1), 100+seatsGCPercent), 100+mostGCPercent) - 100)
}

// gcPercent allows garbage in proportion to what collecting costs. That grows with the part of the
// heap that has pointers, which large values do not, and with the rate of allocation.
func gcPercent(live, scanned uint64, rate float64, ceiling uint64, seats int, limit int64) int {
	if live == 0 { // nothing is known before the first collection
		return 100
	}
	period := max(leastGCPeriod.Seconds(), (float64(scanned)-smallScan/2)/scanRate)
	// A heap that is small stays so, even in a burst: that may be a board working off a backlog.
	most := min(max(cheapGarbage, 8*scanned+16*(max(scanned, smallScan)-smallScan)), ceiling)
	garbage := max(min(live, cheapGarbage), uint64(min(rate*period, float64(most))))
	if scanned >= 2*smallScan { // The parser alone takes a heap past smallScan for a moment.
		garbage = max(garbage, 2*scanned)
	}
	// One large Body must fit a board, whereas many small ones with the same heap have a server.
	if seats > 0 {
		garbage = min(garbage, uint64(seats)*cheapGarbage)
	}
	if limit < boardMemory && scanned < smallScan && live < boardHeap && live+live/100*leastGCPercent > boardHeap {
		return squeezedGCPercent
	}
	// Each change stops the world, so it goes by steps. A whole one would halve a large Body's allowance as its heap passes that.
	percent, step := 100*garbage/live, uint64(leastGCPercent)
	if percent < 100 && scanned >= smallScan {
		step /= 5
	}
	return int(min(max(percent-percent%step, leastGCPercent), mostGCPercent))
}
