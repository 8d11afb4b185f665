package access

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
)

func TestWebhooksThatAreUnderWayAtARemovedHostAreSentElsewhere(t *testing.T) {
	t.Parallel()
	home, webhooks := NewDevice(t, "home").Found("storage"), VacantAddr(t)
	board := NewDevice(t, "board").Join(home, "storage")
	board.Host.Stop()
	board.Run("--webhooks", webhooks).AwaitUp("home", "board")
	home.Deploy(MeterProgram)
	token := Fetch[struct{ Token string }](t, "token", "issue", "meter", "--role", "hook", "--dir", home.Dir).Token
	conn, err := net.Dial("tcp", webhooks)
	Must(t, err)
	defer conn.Close()
	answers := bufio.NewReader(conn)
	say := func(text string, want int) {
		t.Helper()
		_, err := io.WriteString(conn, text)
		Must(t, err)
		response, err := http.ReadResponse(answers, nil)
		Must(t, err)
		if response.Body.Close(); response.StatusCode != want {
			t.Fatalf("a good token gets %s, and should get %d", response.Status, want)
		}
	}
	say("POST /v1/hook/meter?token="+token+" HTTP/1.1\r\nHost: board\r\nContent-Length: 1\r\nExpect: 100-continue\r\n\r\n", http.StatusContinue)
	home.Do("remove", "board", "--shrink")
	Eventually(t, "the board know of its removal", func() bool {
		response, err := http.Get("http://" + webhooks + "/v1/hook/meter?value=1&token=" + token)
		Must(t, err)
		defer response.Body.Close()
		reason, _ := io.ReadAll(response.Body)
		return bytes.Contains(reason, []byte("has been removed"))
	})
	say("1", http.StatusServiceUnavailable)
}

// A sender gives up at 401, and tries again at 503.
func TestAHostThatHasYetToHearOfATokenNeverDeniesIt(t *testing.T) {
	t.Parallel()
	home, webhooks := NewDevice(t, "home").Found("storage"), VacantAddr(t)
	board := NewDevice(t, "board").Join(home, "storage")
	board.Host.Stop()
	home.Deploy(MeterProgram)
	token := Fetch[struct{ Token string }](t, "token", "issue", "meter", "--role", "hook", "--dir", home.Dir).Token
	hook := func() int {
		response, err := http.Post("http://"+webhooks+"/v1/hook/meter?token="+token, "", strings.NewReader("1"))
		Must(t, err)
		if response.Body.Close(); response.StatusCode != http.StatusOK && response.StatusCode != http.StatusServiceUnavailable {
			t.Fatalf("a good token gets %s", response.Status)
		}
		return response.StatusCode
	}
	home.Freeze()
	board.Run("--webhooks", webhooks)
	if hook() == http.StatusOK {
		t.Error("a webhook was saved without a majority")
	}
	home.Signal(syscall.SIGCONT)
	Eventually(t, "a saved webhook", func() bool { return hook() == http.StatusOK })
}
