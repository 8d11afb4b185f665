package main

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
)

const door = `variable "door" { start = "ajar" }`

func (d *device) expectDoor(want string) {
	d.t.Helper()
	if got := d.do("show", "door"); !strings.Contains(got, want) {
		d.t.Errorf("the door should be %s:\n%s", want, got)
	}
}

// The client has left the house, so the host never hears it hang up.
func TestARequestThatWaitedOutAPauseDoesNotUndoALaterOne(t *testing.T) {
	t.Parallel()
	pi, laptop := withLaptop(t)
	owner := issue(t, laptop.dir, "owner")
	w := owner.dial()
	laptop.signal(syscall.SIGSTOP)
	w.ask("POST /v1/settings", `{"limit_bytes": 2000000}`)
	time.Sleep(2 * time.Second)
	pi.do("set", "limit", "8GiB")
	before := pi.owned()
	laptop.signal(syscall.SIGCONT)
	response, err := http.ReadResponse(bufio.NewReader(w), nil)
	must(t, err)
	defer response.Body.Close()
	if laptop.awaitUp("pi"); response.StatusCode != http.StatusServiceUnavailable || pi.owned() != before {
		t.Errorf("it got %s, and made\n%s\nof\n%s", response.Status, pi.owned(), before)
	}
}

func TestAWebhookThatWasGivenUpAtACutOffHostStaysOut(t *testing.T) {
	t.Parallel()
	h := newThreeHosts(t, func(machine) []string { return []string{"--webhooks", ":8080"} })
	first, cut, sensor := h.hosts[0], h.hosts[2], h.plug("sensor", "192.0.2.101")
	first.deploy(door)
	token := fetch[bodyline.Token](t, "token", "issue", "door", "--role", "hook", "--dir", cut.dir).Token
	tell := func(m machine, state string, wait time.Duration) (saved bool) {
		conn, err := sensor.dial(ownAddress(m.name) + ":8080")
		must(t, err)
		defer conn.Close()
		must(t, conn.SetDeadline(time.Now().Add(wait)))
		fmt.Fprintf(conn, "POST /v1/hook/door?token=%s HTTP/1.1\r\nHost: body\r\nContent-Length: %d\r\n\r\n%s", token, len(state), state)
		status, _ := bufio.NewReader(conn).ReadString('\n')
		return strings.Contains(status, " 200 ")
	}
	// A short cut ends while the value waits in the member, and a long one while its sender waits to try again.
	for _, longer := range []time.Duration{0, 3 * time.Second} {
		eventually(t, "a webhook saved", func() bool { return tell(cut, "shut", patience) })
		_, mend := h.lose(cut, "cut")
		time.Sleep(longer / 10)
		if tell(cut, "open", 2*time.Second) || !tell(first, "locked", patience) {
			t.Fatal("only the majority should have saved a webhook")
		}
		time.Sleep(longer)
		mend()
		cut.awaitUp(hostNames[:2]...)
		time.Sleep(2 * time.Second) // A sender that still had the value would have tried again by now.
		first.expectDoor("locked")
	}
}

func TestAWebhookStaysOutThoughItsDeviceSaidGoodbye(t *testing.T) {
	t.Parallel()
	pi, laptop := withLaptop(t)
	pi.deploy(passOn(1) + "\nvariable \"hook\" { start = \"ajar\" }")
	device := issue(t, laptop.dir, "hook")
	eventually(t, "a webhook saved", func() bool {
		status, _ := device.dial().ask("POST /v1/hook/hook", "shut").answer()
		return status == http.StatusOK
	})
	time.Sleep(1100 * time.Millisecond) // Its lane is then stale, so the next value waits in the host.
	w := device.dial()
	pi.signal(syscall.SIGSTOP)
	w.ask("POST /v1/hook/hook", "open")
	time.Sleep(1200 * time.Millisecond)
	must(t, w.CloseWrite()) // which sends TLS's closing alert
	w.hangUp()
	pi.signal(syscall.SIGCONT)
	if status, content := w.answer(); status == http.StatusOK {
		t.Errorf("the value that was given up got %s", content)
	}
}
