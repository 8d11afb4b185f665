package main

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"testing"
)

func TestWebhooksThatAreUnderWayAtARemovedHostAreSentElsewhere(t *testing.T) {
	t.Parallel()
	home, webhooks := newDevice(t, "home").found("storage"), vacantAddr(t)
	board := newDevice(t, "board").join(home, "storage")
	board.host.stop()
	board.run("--webhooks", webhooks)
	home.deploy(meterProgram)
	token := fetch[struct{ Token string }](t, "token", "issue", "meter", "--role", "hook", "--dir", home.dir).Token
	conn, err := net.Dial("tcp", webhooks)
	must(t, err)
	defer conn.Close()
	answers := bufio.NewReader(conn)
	say := func(text string, want int) {
		t.Helper()
		_, err := io.WriteString(conn, text)
		must(t, err)
		response, err := http.ReadResponse(answers, nil)
		must(t, err)
		if response.Body.Close(); response.StatusCode != want {
			t.Fatalf("a good token gets %s, and should get %d", response.Status, want)
		}
	}
	say("POST /v1/hook/meter?token="+token+" HTTP/1.1\r\nHost: board\r\nContent-Length: 1\r\nExpect: 100-continue\r\n\r\n", http.StatusContinue)
	home.do("remove", "board", "--shrink")
	eventually(t, "the board know of its removal", func() bool {
		response, err := http.Get("http://" + webhooks + "/v1/hook/meter?value=1&token=" + token)
		must(t, err)
		defer response.Body.Close()
		reason, _ := io.ReadAll(response.Body)
		return bytes.Contains(reason, []byte("has been removed"))
	})
	say("1", http.StatusServiceUnavailable)
}
