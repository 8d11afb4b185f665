package coop

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

// enrolledPair is a server and a Pi that have saved the numbers 1 to 3 with the co-op.
func enrolledPair(o *office, h *house) (server, pi *Device) {
	server = h.mains("server").Found(everything)
	pi = h.mains("pi").Join(server, everything)
	o.enrol("maple", server)
	server.Do("deploy", Sums)
	server.Await("a margin", hasMargin)
	SendNumbers(h.T, server.Dir, 1, 3)
	return server, pi
}

func imageOf(d *Device) (restore func()) {
	d.Freeze()
	defer d.Signal(syscall.SIGCONT)
	return d.TakeImageWithIdentity()
}

func requireNoSave(d *Device) {
	d.T.Helper()
	if r := Attempt(d.T, "-1\n", "send", "numbers", "--timeout", "4s", "--dir", d.Dir); r.Status == 0 {
		d.T.Fatalf("%s has saved a value: %s", d.Name, r.Stdout)
	}
}

func TestAnImageOfTheBlindHolderLosesNothing(t *testing.T) {
	o, house := oneHouse(t)
	server, pi := enrolledPair(o, house)
	restore := imageOf(o.Device)
	server.Await("a margin", hasMargin)
	server.Outlive(pi)
	SendNumbers(t, server.Dir, 4, 6)

	// The image and the Pi are a majority that lacks those.
	server.Kill()
	restore()
	o.Reboot()
	pi.Run().Await("a wait", WaitsFor("server"))
	requireNoSave(pi)
	server.Run().Await("the co-op refilled", hasMargin)
	server.Kill()
	pi.Await("the lead", LedBy("pi"))
	SendNumbers(t, pi.Dir, 7, 7)
	ReceiveSums(t, pi.Dir, 1, 7)
}

func TestAnImageOfTheServerFromBeforeASwapLosesNothing(t *testing.T) {
	o, house := oneHouse(t)
	server, pi := enrolledPair(o, house)
	laptop := house.mains("laptop").WithBattery().Join(server, everything)
	server.HeldBy("server", "pi", "coop")
	server.Outlive(pi)
	restore := imageOf(server)
	server.Do("remove", "pi", "--keep-tokens")
	server.HeldBy("server", "coop", "laptop")
	server.Await("a margin", hasMargin)
	o.Kill()
	SendNumbers(t, server.Dir, 4, 6)

	// The image, the Pi that was dismissed and the co-op are all the holders that the image knows of, and none has those.
	laptop.Kill()
	restore()
	pi.Run()
	o.Run()
	requireNoSave(server.Reboot())
	laptop.Run().Await("the server refilled", hasMargin)
	SendNumbers(t, laptop.Dir, 7, 7)
	ReceiveSums(t, laptop.Dir, 1, 7)
}

func TestALoneServerThatChoseOneHolderServesSoonAfterARebootAtNight(t *testing.T) {
	o, house := oneHouse(t)
	server := house.mains("server").Found(everything)
	server.Do("deploy", Sums)
	laptop := house.mains("laptop").WithBattery()
	join := []string{"join", server.Invite(), "--name", "laptop", "--offer", everything, "--dir", laptop.Dir}
	if r := Attempt(t, "", join...); r.Status != 1 || !strings.Contains(r.Stderr, "set holders one") || !strings.Contains(r.Stderr, "set holders three") {
		t.Fatalf("the join gave %+v", r)
	}
	server.Do("set", "holders", "one")
	Succeed(t, join...)
	laptop.Run()
	o.enrol("maple", server)
	SendNumbers(t, server.Dir, 1, 3)
	server.Await("two standbys", func(s bodyline.Status) bool { return s.Settled && len(s.Standbys) == 2 })

	KillTogether(laptop, o.Device, server)
	began := time.Now()
	SendNumbers(t, server.Reboot().Dir, 4, 6)
	ReceiveSums(t, server.Dir, 1, 6)
	took := time.Since(began)
	if t.Log("it served after", took); took > 10*time.Second {
		t.Error("that is over 10 s")
	}
}
