package main

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
)

// hookAt returns a caller of the webhook "in" at a device.
func hookAt(d *device) caller {
	c := issue(d.t, d.dir, "watch")
	c.token = fetch[bodyline.Token](d.t, "token", "issue", "in", "--role", "hook", "--dir", d.dir).Token
	return c
}

func TestAWebhookIsServedToADeviceThatClosesItsHalfOfTheConnection(t *testing.T) {
	t.Parallel()
	pi := labDevice(t, "pi", 0).found("storage")
	pi.deploy(passOn(1))
	hook := hookAt(pi)
	pi.impose("sync_delay", "4ms") // so that a device closes before, during and after its save
	const atOnce, later = 40, 40
	answers, began := map[int64]int{}, time.Now()
	for n := int64(1); n <= atOnce+later; n++ {
		asked := hook.dial().ask(fmt.Sprint("GET /v1/hook/in?value=", n), "")
		time.Sleep(time.Duration(n-atOnce) * time.Millisecond)
		answers[n], _ = asked.hangUp().answer()
	}
	pi.send("in", "0")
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
	t.Parallel()
	pi, laptop := withLaptop(t)
	hook, watcher := hookAt(laptop), issue(t, laptop.dir, "use")
	// The laptop is to stop between the saving of a value and its receipt. If it gets that, it starts again.
	for n := 1; n <= 10; n++ {
		stream, w := watcher.open("GET /v1/watch/out", ""), hook.dial()
		pi.impose("link", "300ms") // It delays only what pi sends.
		w.ask("GET /v1/hook/in?value=1", "")
		eventually(t, "the value is saved", func() bool { return pi.traffic().Components["out"].Unacknowledged == uint64(n) })
		laptop.impose("deaf", []string{"*"})
		laptop.signal(syscall.SIGTERM)
		status, content := w.answer()
		watcher.finish(stream, 200, `"code":"unavailable"`)
		if status != 200 {
			if status != 504 || !strings.Contains(content, `"unsure":true`) {
				t.Errorf("a saved value was answered %d: %s", status, content)
			}
			return
		}
		laptop.host.wait()
		laptop.impose("deaf", nil)
		pi.impose("link", "0ms")
		laptop.run().awaitUp("pi")
	}
	t.Error("the laptop had the receipt every time")
}

func TestWatchersLeaveRoomForWebhooks(t *testing.T) {
	t.Parallel()
	pi := newDevice(t, "pi").found("storage")
	pi.deploy(passOn(1))
	hook, watcher := hookAt(pi), issue(t, pi.dir, "use")
	for range 256 {
		defer watcher.open("GET /v1/watch/out", "").Body.Close()
	}
	watcher.expect("GET /v1/watch/out", "", 429, `"busy"`)
	hook.expect("GET /v1/hook/in?value=1", "", 200, "saved")
}

func TestAMemberWithoutAMajorityDoesNotJudgeAWebhookByItsOldProgram(t *testing.T) {
	t.Parallel()
	pi, laptop := withLaptop(t)
	hook := hookAt(laptop)
	if status, content := hook.dial().ask("GET /v1/hook/in?value=1.5", "").answer(); status != 400 {
		t.Errorf("a bad value was answered %d: %s", status, content)
	}
	pi.host.stop()
	if status, content := hook.dial().ask("GET /v1/hook/in?value=1.5", "").answer(); status != 503 {
		t.Errorf("a value that a deploy may have made good was answered %d: %s", status, content)
	}
}

func TestTheOwnerHearsOfARefusedWebhook(t *testing.T) {
	t.Parallel()
	pi := newDevice(t, "pi").found("storage")
	pi.deploy("input \"in\" { type = { wet = bool } }\noutput \"out\" { from = in }")
	hook := hookAt(pi)
	for _, refused := range []struct {
		route, content string
		status         int
		cause, value   string
	}{
		{"POST /v1/hook/in", `{"wet":"very","rssi":-61}`, 400, "want bool", `{"wet":"very","rssi":-61}`},
		{"POST /v1/hook/in", "wet=2", 400, "want bool", `"wet=2"`},
		{"GET /v1/hook/in?temp=5.1&token=" + hook.token, "", 400, "no reading", `"temp=5.1"`},
		{"GET /v1/hook/inn?value=7", "", 403, "token issue inn", `7`},
	} {
		hook.expect(refused.route, refused.content, refused.status, refused.cause)
		expect(t, 1, refused.cause, "", "health", "--dir", pi.dir)
		if failure := pi.do("recv", "errors", "--count", "1"); !strings.Contains(failure, `"value":`+refused.value) || strings.Contains(failure, hook.token) {
			t.Errorf("after %s, the error stream has %s", refused.route, failure)
		}
		pi.do("dismiss", "in")
	}
}

func TestRefusedWebhooksCannotFillABody(t *testing.T) {
	t.Parallel()
	pi := newDevice(t, "pi").found("storage")
	pi.deploy(passOn(1))
	device := hookAt(pi).dial()
	for range 110 {
		device.ask("GET /v1/hook/in?text=wet", "").answer()
	}
	expect(t, 0, "in failed on 110 values", "", "why", "in", "--dir", pi.dir)
	expect(t, 1, "has had only 100 values", "", "recv", "errors", "--after", "101", "--dir", pi.dir)
}

func TestAWebhookThatIsSentAgainWithItsKeyEntersOnce(t *testing.T) {
	t.Parallel()
	pi, laptop := withLaptop(t)
	first, second := hookAt(pi), issue(t, laptop.dir, "use")
	second.token = first.token
	post := func(at caller, key, value string) (status int, content string) {
		w := at.dial()
		_, err := fmt.Fprintf(w, "POST /v1/hook/in?value=%s&token=%s HTTP/1.1\r\nHost: body\r\nIdempotency-Key: %s\r\n\r\n", value, at.token, key)
		must(t, err)
		return w.answer()
	}
	for _, key := range []string{"a", "b", "a"} {
		for _, at := range []caller{first, second} {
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
	pi.send("in", "9")
	values(t, pi.dir, "out", "7", "7", "9")
}

func TestWebhooksTakeWhatDevicesSendThroughALostHost(t *testing.T) {
	t.Parallel()
	pi := newDevice(t, "pi").found("storage")
	hosts := []*device{pi, newDevice(t, "nas").join(pi, "storage"), newDevice(t, "box").join(pi, "storage")}
	pi.await("three holders", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 })
	hosts[0].deploy("zone = \"Europe/Berlin\"\ninput \"in\" { type = { temp = float, at = optional(time), note = optional(string) } }\n" +
		"map \"m\" {\n from = in\n to = \"${value.temp} ${value.at == null ? \"\" : string(value.at)} ${length(coalesce(value.note, \"\"))}\"\n}\noutput \"out\" { from = m }")
	hook := hookAt(hosts[1])
	hook.expect("GET /v1/hook/in?temp=21.5&id=shed&token="+hook.token, "", 200, "saved")
	pi.kill()
	hosts[1].await("a new plan", func(s bodyline.Status) bool { return s.Settled && s.Survives == 0 })
	hook.expect("POST /v1/hook/in", "temp=22.5&at=2026-07-14+06:30", 200, "saved")
	hook.expect("POST /v1/hook/in?temp=23.5", `{"rssi":-61,"note":"`+strings.Repeat("x", 500_000)+`"}`, 200, "saved")
	hook.expect("POST /v1/hook/in?temp=1", `{"note":"`+strings.Repeat("x", 1<<20)+`"}`, 400, "at most 1 MiB")
	values(t, hosts[2].dir, "out", `"21.5  0"`, `"22.5 2026-07-14T04:30:00Z 0"`, `"23.5  500000"`)
}
