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
	pi := labDevice(t, "pi", 0).found("storage")
	laptop := labDevice(t, "laptop", 0).join(pi, "storage")
	pi.deploy(passOn(1))
	laptop.awaitUp("pi")
	hook, watcher := hookAt(laptop), issue(t, laptop.dir, "use")
	// Opening its sender takes one sync and the value another, during which the laptop goes deaf.
	// On a busy machine that may come too soon or too late, and then the laptop starts again.
	const sync = 600 * time.Millisecond
	saved := func() uint64 { return pi.traffic().Components["in"].In + pi.traffic().Components["in"].Waiting }
	for range 8 {
		before, stream, w := saved(), watcher.open("GET /v1/watch/out", ""), hook.dial()
		pi.impose("sync_delay", sync.String())
		time.Sleep(sync)
		w.ask("GET /v1/hook/in?value=1", "")
		time.Sleep(sync * 3 / 2)
		laptop.impose("deaf", []string{"*"})
		time.Sleep(sync)
		pi.impose("sync_delay", "0s")
		laptop.signal(syscall.SIGTERM)
		status, content := w.answer()
		watcher.finish(stream, 200, `"code":"unavailable"`)
		if status != 200 && saved() > before {
			if status != 504 || !strings.Contains(content, `"unsure":true`) {
				t.Errorf("a saved value was answered %d: %s", status, content)
			}
			return
		}
		laptop.host.wait()
		laptop.impose("deaf", nil)
		laptop.run().awaitUp("pi")
	}
	t.Error("the laptop never went deaf at the right moment")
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
