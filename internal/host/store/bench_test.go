package store

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// usage returns this process's CPU time, and the bytes that it has sent towards the disk.
func usage() (cpu time.Duration, written int64) {
	var u unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), 512 * int64(u.Oublock) //nolint:unconvert // 32 bits on arm
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapInuse + stats.StackInuse)
}

// appendLoad appends single entries round-robin, and trims each log as checkpoints would.
type appendLoad struct {
	logs      []disk.Log
	sample    disk.Batch
	trimEvery int // entries of one log
	count     int
}

func newAppendLoad(s *Store, logs, size int) *appendLoad {
	load := &appendLoad{sample: batchOf(1, 1, size), trimEvery: max(2, min(7500, 16<<20/size)/logs)}
	for id := range logs {
		load.logs = append(load.logs, s.Share(uint64(id)).Log)
	}
	return load
}

func (l *appendLoad) next(done func(error)) {
	id, index := l.count%len(l.logs), 1+l.count/len(l.logs)
	l.count++
	entry := disk.Entry{Index: uint64(index), Term: 1, Data: l.sample.Entries[0].Data}
	l.logs[id].Append(disk.Batch{Meta: l.sample.Meta, Entries: []disk.Entry{entry}}, done)
	if (index+id*l.trimEvery/len(l.logs))%l.trimEvery == 0 {
		l.logs[id].Trim(uint64(index - 1))
	}
}

// flood keeps up to 64 appends in flight.
func (l *appendLoad) flood(b *testing.B, count int) {
	window := make(chan error, 64)
	for i := range count + cap(window) {
		if i >= cap(window) {
			check(b, <-window)
		}
		if i < count {
			l.next(func(err error) { window <- err })
		}
	}
}

func eachShape(b *testing.B, run func(b *testing.B, s *Store, load *appendLoad, size int)) {
	for _, size := range []int{300, 4 << 10, 256 << 10} {
		for _, logs := range []int{1, 60} {
			b.Run(fmt.Sprintf("%dB/%dlogs", size, logs), func(b *testing.B) {
				before := liveHeap()
				s := mustOpen(b, b.TempDir(), Options{MarkerDir: b.TempDir()})
				load := newAppendLoad(s, logs, size)
				load.flood(b, 64<<20/(size+250)) // until files are being recycled
				stats := s.Stats()
				cpu, written := usage()
				run(b, s, load, size)
				cpuAfter, writtenAfter := usage()
				payload := float64(b.N) * float64(size)
				b.ReportMetric(float64((cpuAfter-cpu).Microseconds())/float64(b.N), "cpu-µs/op")
				b.ReportMetric(float64(s.Stats().BytesWritten-stats.BytesWritten)/payload, "file-B/B")
				b.ReportMetric(float64(writtenAfter-written)/payload, "disk-B/B")
				b.ReportMetric((liveHeap()-before)/(1<<20), "heap-MiB")
			})
		}
	}
}

// BenchmarkPaced offers 5 entries each millisecond, or a large one every 5, whatever the disk does.
func BenchmarkPaced(b *testing.B) {
	eachShape(b, func(b *testing.B, _ *Store, load *appendLoad, size int) {
		burst, gap := 5, time.Millisecond
		if size > 64<<10 {
			burst, gap = 1, 5*time.Millisecond
		}
		var latencies []time.Duration
		var pending sync.WaitGroup
		for start, sent := time.Now(), 0; b.Loop(); sent++ {
			time.Sleep(time.Until(start.Add(time.Duration(sent/burst) * gap)))
			queued := time.Now()
			pending.Add(1)
			load.next(func(err error) {
				if latencies = append(latencies, time.Since(queued)); err != nil {
					b.Error(err)
				}
				pending.Done()
			})
		}
		pending.Wait()
		slices.Sort(latencies)
		b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
		b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
	})
}

func BenchmarkFlood(b *testing.B) {
	eachShape(b, func(b *testing.B, _ *Store, load *appendLoad, size int) {
		b.SetBytes(int64(size))
		b.ResetTimer()
		load.flood(b, b.N)
	})
}

// BenchmarkIdle holds 20 stores open, each with a little in it, for a second at a time.
func BenchmarkIdle(b *testing.B) {
	const stores = 20
	heap, goroutines, size := liveHeap(), runtime.NumGoroutine(), int64(0)
	for range stores {
		s := mustOpen(b, b.TempDir(), Options{MarkerDir: b.TempDir()})
		check(b, appendNow(s.Share(1).Log, batchOf(1, 10, 300)))
		check(b, s.Share(1).State.Write([]disk.Change{{Key: []byte("k"), Value: []byte("v")}}))
		size = s.Stats().Size
	}
	heap = liveHeap() - heap
	cpu, _ := usage()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	cpuAfter, _ := usage()
	b.ReportMetric(float64((cpuAfter-cpu).Microseconds())/float64(b.N)/stores, "cpu-µs/s/store")
	b.ReportMetric(heap/stores/1024, "heap-KiB/store")
	b.ReportMetric(float64(runtime.NumGoroutine()-goroutines)/stores, "goroutines/store")
	b.ReportMetric(float64(size)/1024, "disk-KiB/store")
}

func BenchmarkSyncDelay(b *testing.B) {
	for b.Loop() {
		sleepThread(4 * time.Millisecond)
	}
}
