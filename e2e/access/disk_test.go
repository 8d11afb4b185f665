package access

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// See journal/bugs/history-drops-for-room.md.
func TestAValueThatIsLargerThanAShareOfDiskDoesNotWaitInIt(t *testing.T) {
	t.Parallel()
	a := withShare(t, 1, RelayProgram)
	noise := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	if Attempt(t, fmt.Sprintf(`"%x"`, noise), "send", "in", "--dir", a.Dir).Status == 0 {
		t.Error("a value of 4 MiB waits in a share of 1")
	}
	a.Send("in", `"small"`)
}

// withShare gives a program a host that allows so many MiB.
func withShare(t *testing.T, mib int, program string) *Device {
	a := NewDevice(t, "a").Found("storage")
	a.Deploy(program)
	return setShare(a, mib)
}

func setShare(a *Device, mib int) *Device {
	t := a.T
	a.Do("allow", "disk", fmt.Sprint(mib, "MiB"))
	tooLarge := programOf(t, mib<<10+1)
	Eventually(t, "the share is in force", func() bool {
		return strings.Contains(Attempt(t, "", "deploy", tooLarge, "--dry-run", "--dir", a.Dir).Stderr, "`bodyline allow disk` on "+a.Name)
	})
	return a
}

func TestEveryBranchTogetherStaysWithinAShareOfDisk(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	var program strings.Builder
	for n := range 5 {
		fmt.Fprintf(&program, "input \"in%[1]d\" { type = string }\noutput \"out%[1]d\" { from = in%[1]d }\n", n)
	}
	a := withShare(t, 1, program.String())
	for n := range 5 {
		for Attempt(t, Noise(30_000), "send", fmt.Sprint("in", n), "--timeout", "1s", "--dir", a.Dir).Status == 0 {
			if stored := a.Traffic().StoredBytes; stored > 1<<20 {
				t.Fatalf("a share of 1 MiB holds %d bytes", stored)
			}
		}
	}
	if stored := a.Traffic().StoredBytes; stored < 5<<17 {
		t.Errorf("it takes only %d bytes", stored)
	}
}

// expectWait expects a component to wait within a share of 1 MiB, and to say why.
func expectWait(a *Device, component string) {
	a.T.Helper()
	Eventually(a.T, component+" to wait for room", func() bool {
		if stored := a.Traffic().StoredBytes; stored > 1<<20 {
			a.T.Fatalf("a share of 1 MiB holds %d bytes", stored)
		}
		r := Attempt(a.T, "", "health", "--dir", a.Dir)
		return r.Status != 0 && strings.Contains(r.Stdout+r.Stderr, component) && strings.Contains(r.Stdout+r.Stderr, "`bodyline allow disk` on a")
	})
}

// awaitRoom is expectWait, and then raises the share.
func awaitRoom(a *Device, component string) {
	a.T.Helper()
	expectWait(a, component)
	a.Do("allow", "disk", "64MiB")
}

func TestAStateOfMostOfAShareOfDiskCanBeReplaced(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := withShare(t, 4, "input \"in\" { type = int }\nfold \"f\" {\nfrom = in\nstart = [0]\nnext = range(value)\nemit = value\n}\noutput \"out\" { from = f }")
	for _, count := range []string{"720000", "720001"} {
		a.Send("in", count)
		Values(t, a.Dir, "out", count)
	}
	if state := a.Traffic().Components["f"].StateBytes; state <= 2<<20 {
		t.Errorf("the state has only %d bytes", state)
	}
}

func TestADevicesMessageWaitsAtItsBrokerForAShareOfDisk(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t)
	a := withShare(t, 1, fmt.Sprintf("mqtt_in \"camera\" {\nbroker = %q\ntopic = \"picture\"\ntype = string\n}\noutput \"out\" { from = camera }", broker.URL))
	holds := func(count uint64) {
		Eventually(t, "a picture", func() bool { return a.Traffic().Components["out"].Unacknowledged == count })
	}
	broker.Publish("picture", Noise(400_000), true)
	holds(1)
	broker.Publish("picture", Noise(900_000), false)
	awaitRoom(a, "camera")
	holds(2)
}

func TestTheBrokersQueuesStayWithinAShareOfDisk(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	h.Deploy(RelayProgram)
	setShare(h.Device, 1)
	camera, taken := ConnectWire(t, h.Addr, Lasting("camera")), 0
	for n := range 8 {
		topic := fmt.Sprint("picture", n)
		ConnectWire(t, h.Addr, Lasting(topic)).Subscribe(topic, 1) // It never acknowledges.
		if camera.Publish(topic, Noise(300_000), false) == 0 {
			taken++
		}
	}
	if stored := h.Traffic().StoredBytes; stored > 1<<20 || taken != 3 {
		t.Errorf("a share of 1 MiB holds %d bytes, in %d pictures", stored, taken)
	}
}

func TestADeviceReachesTheProgramOfABodyThatIsPastALoweredShareOfDisk(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	h.Deploy(strings.ReplaceAll(`input "in" { type = string }; history "past" {; from = in; keep = "1d"; }
mqtt_in "smoke" {; topic = "smoke"; type = int; }; output "out" { from = smoke }`, ";", "\n"))
	for range 30 {
		h.Send("in", strings.TrimSpace(Noise(50_000)))
	}
	Eventually(t, "a large history", func() bool { return h.Traffic().StoredBytes > 1<<20 })
	h.Do("allow", "disk", "1MiB")
	Eventually(t, "a refusal", func() bool { return Attempt(t, `"a"`, "send", "in", "--timeout", "1s", "--dir", h.Dir).Status != 0 })
	if code := ConnectWire(t, h.Addr, Lasting("smoke")).Publish("smoke", "1", false); code != 0 {
		t.Fatalf("the alarm was refused with %#x", code)
	}
	Values(t, h.Dir, "out", "1")
}

func TestAnEffectsAnswerWaitsForAShareOfDisk(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage,exec")
	a.Deploy(strings.ReplaceAll(`input "in" { type = int }; output "out" { from = photo }
exec "photo" {; from = in; command = ["sh", "-c", "head -c 450000 /dev/urandom | base64"]; }`, ";", "\n"))
	setShare(a, 1)
	for count := range uint64(2) {
		a.Send("in", "1")
		if count == 1 {
			awaitRoom(a, "photo")
		}
		Eventually(t, "an answer", func() bool { return a.Traffic().Components["out"].Unacknowledged == count+1 })
	}
	if ran := a.Traffic().Components["photo"]; ran.Failed != 0 {
		t.Errorf("the effect has %+v", ran)
	}
}

func TestAValueThatAProgramMakesStaysWithinAShareOfDisk(t *testing.T) {
	if t.Parallel(); known.Bug(t, "a share of 1 MiB holds") {
		return
	}
	a := withShare(t, 1, "input \"in\" { type = int }\nmap \"many\" {\nfrom = in\nto = range(value)\n}\noutput \"out\" { from = many }")
	a.Send("in", "900000")
	Eventually(t, "the value is made", func() bool { return a.Traffic().Components["many"].In == 1 })
	if stored := a.Traffic().StoredBytes; stored > 1<<20 {
		t.Errorf("a share of 1 MiB holds %d bytes", stored)
	}
}

func TestABacklogThatAMapLengthensIsWorkedOffUnderALoweredShareOfDisk(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	a.Deploy(strings.ReplaceAll(`input "in" { type = string }; map "twice" {; from = in; to = "${value}${value}"; needs = ["sensor"]; }
delay "later" {; from = twice; for = "100ms"; }; map "size" {; from = later; to = length(value); }; output "out" { from = size }`, ";", "\n"))
	const count = 12
	for range count {
		a.Send("in", strings.TrimSpace(Noise(300_000)))
	}
	a.Do("allow", "disk", "3MiB")
	Eventually(t, "a refusal", func() bool { return Attempt(t, `"a"`, "send", "in", "--timeout", "1s", "--dir", a.Dir).Status != 0 })
	a.Do("offer", "--add", "sensor")
	Eventually(t, "the backlog's end", func() bool { return a.Traffic().Components["out"].Unacknowledged >= count })
}

func TestADelayThatFillsAShareOfDiskEmptiesItAgain(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := withShare(t, 2, strings.ReplaceAll(`input "in" { type = int }
map "large" {; from = in; to = { id = value, list = [for n in range(0, 30000) : n * 100000000003 + value] }; }
delay "later" {; from = large; for = "300ms"; }; map "small" {; from = later; to = value.id; }; output "out" { from = small }`, ";", "\n"))
	saved := uint64(strings.Count(Attempt(t, strings.Repeat("7\n", 30), "send", "in", "--dir", a.Dir).Stdout, "saved"))
	if saved == 0 {
		t.Fatal("nothing was saved")
	}
	Eventually(t, "every saved value", func() bool { return a.Traffic().Components["out"].In == saved })
}
