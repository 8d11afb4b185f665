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
