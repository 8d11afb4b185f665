package story

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// The lost host is also the one that send and recv go through.
func TestLosingAHostLosesNoValue(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	victims := map[string]func(bodyline.Status) string{
		"leader": func(s bodyline.Status) string { return s.Leader },
		"screen": func(s bodyline.Status) string { return s.Placement["screen"] },
	}
	for role, pick := range victims {
		for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
			t.Run(fmt.Sprint(role, " ", signal), func(t *testing.T) {
				t.Parallel()
				k := Up(t, t.TempDir(), Sums)
				victim := pick(Await(t, k.Dir("host1"), "a settled Body", Settled))
				loseHost(t, k, victim, signal)
			})
		}
	}
}

func loseHost(t *testing.T, k *Cluster, victim string, signal syscall.Signal) {
	const count = 600
	recv := Start(t, "recv", "screen", "--dir", k.Dir(victim), "--json", "--count", fmt.Sprint(count))
	send := Start(t, "send", "numbers", "--dir", k.Dir(victim))
	go func() {
		defer send.Stdin.Close()
		for n := 1; n <= count; n++ {
			_, _ = fmt.Fprintln(send.Stdin, n) // A missing value fails the test below.
			time.Sleep(2 * time.Millisecond)
		}
	}()
	var epoch uint64
	for n := 1; n <= count; n++ {
		if line := send.Line(); line != fmt.Sprint(n, " saved") {
			t.Fatalf("send printed %q", line)
		}
		delivery := Decode[bodyline.Delivery](t, recv.Line())[0]
		CheckSum(t, delivery, n)
		if delivery.Epoch < epoch {
			t.Fatalf("epoch %d came after %d", delivery.Epoch, epoch)
		}
		if epoch = delivery.Epoch; n == count/6 {
			k.Signal(signal, victim)
		}
	}
	if send.Wait() != 0 || recv.Wait() != 0 {
		t.Fatal("send or recv failed")
	}
	if signal == syscall.SIGSTOP {
		k.Signal(syscall.SIGCONT, victim)
		Await(t, k.Dir(victim), "the woken host back", func(s bodyline.Status) bool { return s.Settled && s.Epoch > epoch })
	}
	SendNumbers(t, k.Dir(victim), count+1, count+5)
	ReceiveSums(t, k.Dir(victim), count+1, count+5)
}

func TestWithoutAMajorityTheBodyRefusesAndLaterResumes(t *testing.T) {
	t.Parallel()
	k := Up(t, t.TempDir(), Sums)
	if status := Await(t, k.Dir("host4"), "a settled Body", Settled); len(status.Holders) != 3 || status.Survives != 1 || status.Body != k.Body {
		t.Fatalf("status is %+v", status)
	}
	SendNumbers(t, k.Dir("host4"), 1, 10)

	k.Signal(syscall.SIGKILL, "host1", "host3")
	status := Await(t, k.Dir("host2"), "no majority", func(s bodyline.Status) bool { return !s.Majority && strings.Contains(s.Advice, "host1 or host3") })
	if status.Reason == "" {
		t.Error("status gives no reason")
	}
	refusal := Decode[bodyline.Outcome](t, Expect(t, 1, "", "11\n", "send", "numbers", "--dir", k.Dir("host2"), "--json"))[0]
	if refusal.Outcome != bodyline.Refused || refusal.Reason == "" {
		t.Fatalf("without a majority: %+v", refusal)
	}
	Expect(t, 1, "1 unknown", "11\n", "send", "numbers", "--dir", k.Dir("host1"), "--sender", "meter")

	returned := RunHost(t, k.Dir("host3"))
	Await(t, k.Dir("host2"), "a majority", Settled)
	SendNumbers(t, k.Dir("host2"), 11, 20)

	Must(t, returned.Cmd.Process.Kill())
	returned.Wait()
	k.Signal(syscall.SIGKILL, "host2", "host4", "host5")
	if status := k.Stop(); status != 0 {
		t.Fatalf("up exited with %d", status)
	}
	if again := Up(t, k.Root); again.Body != k.Body || len(again.Hosts) != 5 {
		t.Fatalf("resumed as %+v", again)
	}
	SendNumbers(t, k.Dir("host5"), 21, 30)
	ReceiveSums(t, k.Dir("host1"), 1, 30)
}

func TestValuesWaitForADisplay(t *testing.T) {
	t.Parallel()
	k := Up(t, t.TempDir(), Sums)
	k.Signal(syscall.SIGKILL, "host2", "host4")
	const silent = "it needs display, and the leader has no answer from "
	Await(t, k.Dir("host1"), "the screen refused", func(s bodyline.Status) bool { return strings.HasPrefix(s.Refused["screen"], silent) })
	Expect(t, 0, silent, "", "plan", "--dir", k.Dir("host1"))
	SendNumbers(t, k.Dir("host1"), 1, 10)
	RunHost(t, k.Dir("host4"))
	ReceiveSums(t, k.Dir("host1"), 1, 10)
}

func TestTheDemoSurvivesWhatItSuggests(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	demo := Start(t, "up", "--dir", t.TempDir())
	pid, err := strconv.Atoi(regexp.MustCompile(`kill -9 (\d+)`).FindStringSubmatch(demo.LineWith("kill -9"))[1])
	Must(t, err)
	demo.LineWith("hall averages")
	Must(t, syscall.Kill(pid, syscall.SIGKILL))
	demo.LineWith("moved from")
	demo.LineWith("after reading 3")
	if status := demo.Stop(); status != 0 {
		t.Fatalf("up exited with %d", status)
	}
}

func TestUpGoesOnWithoutItsFirstHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for _, hears := range []bool{true, false} {
		root := t.TempDir()
		k := Up(t, root, Sums, "--hosts", "4")
		if !hears {
			k.Signal(syscall.SIGKILL, "host1")
		}
		if Succeed(t, "remove", "host1", "--dir", k.Dir("host2")); hears {
			Await(t, k.Dir("host1"), "the news of its removal", func(s bodyline.Status) bool { return s.Host == "" })
		}
		k.Stop()
		k = Up(t, root, Sums, "--hosts", "5")
		SendNumbers(t, k.Dir("host5"), 1, 3)
	}
}
