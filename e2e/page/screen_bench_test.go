package page

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

// Run these with a count, as in -benchtime 200x.

func reportTimes(b *testing.B, times []time.Duration) {
	slices.Sort(times)
	for unit, share := range map[string]int{"median-ms": 50, "p99-ms": 99, "worst-ms": 100} {
		b.ReportMetric(times[(len(times)-1)*share/100].Seconds()*1000, unit)
	}
	b.ReportMetric(0, "ns/op")
}

// BenchmarkScreenDelay times a value from its send to the frame that paints it in Chromium, beside 2,000 other values a second.
func BenchmarkScreenDelay(b *testing.B) {
	k := Up(b, b.TempDir(), Write(b, "doorbell.hcl", doorbell))
	tablet := pair(b, k.Dir("host4"), "tablet", "home")
	defer feed(b, k.Dir("host5"), "load", 20, 10*time.Millisecond)()
	bell, err := connect(b, k.Dir("host5")).Sender(b.Context(), "bell", bodyline.SenderOptions{})
	Must(b, err)
	Await(b, k.Dir("host5"), "the tablet", placedOn("screen:tablet"))
	var sent []time.Time
	for b.Loop() {
		time.Sleep(100*time.Millisecond + rand.N(100*time.Millisecond))
		sent = append(sent, time.Now())
		bell.Send(1)
	}
	var times []time.Duration
	Eventually(b, "all are painted", func() bool {
		times = nil
		for _, s := range tablet.sights() {
			if s.Painted > 0 {
				times = append(times, time.UnixMilli(s.Painted+1).Sub(sent[s.Seq-1]))
			}
		}
		return len(times) == len(sent)
	})
	reportTimes(b, times)
}

// BenchmarkScreenMove times the door from the loss of one screen to the first ring that another paints. It rings every 50 ms.
func BenchmarkScreenMove(b *testing.B) {
	k := Up(b, b.TempDir(), Write(b, "doorbell.hcl", doorbell))
	tablet, phone := pair(b, k.Dir("host4"), "tablet", "home,kitchen"), pair(b, k.Dir("host2"), "phone", "home")
	defer feed(b, k.Dir("host5"), "load", 20, 10*time.Millisecond)()
	defer feed(b, k.Dir("host5"), "bell", 1, 50*time.Millisecond)()
	for i, fault := range []func() func(){tablet.close, tablet.hide, tablet.freeze, tablet.cut} {
		b.Run([]string{"close", "hide", "freeze", "cut"}[i], func(b *testing.B) {
			var times []time.Duration
			for b.Loop() {
				tablet.showsSince(time.Now())
				time.Sleep(200*time.Millisecond + rand.N(time.Second))
				began := time.Now()
				mend := fault()
				times = append(times, phone.showsSince(began).Sub(began))
				mend()
			}
			reportTimes(b, times)
		})
	}
}

// BenchmarkWorkBesideScreens times other values from send to receipt, while screens that take the door open and close.
func BenchmarkWorkBesideScreens(b *testing.B) {
	k := Up(b, b.TempDir(), Write(b, "doorbell.hcl", doorbell))
	dir, like := k.Dir("host5"), Issue(b, k.Dir("host4"), "watch")
	var screens []Caller
	for i := range 20 {
		screens = append(screens, SignedIn(b, like, HomeLink(b, k.Dir("host4"), "--for", fmt.Sprint("screen", i), "--offer", []string{"home", "home,kitchen"}[i%2])))
	}
	c := connect(b, dir)
	load, err := c.Sender(b.Context(), "load", bodyline.SenderOptions{})
	Must(b, err)
	totals, err := c.Receiver(b.Context(), "totals", bodyline.ReceiverOptions{})
	Must(b, err)
	for _, count := range []int{0, 20, 0, 20, 0, 20} {
		b.Run(fmt.Sprint(count, "-screens"), func(b *testing.B) {
			epoch := Await(b, dir, "a plan", Settled).Epoch
			ctx, stop := context.WithCancel(b.Context())
			var visitors sync.WaitGroup
			var visits atomic.Int64
			for _, signedIn := range screens[:count] {
				visitors.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(rand.N(time.Second)) {
						s, err := openScreen(signedIn)
						if err != nil {
							b.Error(err)
							return
						}
						time.Sleep(rand.N(time.Second))
						s.close()
						visits.Add(1)
					}
				})
			}
			var times []time.Duration
			for b.Loop() {
				time.Sleep(2 * time.Millisecond)
				began := time.Now()
				load.Send(1)
				_, err := totals.Next(b.Context())
				Must(b, err)
				times = append(times, time.Since(began))
			}
			stop()
			visitors.Wait()
			reportTimes(b, times)
			b.ReportMetric(float64(visits.Load()), "visits")
			b.ReportMetric(float64(Await(b, dir, "a plan", Settled).Epoch-epoch), "plans")
		})
	}
}
