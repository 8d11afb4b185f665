package main

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
)

// heldBy waits until the Body has settled on these holders, in the order in which they joined.
func (d *device) heldBy(names ...string) bodyline.Status {
	d.t.Helper()
	return d.await("the holders "+strings.Join(names, ", "), func(s bodyline.Status) bool { return s.Settled && slices.Equal(s.Holders, names) })
}

func TestAHomeOutlivesItsOnlyStorageHost(t *testing.T) {
	t.Parallel()
	server := newDevice(t, "server").found("storage")
	alone := server.heldBy("server")
	laptop := newDevice(t, "laptop").join(server, "display")
	board := newDevice(t, "board").join(server, "sensor")
	if s := board.heldBy("server", "laptop", "board"); s.Survives != 1 || s.Leader != "server" || s.Epoch == alone.Epoch {
		t.Fatalf("status is %+v", s)
	}
	server.do("deploy", sums)
	sendNumbers(t, board.dir, 1, 50)

	server.kill()
	must(t, os.RemoveAll(server.dir))
	nas := newDevice(t, "nas").join(laptop, "storage")
	laptop.do("remove", "server", "--keep", "board")
	nas.heldBy("laptop", "board", "nas")
	sendNumbers(t, board.dir, 51, 60)
	receiveSums(t, laptop.dir, 1, 60)
}

func TestStandInsMakeWayForBetterMembers(t *testing.T) {
	t.Parallel()
	board := newDevice(t, "board").found("sensor")
	dialOnly(t, "phone").join(board, "display")
	newDevice(t, "laptop").join(board, "display").heldBy("board", "phone", "laptop")
	server := newDevice(t, "server").join(board, "storage")
	server.heldBy("board", "laptop", "server")
	server.await("the lead", func(s bodyline.Status) bool { return s.Settled && s.Leader == "server" })
	server.do("deploy", sums)
	sendNumbers(t, board.dir, 1, 3)
	if s := server.awaitUp("phone"); s.Placement["screen"] != "laptop" || len(s.Standbys) > 0 {
		t.Errorf("status is %+v", s)
	}

	newDevice(t, "nas").join(board, "storage")
	newDevice(t, "pc").join(board, "storage").heldBy("server", "nas", "pc")
	receiveSums(t, board.dir, 1, 3)
}

func TestAHostDeclinesAndStatusSaysWhatThatCosts(t *testing.T) {
	t.Parallel()
	server := newDevice(t, "server").found("storage")
	newDevice(t, "laptop").join(server, "display")
	board := newDevice(t, "board").join(server, "sensor", "--hold=false")
	server.await("the cost", func(s bodyline.Status) bool {
		return s.Settled && s.Survives == 0 && s.Advice == "board declined to hold; add 1 more member, or run board with --hold, and offer storage there if it has other Bodies"
	})
	if _, err := os.Stat(board.dir + "/data"); err == nil {
		t.Error("the board has a store")
	}
	board.kill()
	board.run("--hold").heldBy("server", "laptop", "board")
	board.kill()
	board.run("--hold=false").heldBy("server")
}

func TestAFullDiskShowsEverywhereAndFreeingItHelps(t *testing.T) {
	t.Parallel()
	a := newDevice(t, "a").found("storage,sensor,display")
	b, c := newDevice(t, "b").join(a, "storage"), labDevice(t, "c", 0).join(a, "storage")
	a.do("deploy", sums)
	a.heldBy("a", "b", "c")
	c.impose("disk_full", true)
	const advice = "free some space on the disk of c"
	for _, d := range []*device{a, b, c} {
		d.await("the full disk", func(s bodyline.Status) bool {
			return s.Survives == 0 && s.Advice == advice && strings.HasSuffix(s.Members[2].Disk, "full")
		})
	}
	sendNumbers(t, a.dir, 1, 3)
	b.kill()
	a.await("the true reason", func(s bodyline.Status) bool {
		return !s.Majority && strings.Contains(s.Reason, "c has a disk that is full") && s.Advice == advice
	})
	c.impose("disk_full", false)
	a.await("a majority", func(s bodyline.Status) bool { return s.Majority })
	sendNumbers(t, a.dir, 4, 5)
	receiveSums(t, a.dir, 1, 5)
}

func TestTheLeadLeavesASlowDisk(t *testing.T) {
	t.Parallel()
	slow := labDevice(t, "slow", 0)
	slow.impose("sync_delay", "60ms")
	slow.found("storage").heldBy("slow")
	fast := newDevice(t, "fast").join(slow, "storage,sensor,display")
	newDevice(t, "faster").join(slow, "storage")
	fast.heldBy("slow", "fast", "faster")
	slow.deploy("input \"in\" { type = int }\noutput \"out\" { from = in }\n")
	fast.await("another leader", func(s bodyline.Status) bool {
		fast.send("in", "1")
		return s.Majority && s.Leader != "slow"
	})
}

func TestAShrinkDoesNotWaitForAMemberThatIsOff(t *testing.T) {
	t.Parallel()
	a := newDevice(t, "a").found("storage")
	newDevice(t, "b").join(a, "storage")
	newDevice(t, "c").join(a, "storage").heldBy("a", "b", "c")
	newDevice(t, "off").enrol(a.invite(), "display")
	a.do("remove", "c", "--shrink")
	a.heldBy("a")
}

func TestWorkComesBackFromAPhone(t *testing.T) {
	t.Parallel()
	server := newDevice(t, "server").found("storage,sensor")
	laptop := newDevice(t, "laptop").join(server, "display")
	dialOnly(t, "phone").join(server, "display")
	server.do("deploy", sums)
	shownOn := func(name string) {
		server.await("the screen on "+name, func(s bodyline.Status) bool { return s.Settled && s.Placement["screen"] == name })
	}
	shownOn("laptop")
	laptop.kill()
	shownOn("phone")
	laptop.run()
	shownOn("laptop")
}

func TestAMemberWithoutRoomForTheBodyIsNotAskedToHold(t *testing.T) {
	t.Parallel()
	server := newDevice(t, "server").found("storage")
	server.deploy("input \"in\" { type = string }\noutput \"out\" { from = in }")
	server.send("in", slices.Repeat([]string{strconv.Quote(strings.Repeat("x", 100_000))}, 100)...)
	newDevice(t, "pc").join(server, "storage")
	for name, offers := range map[string]string{"board": "display", "stick": "storage"} {
		small := newDevice(t, name)
		small.enrol(server.invite(), offers)
		small.do("allow", "disk", "8MiB")
		small.run().awaitUp("server")
	}
	server.await("the advice", func(s bodyline.Status) bool { return s.Settled && strings.Contains(s.Advice, "allow disk") })
	server.send("in", `"more"`)
	newDevice(t, "laptop").join(server, "display").heldBy("server", "pc", "laptop")
	server.send("in", `"more"`)
	expect(t, 1, "no member has room", "", "remove", "laptop", "--dir", server.dir)
}

func TestARemovalSaysWhyNobodyTakesThePlace(t *testing.T) {
	t.Parallel()
	server := newDevice(t, "server").found("storage")
	server.deploy("input \"in\" { type = string }\noutput \"out\" { from = in }")
	server.send("in", slices.Repeat([]string{strconv.Quote(strings.Repeat("x", 100_000))}, 100)...)
	newDevice(t, "pc").join(server, "storage")
	newDevice(t, "laptop").join(server, "storage").heldBy("server", "pc", "laptop")
	stick := newDevice(t, "stick")
	stick.enrol(server.invite(), "storage")
	stick.do("allow", "disk", "8MiB")
	stick.run().awaitUp("server")
	phone := newDevice(t, "phone").join(server, "display")
	phone.awaitUp("server")
	phone.kill()
	expect(t, 1, "bring back phone, ", "", "remove", "laptop", "--dir", server.dir)
	phone.run().heldBy("server", "pc", "phone")
}
