package loop

import (
	"io"
	"runtime"
	"testing"
	"time"
)

func TestOnlyABusyDriverWithCoresToSpareDozes(t *testing.T) {
	d := dozing{allowed: true, meanWait: seldom}
	for range 100 {
		if d.note(10 * time.Millisecond); d.worthwhile {
			t.Fatal("it dozes between exchanges that are 10 ms apart")
		}
		for range 10 {
			d.note(100 * time.Microsecond)
		}
	}
	for range 400 {
		d.note(often / 2)
	}
	if alone, guarded := d.limit(leastSpareCores, 0, false), d.limit(leastSpareCores, patience, false); alone != longestDoze || guarded <= 0 || guarded >= patience {
		t.Errorf("it dozes for %v, and for %v with the guard due in %v", alone, guarded, patience)
	}
	if d.limit(leastSpareCores-1, 0, true) != 0 || (&dozing{worthwhile: true}).limit(leastSpareCores, 0, true) != 0 {
		t.Error("it dozes on a core that others may need")
	}
	for range 4 {
		d.note(longestDoze)
	}
	if d.limit(leastSpareCores, 0, false) != 0 {
		t.Error("it still dozes when the work has stopped")
	}
	if d.limit(leastSpareCores, 0, true) == 0 {
		t.Error("it does not doze between rests")
	}
}

func TestADozingDriverHoldsUpNothingElse(t *testing.T) {
	withBothPollers(t, func(t *testing.T, l *Loop) {
		near, far := connect(t)
		go func() { _, _ = io.Copy(far, far) }()
		ran, release := make(chan struct{}, 1), make(chan struct{})
		defer close(release)
		job := l.NewJob(func() { ran <- struct{}{} }, nil)
		for i, data := 0, []byte{0}; i < 20; i++ {
			l.mu.Lock()
			l.dozing, l.share.spare = dozing{allowed: true, worthwhile: true}, leastSpareCores
			l.mu.Unlock()
			if i%3 == 0 {
				l.Rest(2 * time.Millisecond)
			}
			if i == 10 {
				l.NewJob(func() { <-release }, nil).Wake()
			}
			job.WakeAfter(time.Duration(i%2) * time.Millisecond)
			<-ran
			if _, err := near.Write(data); err != nil {
				t.Fatal(err)
			} else if _, err := near.Read(data); err != nil {
				t.Fatal(err)
			}
			runtime.GC()
		}
	})
}
