package holders

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAHomeOutlivesItsOnlyStorageHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server := NewDevice(t, "server").Found("storage")
	alone := server.HeldBy("server")
	laptop := NewDevice(t, "laptop").Join(server, "display")
	board := NewDevice(t, "board").Join(server, "sensor")
	if s := board.HeldBy("server", "laptop", "board"); s.Survives != 1 || s.Leader != "server" || s.Epoch == alone.Epoch {
		t.Fatalf("status is %+v", s)
	}
	server.Do("deploy", Sums)
	SendNumbers(t, board.Dir, 1, 50)

	server.Kill()
	Must(t, os.RemoveAll(server.Dir))
	nas := NewDevice(t, "nas").Join(laptop, "storage")
	laptop.Do("remove", "server", "--keep", "board")
	nas.HeldBy("laptop", "board", "nas")
	SendNumbers(t, board.Dir, 51, 60)
	ReceiveSums(t, laptop.Dir, 1, 60)
}

func TestStandInsMakeWayForBetterMembers(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	board := NewDevice(t, "board").Found("sensor")
	DialOnly(t, "phone").Join(board, "display")
	NewDevice(t, "laptop").Join(board, "display").HeldBy("board", "phone", "laptop")
	server := NewDevice(t, "server").Join(board, "storage")
	server.HeldBy("board", "laptop", "server")
	server.Await("the lead", func(s bodyline.Status) bool { return s.Settled && s.Leader == "server" })
	server.Do("deploy", Sums)
	SendNumbers(t, board.Dir, 1, 3)
	if s := server.AwaitUp("phone"); s.Placement["screen"] != "laptop" || len(s.Standbys) > 0 {
		t.Errorf("status is %+v", s)
	}

	NewDevice(t, "nas").Join(board, "storage")
	NewDevice(t, "pc").Join(board, "storage").HeldBy("server", "nas", "pc")
	ReceiveSums(t, board.Dir, 1, 3)
}

func TestAHostDeclinesAndStatusSaysWhatThatCosts(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server := NewDevice(t, "server").Found("storage")
	NewDevice(t, "laptop").Join(server, "display")
	board := NewDevice(t, "board").Join(server, "sensor", "--hold=false")
	server.Await("the cost", func(s bodyline.Status) bool {
		return s.Settled && s.Survives == 0 && s.Advice == "board declined to hold; add 1 more member, or run board with --hold, and offer storage there if it has other Bodies"
	})
	if _, err := os.Stat(board.Dir + "/data"); err == nil {
		t.Error("the board has a store")
	}
	board.Kill()
	board.Run("--hold").HeldBy("server", "laptop", "board")
	board.Kill()
	board.Run("--hold=false").HeldBy("server")
}

func TestAFullDiskShowsEverywhereAndFreeingItHelps(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage,sensor,display")
	b, c := NewDevice(t, "b").Join(a, "storage"), LabDevice(t, "c", 0).Join(a, "storage")
	a.Do("deploy", Sums)
	a.HeldBy("a", "b", "c")
	c.Impose("disk_full", true)
	const advice = "free some space on the disk of c, or some inodes if `df -i` shows few"
	for _, d := range []*Device{a, b, c} {
		d.Await("the full disk", func(s bodyline.Status) bool {
			return s.Survives == 0 && s.Advice == advice && strings.HasSuffix(s.Members[2].Disk, "full")
		})
	}
	SendNumbers(t, a.Dir, 1, 3)
	b.Kill()
	a.Await("the true reason", func(s bodyline.Status) bool {
		return !s.Majority && strings.Contains(s.Reason, "c has a disk that is full") && s.Advice == advice
	})
	c.Impose("disk_full", false)
	a.Await("a majority", func(s bodyline.Status) bool { return s.Majority })
	SendNumbers(t, a.Dir, 4, 5)
	ReceiveSums(t, a.Dir, 1, 5)
}

func TestTheLeadLeavesASlowDisk(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	slow := LabDevice(t, "slow", 0)
	slow.Impose("sync_delay", "60ms")
	slow.Found("storage").HeldBy("slow")
	fast := NewDevice(t, "fast").Join(slow, "storage,sensor,display")
	NewDevice(t, "faster").Join(slow, "storage")
	fast.HeldBy("slow", "fast", "faster")
	slow.Deploy("input \"in\" { type = int }\noutput \"out\" { from = in }\n")
	fast.Await("another leader", func(s bodyline.Status) bool {
		fast.Send("in", "1")
		return s.Majority && s.Leader != "slow"
	})
}

func TestAShrinkDoesNotWaitForAMemberThatIsOff(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	NewDevice(t, "b").Join(a, "storage")
	NewDevice(t, "c").Join(a, "storage").HeldBy("a", "b", "c")
	NewDevice(t, "off").Enrol(a.Invite(), "display")
	a.Do("remove", "c", "--shrink")
	a.HeldBy("a")
}

func TestAShrinkEndsAnEarlierRemovalsWaitForAnHeir(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	NewDevice(t, "b").Join(a, "storage")
	NewDevice(t, "c").Join(a, "storage").HeldBy("a", "b", "c")
	NewDevice(t, "off").Enrol(a.Invite(), "storage")
	Expect(t, 1, "", "", "remove", "c", "--timeout", "1s", "--dir", a.Dir)
	a.Await("its retirement", someoneRetires)
	a.Do("remove", "off", "--shrink")
	a.Do("remove", "b", "--shrink")
	a.HeldBy("a")
	a.Await("both removals", func(s bodyline.Status) bool { return len(s.Members) == 1 })
}

func TestWorkComesBackFromAPhone(t *testing.T) {
	t.Parallel()
	server := NewDevice(t, "server").Found("storage,sensor")
	laptop := NewDevice(t, "laptop").Join(server, "display")
	DialOnly(t, "phone").Join(server, "display")
	server.Do("deploy", Sums)
	shownOn := func(name string) {
		server.Await("the screen on "+name, func(s bodyline.Status) bool { return s.Settled && s.Placement["screen"] == name })
	}
	shownOn("laptop")
	laptop.Kill()
	shownOn("phone")
	laptop.Run()
	shownOn("laptop")
}

func TestAMemberWithoutRoomForTheBodyIsNotAskedToHold(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server := NewDevice(t, "server").Found("storage")
	server.Deploy("input \"in\" { type = string }\noutput \"out\" { from = in }")
	server.Send("in", slices.Repeat([]string{strconv.Quote(strings.Repeat("x", 100_000))}, 100)...)
	NewDevice(t, "pc").Join(server, "storage")
	for name, offers := range map[string]string{"board": "display", "stick": "storage"} {
		small := NewDevice(t, name)
		small.Enrol(server.Invite(), offers)
		small.Do("allow", "disk", "8MiB")
		small.Run().AwaitUp("server")
	}
	server.Await("the advice", func(s bodyline.Status) bool { return s.Settled && strings.Contains(s.Advice, "allow disk") })
	server.Send("in", `"more"`)
	NewDevice(t, "laptop").Join(server, "display").HeldBy("server", "pc", "laptop")
	server.Send("in", `"more"`)
	Expect(t, 1, "no member has room", "", "remove", "laptop", "--dir", server.Dir)
}

func TestARemovalSaysWhyNobodyTakesThePlace(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server := NewDevice(t, "server").Found("storage")
	server.Deploy("input \"in\" { type = string }\noutput \"out\" { from = in }")
	server.Send("in", slices.Repeat([]string{strconv.Quote(strings.Repeat("x", 100_000))}, 100)...)
	NewDevice(t, "pc").Join(server, "storage")
	NewDevice(t, "laptop").Join(server, "storage").HeldBy("server", "pc", "laptop")
	stick := NewDevice(t, "stick")
	stick.Enrol(server.Invite(), "storage")
	stick.Do("allow", "disk", "8MiB")
	stick.Run().AwaitUp("server")
	phone := NewDevice(t, "phone").Join(server, "display")
	phone.AwaitUp("server")
	phone.Kill()
	Expect(t, 1, "bring back phone, ", "", "remove", "laptop", "--dir", server.Dir)
	phone.Run().HeldBy("server", "pc", "phone")
}
