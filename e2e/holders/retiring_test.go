package holders

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestARetiringHolderWorksAndInvitesWhileNobodyElseCan(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	a.Deploy(PassOn(1))
	b := NewDevice(t, "b").Join(a, "storage")
	a.AwaitUp("b")
	b.Kill()
	a.AwaitAway("b")
	Expect(t, 1, "", "", "remove", "a", "--timeout", "1s", "--dir", a.Dir)
	a.Await("its retirement", someoneRetires)
	a.Send("in", "7")
	c := NewDevice(t, "c").Join(a, "storage")
	c.HeldBy("c")
	if got := c.Do("recv", "out", "--count", "1"); got != "7\n" {
		t.Errorf("the output has %q", got)
	}
}

func someoneRetires(s bodyline.Status) bool {
	return slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Retiring })
}

func TestAHostThatIsRemovedDoesNotSayThatItsCallerWas(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	old := NewDevice(t, "old").Join(pi, "display", "--hold=false")
	old.Await("its refusal to hold", func(s bodyline.Status) bool { return s.Majority && s.Members[1].Declines })
	NewDevice(t, "heir").Enrol(pi.Invite(), "storage")
	throughOld, err := bodyline.Connect(bodyline.Options{Dir: pi.Dir, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != old.Listen {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}})
	Must(t, err)
	defer throughOld.Close()
	outcome := make(chan error, 1)
	go func() { _, err := throughOld.Retire(t.Context(), bodyline.Removal{Name: "pi"}); outcome <- err }()
	pi.Await("its retirement", someoneRetires)
	if pi.Do("remove", "old"); <-outcome == nil {
		t.Error("the only holder is said to be removed")
	}
}

func TestTheLastMemberWithAnAddressIsNotRemovedFromBetweenOthers(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	t.Run("they only dial", func(t *testing.T) { removesNoHub(t, func(d *Device) []string { d.Listen = "none"; return nil }) })
	t.Run("nobody reaches them", func(t *testing.T) {
		removesNoHub(t, func(*Device) []string { return []string{"--advertise", NewDevice(t, "nobody").Listen} })
	})
}

func removesNoHub(t *testing.T, hide func(*Device) (flags []string)) {
	t.Parallel()
	hub := NewDevice(t, "hub").Found("storage")
	var phones []*Device
	for _, name := range []string{"p", "q", "r"} {
		phone := NewDevice(t, name)
		flags := hide(phone)
		phone.Do(append([]string{"join", hub.Invite(), "--name", name, "--offer", "storage", "--listen", phone.Listen}, flags...)...)
		phones = append(phones, phone.Run())
	}
	hub.AwaitUp("p", "q", "r")
	phones[0].AwaitUp("q", "r")
	phones[1].AwaitUp("r")
	hub.Await("that it is the hub", func(s bodyline.Status) bool { return len(s.Holders) == 3 && s.Survives == 0 })
	Expect(t, 1, "could not reach each other", "", "remove", "hub", "--shrink", "--dir", hub.Dir)
	NewDevice(t, "heir").Join(hub, "storage").AwaitUp("p", "q", "r")
	Eventually(t, "the hub can go", func() bool { return Attempt(t, "", "remove", "hub", "--keep", "q", "--dir", phones[0].Dir).Status == 0 })
	phones[1].Deploy(PassOn(1))
}

func TestADeadMemberIsRemovedThoughItHadTheLastAddress(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	p := NewDevice(t, "p").Found("storage")
	hub, q := NewDevice(t, "hub"), NewDevice(t, "q")
	q.Listen = "none"
	for name, d := range map[string]*Device{"hub": hub, "q": q} {
		d.Do("join", p.Invite(), "--name", name, "--offer", "display", "--hold=false", "--listen", d.Listen)
	}
	p.Host.Stop()
	p.Run("--listen", "none").Await("that it has no address", func(s bodyline.Status) bool { return s.Majority && len(s.Members[0].Addrs) == 0 })
	p.Do("remove", "hub")
}

func rotByte(t *testing.T, file string) {
	data, err := os.ReadFile(file)
	Must(t, err)
	data[len(data)/2]++
	Must(t, os.WriteFile(file, data, 0o600))
}

// rotLargeValue changes a byte of the one that each host has, and restarts them, so that none has read it.
func rotLargeValue(t *testing.T, devices ...*Device) {
	for _, d := range devices {
		AwaitBlobs(t, d.Dir, 1)
	}
	KillTogether(devices...)
	for _, d := range devices {
		rotByte(t, BlobFiles(d.Dir)[0])
		d.Run()
	}
}

func TestAHandoverThatCouldNotEndDoesNotBegin(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	t.Run("the heir has no copy", func(t *testing.T) { staysWithItsHolder(t, false) })
	t.Run("the heir's copy is damaged too", func(t *testing.T) { staysWithItsHolder(t, true) })
}

func staysWithItsHolder(t *testing.T, copied bool) {
	t.Parallel()
	a, b := NewDevice(t, "a").Found("storage"), NewDevice(t, "b")
	a.Deploy(Frames)
	SendFrames(t, a.Dir, 1)
	if copied {
		rotLargeValue(t, a, b.Join(a, "storage"))
	} else {
		rotLargeValue(t, a)
		b.Join(a, "storage")
	}
	b.Await("a standby", func(s bodyline.Status) bool { return s.Majority && len(s.Standbys) == 1 })
	Expect(t, 1, "", "", "remove", "a", "--timeout", "3s", "--dir", b.Dir)
	if s := Fetch[bodyline.Status](t, "status", "--dir", a.Dir); len(s.Outgoing) > 0 {
		t.Fatalf("the holders are changing from %v to %v", s.Outgoing, s.Holders)
	}
	b.Kill()
	a.Do("label", "works=yes")
}

func TestAMissingLargeValueKeepsNoDeadHolder(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	b, c := NewDevice(t, "b").Join(a, "storage"), NewDevice(t, "c").Join(a, "storage")
	a.HeldBy("a", "b", "c")
	a.Deploy(Frames)
	SendFrames(t, a.Dir, 1)
	c.Kill()
	rotLargeValue(t, a, b)
	a.Await("a majority", func(s bodyline.Status) bool { return s.Majority })
	NewDevice(t, "d").Join(a, "storage")
	a.Do("remove", "c", "--timeout", "50s")
	a.HeldBy("a", "b", "d")
}

func TestALoneHolderHandsOverOnlyToASoundState(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	a.Deploy("input \"in\" { type = string }\noutput \"out\" { from = in }")
	random, noise, values := rand.NewChaCha8([32]byte{}), make([]byte, 5000), make([]string, 200)
	for i := range values {
		_, _ = random.Read(noise)
		values[i] = fmt.Sprintf(`"%x"`, noise)
	}
	b := NewDevice(t, "b").Join(a, "storage")
	b.Await("a standby", func(s bodyline.Status) bool { return s.Settled && len(s.Standbys) == 1 })
	a.Send("in", values...)
	b.Do("backup", filepath.Join(t.TempDir(), "backup")) // which makes a checkpoint
	b.Host.Stop()
	b.Run().Await("a majority", Settled) // and a start moves that into tables
	b.Host.Stop()
	tables, _ := filepath.Glob(filepath.Join(b.Dir, "data/current/state/*.blob"))
	if len(tables) == 0 {
		t.Fatal("b has no values in tables")
	}
	for _, table := range tables {
		rotByte(t, table)
	}
	b.Run()
	a.Do("remove", "a")
	if got := b.Do("recv", "out", "--count", "200"); got != strings.Join(values, "\n")+"\n" {
		t.Error("the values differ")
	}
}

// rotLog changes a byte of a text in a running host's log, where only a start would read it.
func rotLog(t *testing.T, d *Device, text string) {
	Eventually(t, "the text is in the log of "+d.Name, func() bool {
		segments, _ := filepath.Glob(filepath.Join(d.Dir, "data/current/log/*.seg"))
		return slices.ContainsFunc(segments, func(segment string) bool {
			data, _ := os.ReadFile(segment)
			at := strings.Index(string(data), text)
			if at >= 0 {
				file, err := os.OpenFile(segment, os.O_WRONLY|os.O_SYNC, 0)
				Must(t, err)
				_, err = file.WriteAt([]byte{'!'}, int64(at))
				Must(t, errors.Join(err, file.Close()))
			}
			return at >= 0
		})
	})
}

func TestThreeHoldersShrinkOnlyToOneWithASoundLog(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	b, c := NewDevice(t, "b").Join(a, "storage"), NewDevice(t, "c").Join(a, "storage")
	a.HeldBy("a", "b", "c")
	a.Deploy("input \"in\" { type = string }\noutput \"out\" { from = in }")
	value := `"unread` + strings.Repeat(".", 10_000) + `"`
	a.Send("in", value)
	rotLog(t, a, "unread")
	b.Do("remove", c.Name, "--shrink")
	b.Do("remove", "b") // not through a, which drops its clients as it sets its store aside
	a.Host.Stop()
	if got := a.Run().Do("recv", "out", "--count", "1"); got != value+"\n" {
		t.Error("the value differs")
	}
}

func TestAStolenHubIsRemovedOnceAnotherMemberListens(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hub, p, q := NewDevice(t, "hub").Found("storage"), NewDevice(t, "p"), NewDevice(t, "q")
	for _, d := range []*Device{p, q} {
		d.Do("join", hub.Invite(), "--name", d.Name, "--offer", "storage", "--listen", "none")
		d.Run()
	}
	hub.HeldBy("hub", "p", "q")
	p.AwaitUp("q")
	Expect(t, 1, "--listen", "", "remove", "hub", "--shrink", "--dir", p.Dir)
	p.Host.Stop()
	p.Run("--listen", p.Listen)
	Eventually(t, "the hub can go", func() bool {
		return Attempt(t, "", "remove", "hub", "--shrink", "--keep", "q", "--dir", p.Dir).Status == 0
	})
	q.Deploy(PassOn(1))
}

func TestARemovalSaysThatItWaitsForAMissingLargeValue(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	b, c := NewDevice(t, "b").Join(a, "storage"), NewDevice(t, "c").Join(a, "storage")
	a.HeldBy("a", "b", "c")
	a.Deploy(Frames)
	SendFrames(t, a.Dir, 1)
	rotLargeValue(t, a, b, c)
	a.Await("a majority", func(s bodyline.Status) bool { return s.Majority })
	NewDevice(t, "d").Join(a, "storage")
	Expect(t, 1, "a large value is missing", "", "remove", "c", "--timeout", "50s", "--dir", a.Dir)
	a.Do("label", "works=yes")
}

func TestARetiringHolderSaysWhoCanInviteItsHeir(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	NewDevice(t, "absent").Enrol(a.Invite(), "storage")
	board := NewDevice(t, "board").Join(a, "sensor", "--hold=false")
	a.Await("that the board declines", func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Declines && m.Up })
	})
	Eventually(t, "its retirement", func() bool {
		Expect(t, 1, "", "", "remove", "a", "--timeout", "1s", "--dir", a.Dir)
		return someoneRetires(Fetch[bodyline.Status](t, "status", "--dir", a.Dir))
	})
	var refusal Result
	Eventually(t, "a refused invite", func() bool {
		refusal = Attempt(t, "", "invite", "--dir", a.Dir)
		return refusal.Status != 0
	})
	if !strings.Contains(refusal.Stderr, "invite from another running member") {
		t.Fatalf("it says %q", refusal.Stderr)
	}
	heir := NewDevice(t, "heir").Join(board, "storage")
	heir.Await("the removal's end", func(s bodyline.Status) bool { return s.Leader == "heir" && !someoneRetires(s) })
	heir.Do("remove", "absent")
}

// A member that has just started uses a tunnel until its own dial gets through. A short cut stands in for that slow dial.
func TestARemovalWaitsForALinkThatIsAboutToComeUp(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server := NewDevice(t, "server").Found("storage")
	NewDevice(t, "laptop").Join(server, "display")
	pi := LabDevice(t, "pi", 0).Join(server, "sensor")
	pi.AwaitUp("server", "laptop")
	pi.Impose("cut", []string{"server"})
	server.Await("a tunnel to the pi", func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Up && m.Via == "laptop" })
	})
	removal := Start(t, "remove", "laptop", "--shrink", "--dir", server.Dir)
	time.Sleep(500 * time.Millisecond)
	pi.Impose("cut", nil)
	if status := removal.Wait(); status != 0 {
		t.Errorf("remove ended with status %d", status)
	}
}
