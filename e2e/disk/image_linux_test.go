package disk

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// These are tests of journal/bugs/early-image-stops-body.md.

// earlyImage takes an image of a Body's only member, and lets the Body grow to three holders and a standby.
// It returns one of the others, and a function that starts the image at a new address and waits for it to stop.
func earlyImage(t *testing.T, home LAN, first Machine) (other Machine, restart func(meanwhile ...func())) {
	first.Do("deploy", Sums)
	SendNumbers(t, first.Dir, 1, 3)
	first.Host.Stop()
	restore := first.TakeImageWithIdentity()
	first.Run()
	other = home.Plug("b", "192.0.2.2")
	other.Join(first.Device, "storage,sensor,display")
	home.Plug("c", "192.0.2.3").Join(first.Device, "storage")
	home.Plug("d", "192.0.2.4").Join(first.Device, "storage").Await("a standby", func(s bodyline.Status) bool { return s.Settled && len(s.Standbys) == 1 })
	return other, func(meanwhile ...func()) {
		restore()
		time.Sleep(17 * time.Second) // By then the others ask for it only every 16 s.
		first.Move("192.0.2.9")
		rebooted := []string{"unshare", "-m", "sh", "-c", `mount -t tmpfs none /dev/shm && exec "$@"`, "sh", os.Args[0]}
		Launchers.Store(first.Dir, slices.Concat([]string(first.Namespace), rebooted))
		began := time.Now()
		first.Run()
		for _, do := range meanwhile {
			do()
			began = time.Now()
		}
		first.Await("the image to stop", func(s bodyline.Status) bool { return !s.Majority && strings.Contains(s.Reason, "image") })
		t.Logf("it stopped after %v", time.Since(began))
		if time.Since(began) > 5*time.Second {
			t.Error("the image waited to be asked for")
		}
		SendNumbers(t, other.Dir, 4, 6)
		ReceiveSums(t, other.Dir, 1, 6)
	}
}

func foundOnLAN(t *testing.T) (LAN, Machine) {
	testkit.Long(t)
	t.Parallel()
	home := NewLAN(t)
	founder := home.Plug("a", "192.0.2.1")
	founder.Found("storage,sensor,display")
	return home, founder
}

func TestAnEarlyImageOfAMemberStopsAtAnotherAddress(t *testing.T) {
	testkit.Long(t)
	home, founder := foundOnLAN(t)
	other, restart := earlyImage(t, home, founder)
	restart()
	other.Await("a report", func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Troubles, func(t bodyline.Trouble) bool { return t.Kind == "old-image" })
	})
}

func TestAnEarlyImageOfARemovedFounderStopsAtAnotherAddress(t *testing.T) {
	testkit.Long(t)
	home, founder := foundOnLAN(t)
	other, restart := earlyImage(t, home, founder)
	other.Do("remove", "a", "--keep-tokens")
	restart()
}

func TestAnImageOfARemovedMemberThatWasOnceAloneStops(t *testing.T) {
	testkit.Long(t)
	home, founder := foundOnLAN(t)
	heir := home.Plug("heir", "192.0.2.5")
	heir.Join(founder.Device, "storage,sensor,display").AwaitUp("a")
	heir.Do("remove", "a", "--keep-tokens", "--shrink")
	founder.Kill()
	other, restart := earlyImage(t, home, heir)
	other.Do("remove", "heir", "--keep-tokens")
	restart()
}

// Only the folder in its first place can pass for an image, so a copy plays the member that goes on running.
func TestAnEarlyImageStopsBesideTheMemberThatItIsOf(t *testing.T) {
	testkit.Long(t)
	home, founder := foundOnLAN(t)
	other, restart := earlyImage(t, home, founder)
	founder.Signal(syscall.SIGSTOP)
	member := home.Plug("e", "192.0.2.5")
	Must(t, exec.Command("cp", "-aT", founder.Dir, member.Dir).Run())
	member.Run()
	other.AwaitUp("a")
	founder.Ip(t, "link set eth0 down")
	restart(func() {
		founder.Await("the image to run alone", func(s bodyline.Status) bool { return s.Majority })
		SendNumbers(t, founder.Dir, 100, 100)
		founder.Ip(t, "link set eth0 up")
	})
}
