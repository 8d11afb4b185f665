package main

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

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
	pi := newDevice(t, "pi").found("storage")
	pi.deploy(passOn(1))
	hook := hookAt(pi)
	for n := range 5 {
		// Only a host that is held up for a second takes such a device for gone.
		if status, content := hook.dial().ask(fmt.Sprint("GET /v1/hook/in?value=", n), "").hangUp().answer(); status != 200 && status != 503 {
			t.Errorf("a good value was answered %d: %s", status, content)
		} else if status == 200 {
			return
		}
	}
	t.Error("no value was saved")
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
