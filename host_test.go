package bodyline_test

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var must = testkit.Must

func embed(t *testing.T) *bodyline.Host {
	host, err := bodyline.StartHost(bodyline.HostOptions{Dir: t.TempDir(), Listen: "127.0.0.1:0"})
	must(t, err)
	t.Cleanup(func() { must(t, host.Close()) })
	return host
}

func found(t *testing.T, host *bodyline.Host, offers ...string) *bodyline.Client {
	membership, err := host.Found("one", offers...)
	must(t, err)
	if bodies := host.Bodies(); len(bodies) != 1 || bodies[0].Body != membership.Body {
		t.Fatalf("the host lists %v after founding %s", bodies, membership.Body)
	}
	client, err := host.Connect("")
	must(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never saw ", what)
		}
	}
}

func TestAnEmbeddedHostUsesItsSecretsAndFolders(t *testing.T) {
	keys := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { keys <- r.Header.Get("Key") }))
	defer server.Close()
	host, folder := embed(t), t.TempDir()
	must(t, host.SetSecret("key", "sesame"))
	must(t, host.SetFolders(folder))
	client := found(t, host, "storage", "files", "network")
	_, err := client.Deploy(t.Context(), bodyline.DeployRequest{Source: fmt.Sprintf(`
input "numbers" { type = int }

http "call" {
  from           = numbers
  url            = %q
  secret_headers = { Key = "key" }
}

file "log" {
  from = numbers
  path = "numbers.txt"
}`, server.URL)})
	must(t, err)
	sender, err := client.Sender(t.Context(), "numbers", bodyline.SenderOptions{})
	must(t, err)
	sender.Send(42)
	await(t, "the file and the call", func() bool {
		text, _ := os.ReadFile(filepath.Join(folder, "numbers.txt"))
		return strings.Contains(string(text), "42") && len(keys) > 0
	})
	if key := <-keys; key != "sesame" {
		t.Errorf("the call had the key %q", key)
	}
}

func TestAnEmbeddedHostLeavesAndResumes(t *testing.T) {
	client, screen := found(t, embed(t), "storage"), embed(t)
	conn, err := net.Dial("tcp", screen.Addr())
	must(t, err)
	conn.Close()
	invitation, err := client.Invite(t.Context(), time.Minute)
	must(t, err)
	_, err = screen.Join(t.Context(), invitation.Code, "screen", "display")
	must(t, err)
	_, err = client.Deploy(t.Context(), bodyline.DeployRequest{Source: `
input "numbers" { type = int }

output "shown" {
  from  = numbers
  needs = ["display"]
}`})
	must(t, err)
	shownOn := func(host string) func() bool {
		return func() bool {
			status, err := client.Status(t.Context())
			return err == nil && status.Placement["numbers"] != "" && status.Placement["shown"] == host
		}
	}
	await(t, "the output placed", shownOn("screen"))
	screen.Leave(t.Context())
	await(t, "the output refused", shownOn(""))
	screen.Resume()
	await(t, "the output placed again", shownOn("screen"))
}
