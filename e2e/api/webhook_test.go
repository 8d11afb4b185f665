package api

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAWebhookIsServedToADeviceThatClosesItsHalfOfTheConnection(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := LabDevice(t, "pi", 0).Found("storage")
	pi.Deploy(PassOn(1))
	hook := HookAt(pi)
	pi.Impose("sync_delay", "4ms") // so that a device closes before, during and after its save
	const atOnce, later = 40, 40
	answers, began := map[int64]int{}, time.Now()
	for n := int64(1); n <= atOnce+later; n++ {
		asked := hook.Dial().Ask(fmt.Sprint("GET /v1/hook/in?value=", n), "")
		time.Sleep(time.Duration(n-atOnce) * time.Millisecond)
		answers[n], _ = asked.HangUp().Answer()
	}
	pi.Send("in", "0")
	entered, refusals := numbersBeforeZero(pi), 0
	for n, status := range answers {
		if status != 200 && status != 503 || entered[n] != (status == 200) {
			t.Errorf("value %d was answered %d, and entered: %v", n, status, entered[n])
		} else if status == 503 {
			refusals++
		}
	}
	// Only a host that is held up for a second takes such a device for gone.
	if took := time.Since(began); refusals > int(took/time.Second) || refusals == len(answers) {
		t.Errorf("%d values were refused in %v", refusals, took)
	}
}

func TestAWebhookThatMayHaveBeenSavedIsNotAnsweredAsOneToSendAgain(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, laptop := WithLaptop(t)
	hook, watcher := HookAt(laptop), Issue(t, laptop.Dir, "use")
	// The laptop is to stop between the saving of a value and its receipt. If it gets that, it starts again.
	for n := 1; n <= 10; n++ {
		stream, w := watcher.Open("GET /v1/watch/out", ""), hook.Dial()
		pi.Impose("link", "300ms") // It delays only what pi sends.
		w.Ask("GET /v1/hook/in?value=1", "")
		Eventually(t, "the value is saved", func() bool { return pi.Traffic().Components["out"].Unacknowledged == uint64(n) })
		laptop.Impose("deaf", []string{"*"})
		laptop.Signal(syscall.SIGTERM)
		status, content := w.Answer()
		watcher.Finish(stream, 200, `"code":"unavailable"`)
		if status != 200 {
			if status != 504 || !strings.Contains(content, `"unsure":true`) {
				t.Errorf("a saved value was answered %d: %s", status, content)
			}
			return
		}
		laptop.Host.Wait()
		laptop.Impose("deaf", nil)
		pi.Impose("link", "0ms")
		laptop.Run().AwaitUp("pi")
	}
	t.Error("the laptop had the receipt every time")
}

func TestWatchersLeaveRoomForWebhooks(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(PassOn(1))
	hook, watcher := HookAt(pi), Issue(t, pi.Dir, "use")
	for range 256 {
		defer watcher.Open("GET /v1/watch/out", "").Body.Close()
	}
	watcher.Expect("GET /v1/watch/out", "", 429, `"busy"`)
	hook.Expect("GET /v1/hook/in?value=1", "", 200, "saved")
}

func TestAMemberWithoutAMajorityDoesNotJudgeAWebhookByItsOldProgram(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, laptop := WithLaptop(t)
	hook := HookAt(laptop)
	if status, content := hook.Dial().Ask("GET /v1/hook/in?value=1.5", "").Answer(); status != 400 {
		t.Errorf("a bad value was answered %d: %s", status, content)
	}
	pi.Host.Stop()
	if status, content := hook.Dial().Ask("GET /v1/hook/in?value=1.5", "").Answer(); status != 503 {
		t.Errorf("a value that a deploy may have made good was answered %d: %s", status, content)
	}
}

func TestTheOwnerHearsOfARefusedWebhook(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy("input \"in\" { type = { wet = bool } }\noutput \"out\" { from = in }")
	hook := HookAt(pi)
	for _, refused := range []struct {
		route, content string
		status         int
		cause, value   string
	}{
		{"POST /v1/hook/in", `{"wet":"very","rssi":-61}`, 400, "want bool", `{"wet":"very","rssi":-61}`},
		{"POST /v1/hook/in", "wet=2", 400, "want bool", `"wet=2"`},
		{"GET /v1/hook/in?temp=5.1&token=" + hook.Token, "", 400, "no reading", `"temp=5.1"`},
		{"GET /v1/hook/inn?value=7", "", 403, "token issue inn", `7`},
	} {
		hook.Expect(refused.route, refused.content, refused.status, refused.cause)
		Expect(t, 1, refused.cause, "", "health", "--dir", pi.Dir)
		if failure := pi.Do("recv", "errors", "--count", "1"); !strings.Contains(failure, `"value":`+refused.value) || strings.Contains(failure, hook.Token) {
			t.Errorf("after %s, the error stream has %s", refused.route, failure)
		}
		pi.Do("dismiss", "in")
	}
}

func TestRefusedWebhooksCannotFillABody(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(PassOn(1))
	device := HookAt(pi).Dial()
	for range 110 {
		device.Ask("GET /v1/hook/in?text=wet", "").Answer()
	}
	Expect(t, 0, "in failed on 110 values", "", "why", "in", "--dir", pi.Dir)
	Expect(t, 1, "has had only 100 values", "", "recv", "errors", "--after", "101", "--dir", pi.Dir)
}

func TestAWebhookThatIsSentAgainWithItsKeyEntersOnce(t *testing.T) {
	t.Parallel()
	pi, laptop := WithLaptop(t)
	first, second := HookAt(pi), Issue(t, laptop.Dir, "use")
	second.Token = first.Token
	post := func(at Caller, key, value string) (status int, content string) {
		w := at.Dial()
		_, err := fmt.Fprintf(w, "POST /v1/hook/in?value=%s&token=%s HTTP/1.1\r\nHost: body\r\nIdempotency-Key: %s\r\n\r\n", value, at.Token, key)
		Must(t, err)
		return w.Answer()
	}
	for _, key := range []string{"a", "b", "a"} {
		for _, at := range []Caller{first, second} {
			if status, content := post(at, key, "7"); status != 200 {
				t.Errorf("key %s was answered %d: %s", key, status, content)
			}
		}
	}
	if status, content := post(first, "a", "8"); status != 400 {
		t.Errorf("another value under a used key was answered %d: %s", status, content)
	}
	if status, content := post(first, "c", "1.5"); status != 400 {
		t.Errorf("a bad value under a new key was answered %d: %s", status, content)
	}
	pi.Send("in", "9")
	Values(t, pi.Dir, "out", "7", "7", "9")
}

func TestWebhooksTakeWhatDevicesSendThroughALostHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	hosts := []*Device{pi, NewDevice(t, "nas").Join(pi, "storage"), NewDevice(t, "box").Join(pi, "storage")}
	pi.Await("three holders", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 })
	hosts[0].Deploy("zone = \"Europe/Berlin\"\ninput \"in\" { type = { temp = float, at = optional(time), note = optional(string) } }\n" +
		"map \"m\" {\n from = in\n to = \"${value.temp} ${value.at == null ? \"\" : string(value.at)} ${length(coalesce(value.note, \"\"))}\"\n}\noutput \"out\" { from = m }")
	hook := HookAt(hosts[1])
	hook.Expect("GET /v1/hook/in?temp=21.5&id=shed&token="+hook.Token, "", 200, "saved")
	pi.Kill()
	hosts[1].Await("a new plan", func(s bodyline.Status) bool { return s.Settled && s.Survives == 0 })
	hook.Expect("POST /v1/hook/in", "temp=22.5&at=2026-07-14+06:30", 200, "saved")
	hook.Expect("POST /v1/hook/in?temp=23.5", `{"rssi":-61,"note":"`+strings.Repeat("x", 500_000)+`"}`, 200, "saved")
	hook.Expect("POST /v1/hook/in?temp=1", `{"note":"`+strings.Repeat("x", 1<<20)+`"}`, 400, "at most 1 MiB")
	Values(t, hosts[2].Dir, "out", `"21.5  0"`, `"22.5 2026-07-14T04:30:00Z 0"`, `"23.5  500000"`)
}
