package disk

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// The leader counts an acknowledgement that a restored disk has forgotten, and only then reaches a third holder. On a slow machine
// the leader notices first, and the race is missed. The simulator's story forgotten-acknowledgement always forces it.
func TestOneImageAmongFiveHoldersLosesNothing(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := Mains(t, "a").Found("storage")
	join := func(name string) *Device { return Mains(t, name).Join(a, "storage") }
	b, c, d, e := join("b"), join("c"), join("d"), join("e")
	a.Deploy("input \"words\" { type = string }\noutput \"heard\" { from = words }\n")
	a.HeldBy("a", "b", "c", "d", "e")
	sender := Start(t, "send", "words", "--json", "--timeout", "10m", "--dir", a.Dir)
	say := func(word string) { // with enough noise that it fits no small packet
		noise := make([]byte, 3000)
		_, _ = rand.NewChaCha8([32]byte{word[0]}).Read(noise)
		_, err := fmt.Fprintf(sender.Stdin, "\"%s %x\"\n", word, noise)
		Must(t, err)
	}
	say("one")
	sender.LineWith("saved")
	time.Sleep(timing.Probation) // or the links' first seconds would cost elections

	b.Signal(syscall.SIGSTOP)
	_, err := syscall.Wait4(b.Host.Cmd.Process.Pid, nil, syscall.WUNTRACED, nil)
	Must(t, err)
	restore := b.TakeImage()
	b.Signal(syscall.SIGCONT)
	a.Impose("small_packets", []string{"c", "d", "e"})
	b.Impose("cut", []string{"c", "d", "e"})
	time.Sleep(20 * time.Millisecond)
	say("two")
	time.Sleep(100 * time.Millisecond)
	a.Impose("no_datagrams", []string{"c", "d", "e"}) // its greeting on losing b would pass on b's mark
	time.Sleep(10 * time.Millisecond)
	restore()
	a.Impose("no_datagrams", nil)
	b.Impose("cut", []string{"a"})
	b.Impose("deaf", []string{"a"})
	b.Reboot().Await("the other three", func(s bodyline.Status) bool { return s.Members[2].Up && s.Members[3].Up && s.Members[4].Up })
	time.Sleep(100 * time.Millisecond)
	c.Impose("cut", []string{"b", "d", "e"})
	c.Impose("deaf", []string{"b", "d", "e"})
	a.Impose("small_packets", []string{"d", "e"})
	time.Sleep(300 * time.Millisecond)

	a.Freeze()
	c.Freeze()
	Attempt(t, `"three"`, "send", "words", "--timeout", "3s", "--dir", d.Dir) // which b, d and e may save, if they lack nothing
	for _, host := range []*Device{a, b, c} {
		for _, condition := range []string{"cut", "deaf", "small_packets"} {
			host.Impose(condition, nil)
		}
		host.Signal(syscall.SIGCONT)
	}
	outcome := sender.Line()
	e.Await("all five", func(s bodyline.Status) bool { return s.Settled && s.Survives == 2 })
	e.Send("words", `"four"`)
	reader, heard := Start(t, "recv", "heard", "--json", "--dir", e.Dir), ""
	for !strings.Contains(heard, "four") {
		heard += strings.Fields(string(Decode[bodyline.Delivery](t, reader.Line())[0].Value))[0]
	}
	if twos := strings.Count(heard, "two"); strings.Count(heard, "one") != 1 || twos > 1 || twos == 0 && strings.Contains(outcome, `"saved"`) {
		t.Errorf("the second value's outcome is %s, and the output gave %s", outcome, heard)
	}
}
