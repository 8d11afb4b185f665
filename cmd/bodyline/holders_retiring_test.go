package main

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
)

func TestARetiringHolderWorksAndInvitesWhileNobodyElseCan(t *testing.T) {
	t.Parallel()
	a := newDevice(t, "a").found("storage")
	a.deploy(passOn(1))
	b := newDevice(t, "b").join(a, "storage")
	a.awaitUp("b")
	b.kill()
	a.awaitAway("b")
	expect(t, 1, "", "", "remove", "a", "--timeout", "1s", "--dir", a.dir)
	a.await("its retirement", someoneRetires)
	a.send("in", "7")
	c := newDevice(t, "c").join(a, "storage")
	c.heldBy("c")
	if got := c.do("recv", "out", "--count", "1"); got != "7\n" {
		t.Errorf("the output has %q", got)
	}
}

func someoneRetires(s bodyline.Status) bool {
	return slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Retiring })
}

func TestAHostThatIsRemovedDoesNotSayThatItsCallerWas(t *testing.T) {
	t.Parallel()
	pi := newDevice(t, "pi").found("storage")
	old := newDevice(t, "old").join(pi, "display", "--hold=false")
	old.await("its refusal to hold", func(s bodyline.Status) bool { return s.Majority && s.Members[1].Declines })
	newDevice(t, "heir").enrol(pi.invite(), "storage")
	throughOld, err := bodyline.Connect(bodyline.Options{Dir: pi.dir, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != old.listen {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}})
	must(t, err)
	defer throughOld.Close()
	outcome := make(chan error, 1)
	go func() { _, err := throughOld.Retire(t.Context(), bodyline.Removal{Name: "pi"}); outcome <- err }()
	pi.await("its retirement", someoneRetires)
	if pi.do("remove", "old"); <-outcome == nil {
		t.Error("the only holder is said to be removed")
	}
}

func TestTheLastMemberWithAnAddressIsNotRemovedFromBetweenOthers(t *testing.T) {
	t.Parallel()
	t.Run("they only dial", func(t *testing.T) { removesNoHub(t, func(d *device) []string { d.listen = "none"; return nil }) })
	t.Run("nobody reaches them", func(t *testing.T) {
		removesNoHub(t, func(*device) []string { return []string{"--advertise", newDevice(t, "nobody").listen} })
	})
}

func removesNoHub(t *testing.T, hide func(*device) (flags []string)) {
	t.Parallel()
	hub := newDevice(t, "hub").found("storage")
	var phones []*device
	for _, name := range []string{"p", "q", "r"} {
		phone := newDevice(t, name)
		flags := hide(phone)
		phone.do(append([]string{"join", hub.invite(), "--name", name, "--offer", "storage", "--listen", phone.listen}, flags...)...)
		phones = append(phones, phone.run())
	}
	hub.awaitUp("p", "q", "r")
	phones[0].awaitUp("q", "r")
	phones[1].awaitUp("r")
	hub.await("that it is the hub", func(s bodyline.Status) bool { return len(s.Holders) == 3 && s.Survives == 0 })
	expect(t, 1, "could not reach each other", "", "remove", "hub", "--shrink", "--dir", hub.dir)
	newDevice(t, "heir").join(hub, "storage").awaitUp("p", "q", "r")
	eventually(t, "the hub can go", func() bool { return attempt(t, "", "remove", "hub", "--keep", "q", "--dir", phones[0].dir).status == 0 })
	phones[1].deploy(passOn(1))
}

func TestADeadMemberIsRemovedThoughItHadTheLastAddress(t *testing.T) {
	t.Parallel()
	p := newDevice(t, "p").found("storage")
	hub, q := newDevice(t, "hub"), newDevice(t, "q")
	q.listen = "none"
	for name, d := range map[string]*device{"hub": hub, "q": q} {
		d.do("join", p.invite(), "--name", name, "--offer", "display", "--hold=false", "--listen", d.listen)
	}
	p.host.stop()
	p.run("--listen", "none").await("that it has no address", func(s bodyline.Status) bool { return s.Majority && len(s.Members[0].Addrs) == 0 })
	p.do("remove", "hub")
}

func rotByte(t *testing.T, file string) {
	data, err := os.ReadFile(file)
	must(t, err)
	data[len(data)/2]++
	must(t, os.WriteFile(file, data, 0o600))
}

// rotLargeValue changes a byte of the one that each host has, and restarts them, so that none has read it.
func rotLargeValue(t *testing.T, devices ...*device) {
	for _, d := range devices {
		awaitBlobs(t, d.dir, 1)
	}
	killTogether(devices...)
	for _, d := range devices {
		rotByte(t, blobFiles(d.dir)[0])
		d.run()
	}
}

func TestAHandoverThatCouldNotEndDoesNotBegin(t *testing.T) {
	t.Parallel()
	t.Run("the heir has no copy", func(t *testing.T) { staysWithItsHolder(t, false) })
	t.Run("the heir's copy is damaged too", func(t *testing.T) { staysWithItsHolder(t, true) })
}

func staysWithItsHolder(t *testing.T, copied bool) {
	t.Parallel()
	a, b := newDevice(t, "a").found("storage"), newDevice(t, "b")
	a.deploy(frames)
	sendFrames(t, a.dir, 1)
	if copied {
		rotLargeValue(t, a, b.join(a, "storage"))
	} else {
		rotLargeValue(t, a)
		b.join(a, "storage")
	}
	b.await("a standby", func(s bodyline.Status) bool { return s.Majority && len(s.Standbys) == 1 })
	expect(t, 1, "", "", "remove", "a", "--timeout", "3s", "--dir", b.dir)
	if s := fetch[bodyline.Status](t, "status", "--dir", a.dir); len(s.Outgoing) > 0 {
		t.Fatalf("the holders are changing from %v to %v", s.Outgoing, s.Holders)
	}
	b.kill()
	a.do("label", "works=yes")
}

func TestAMissingLargeValueKeepsNoDeadHolder(t *testing.T) {
	t.Parallel()
	a := newDevice(t, "a").found("storage")
	b, c := newDevice(t, "b").join(a, "storage"), newDevice(t, "c").join(a, "storage")
	a.heldBy("a", "b", "c")
	a.deploy(frames)
	sendFrames(t, a.dir, 1)
	c.kill()
	rotLargeValue(t, a, b)
	a.await("a majority", func(s bodyline.Status) bool { return s.Majority })
	newDevice(t, "d").join(a, "storage")
	a.do("remove", "c", "--timeout", "50s")
	a.heldBy("a", "b", "d")
}

func TestALoneHolderHandsOverOnlyToASoundState(t *testing.T) {
	t.Parallel()
	a := newDevice(t, "a").found("storage")
	a.deploy("input \"in\" { type = string }\noutput \"out\" { from = in }")
	random, noise, values := rand.NewChaCha8([32]byte{}), make([]byte, 5000), make([]string, 200)
	for i := range values {
		_, _ = random.Read(noise)
		values[i] = fmt.Sprintf(`"%x"`, noise)
	}
	b := newDevice(t, "b").join(a, "storage")
	b.await("a standby", func(s bodyline.Status) bool { return s.Settled && len(s.Standbys) == 1 })
	a.send("in", values...)
	b.do("backup", filepath.Join(t.TempDir(), "backup")) // which makes a checkpoint
	b.host.stop()
	b.run().await("a majority", settled) // and a start moves that into tables
	b.host.stop()
	tables, _ := filepath.Glob(filepath.Join(b.dir, "data/current/state/*.blob"))
	if len(tables) == 0 {
		t.Fatal("b has no values in tables")
	}
	for _, table := range tables {
		rotByte(t, table)
	}
	b.run()
	a.do("remove", "a")
	if got := b.do("recv", "out", "--count", "200"); got != strings.Join(values, "\n")+"\n" {
		t.Error("the values differ")
	}
}

// rotLog changes a byte of a text in a running host's log, where only a start would read it.
func rotLog(t *testing.T, d *device, text string) {
	eventually(t, "the text is in the log of "+d.name, func() bool {
		segments, _ := filepath.Glob(filepath.Join(d.dir, "data/current/log/*.seg"))
		return slices.ContainsFunc(segments, func(segment string) bool {
			data, _ := os.ReadFile(segment)
			at := strings.Index(string(data), text)
			if at >= 0 {
				file, err := os.OpenFile(segment, os.O_WRONLY|os.O_SYNC, 0)
				must(t, err)
				_, err = file.WriteAt([]byte{'!'}, int64(at))
				must(t, errors.Join(err, file.Close()))
			}
			return at >= 0
		})
	})
}

func TestThreeHoldersShrinkOnlyToOneWithASoundLog(t *testing.T) {
	t.Parallel()
	a := newDevice(t, "a").found("storage")
	b, c := newDevice(t, "b").join(a, "storage"), newDevice(t, "c").join(a, "storage")
	a.heldBy("a", "b", "c")
	a.deploy("input \"in\" { type = string }\noutput \"out\" { from = in }")
	value := `"unread` + strings.Repeat(".", 10_000) + `"`
	a.send("in", value)
	rotLog(t, a, "unread")
	b.do("remove", c.name, "--shrink")
	b.do("remove", "b") // not through a, which drops its clients as it sets its store aside
	a.host.stop()
	if got := a.run().do("recv", "out", "--count", "1"); got != value+"\n" {
		t.Error("the value differs")
	}
}

func TestAStolenHubIsRemovedOnceAnotherMemberListens(t *testing.T) {
	t.Parallel()
	hub, p, q := newDevice(t, "hub").found("storage"), newDevice(t, "p"), newDevice(t, "q")
	for _, d := range []*device{p, q} {
		d.do("join", hub.invite(), "--name", d.name, "--offer", "storage", "--listen", "none")
		d.run()
	}
	hub.heldBy("hub", "p", "q")
	p.awaitUp("q")
	expect(t, 1, "--listen", "", "remove", "hub", "--shrink", "--dir", p.dir)
	p.host.stop()
	p.run("--listen", p.listen)
	eventually(t, "the hub can go", func() bool {
		return attempt(t, "", "remove", "hub", "--shrink", "--keep", "q", "--dir", p.dir).status == 0
	})
	q.deploy(passOn(1))
}

func TestARemovalSaysThatItWaitsForAMissingLargeValue(t *testing.T) {
	t.Parallel()
	a := newDevice(t, "a").found("storage")
	b, c := newDevice(t, "b").join(a, "storage"), newDevice(t, "c").join(a, "storage")
	a.heldBy("a", "b", "c")
	a.deploy(frames)
	sendFrames(t, a.dir, 1)
	rotLargeValue(t, a, b, c)
	a.await("a majority", func(s bodyline.Status) bool { return s.Majority })
	newDevice(t, "d").join(a, "storage")
	expect(t, 1, "a large value is missing", "", "remove", "c", "--timeout", "50s", "--dir", a.dir)
	a.do("label", "works=yes")
}

func TestARetiringHolderSaysWhoCanInviteItsHeir(t *testing.T) {
	t.Parallel()
	a := newDevice(t, "a").found("storage")
	newDevice(t, "absent").enrol(a.invite(), "storage")
	board := newDevice(t, "board").join(a, "sensor", "--hold=false")
	a.await("that the board declines", func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Declines && m.Up })
	})
	eventually(t, "its retirement", func() bool {
		expect(t, 1, "", "", "remove", "a", "--timeout", "1s", "--dir", a.dir)
		return someoneRetires(fetch[bodyline.Status](t, "status", "--dir", a.dir))
	})
	var refusal result
	eventually(t, "a refused invite", func() bool {
		refusal = attempt(t, "", "invite", "--dir", a.dir)
		return refusal.status != 0
	})
	if !strings.Contains(refusal.stderr, "invite from another running member") {
		t.Fatalf("it says %q", refusal.stderr)
	}
	heir := newDevice(t, "heir").join(board, "storage")
	heir.await("the removal's end", func(s bodyline.Status) bool { return s.Leader == "heir" && !someoneRetires(s) })
	heir.do("remove", "absent")
}

// A member that has just started uses a tunnel until its own dial gets through. A short cut stands in for that slow dial.
func TestARemovalWaitsForALinkThatIsAboutToComeUp(t *testing.T) {
	t.Parallel()
	server := newDevice(t, "server").found("storage")
	newDevice(t, "laptop").join(server, "display")
	pi := labDevice(t, "pi", 0).join(server, "sensor")
	pi.awaitUp("server", "laptop")
	pi.impose("cut", []string{"server"})
	server.await("a tunnel to the pi", func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Up && m.Via == "laptop" })
	})
	removal := start(t, "remove", "laptop", "--shrink", "--dir", server.dir)
	time.Sleep(500 * time.Millisecond)
	pi.impose("cut", nil)
	if status := removal.wait(); status != 0 {
		t.Errorf("remove ended with status %d", status)
	}
}
