package api

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const door = `variable "door" { start = "ajar" }`

func expectDoor(d *Device, want string) {
	d.T.Helper()
	if got := d.Do("show", "door"); !strings.Contains(got, want) {
		d.T.Errorf("the door should be %s:\n%s", want, got)
	}
}

// The client has left the house, so the host never hears it hang up.
func TestARequestThatWaitedOutAPauseDoesNotUndoALaterOne(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, laptop := WithLaptop(t)
	owner := Issue(t, laptop.Dir, "owner")
	w := owner.Dial()
	laptop.Signal(syscall.SIGSTOP)
	w.Ask("POST /v1/settings", `{"limit_bytes": 2000000}`)
	time.Sleep(2 * time.Second)
	pi.Do("set", "limit", "8GiB")
	before := pi.Owned()
	laptop.Signal(syscall.SIGCONT)
	response, err := http.ReadResponse(bufio.NewReader(w), nil)
	Must(t, err)
	defer response.Body.Close()
	if laptop.AwaitUp("pi"); response.StatusCode != http.StatusServiceUnavailable || pi.Owned() != before {
		t.Errorf("it got %s, and made\n%s\nof\n%s", response.Status, pi.Owned(), before)
	}
}

// The client's kernel may send the end of a request long after the client has gone.
func TestLaterBytesDoNotRenewARequestThatWaitedOutAPause(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	_, laptop := WithLaptop(t)
	w := Issue(t, laptop.Dir, "owner").Dial()
	laptop.Signal(syscall.SIGSTOP)
	const content = `{"limit_bytes": 2000000}`
	fmt.Fprintf(w, "POST /v1/settings HTTP/1.1\r\nHost: body\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n", w.Token, len(content))
	time.Sleep(2 * time.Second)
	laptop.Signal(syscall.SIGCONT)
	time.Sleep(20 * time.Millisecond)
	fmt.Fprint(w, "\r\n"+content)
	if status, text := w.Answer(); status != http.StatusServiceUnavailable {
		t.Errorf("it got %d %s", status, text)
	}
}

func TestAWebhookThatWasGivenUpAtACutOffHostStaysOut(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := NewThreeHosts(t, func(Machine) []string { return []string{"--webhooks", ":8080"} })
	first, cut, sensor := h.Hosts[0], h.Hosts[2], h.Plug("sensor", "192.0.2.101")
	first.Deploy(door)
	token := Fetch[bodyline.Token](t, "token", "issue", "door", "--role", "hook", "--dir", cut.Dir).Token
	tell := func(m Machine, state string, wait time.Duration) (saved bool) {
		conn, err := sensor.Dial(OwnAddress(m.Name) + ":8080")
		Must(t, err)
		defer conn.Close()
		Must(t, conn.SetDeadline(time.Now().Add(wait)))
		fmt.Fprintf(conn, "POST /v1/hook/door?token=%s HTTP/1.1\r\nHost: body\r\nContent-Length: %d\r\n\r\n%s", token, len(state), state)
		status, _ := bufio.NewReader(conn).ReadString('\n')
		return strings.Contains(status, " 200 ")
	}
	// A short cut ends while the value waits in the member, and a long one while its sender waits to try again.
	for _, longer := range []time.Duration{0, 3 * time.Second} {
		Eventually(t, "a webhook saved", func() bool { return tell(cut, "shut", Patience) })
		_, mend := h.Lose(cut, "cut")
		time.Sleep(longer / 10)
		if tell(cut, "open", 2*time.Second) || !tell(first, "locked", Patience) {
			t.Fatal("only the majority should have saved a webhook")
		}
		time.Sleep(longer)
		mend()
		cut.AwaitUp(HostNames[:2]...)
		time.Sleep(2 * time.Second) // A sender that still had the value would have tried again by now.
		expectDoor(first.Device, "locked")
	}
}

func TestAWebhookStaysOutThoughItsDeviceSaidGoodbye(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, laptop := WithLaptop(t)
	pi.Deploy(PassOn(1) + "\nvariable \"hook\" { start = \"ajar\" }")
	device := Issue(t, laptop.Dir, "hook")
	Eventually(t, "a webhook saved", func() bool {
		status, _ := device.Dial().Ask("POST /v1/hook/hook", "shut").Answer()
		return status == http.StatusOK
	})
	time.Sleep(1100 * time.Millisecond) // Its lane is then stale, so the next value waits in the host.
	w := device.Dial()
	pi.Signal(syscall.SIGSTOP)
	w.Ask("POST /v1/hook/hook", "open")
	time.Sleep(1200 * time.Millisecond)
	Must(t, w.CloseWrite()) // which sends TLS's closing alert
	w.HangUp()
	pi.Signal(syscall.SIGCONT)
	if status, content := w.Answer(); status == http.StatusOK {
		t.Errorf("the value that was given up got %s", content)
	}
}
