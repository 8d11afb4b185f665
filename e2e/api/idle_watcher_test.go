package api

import (
	"bufio"
	"encoding/json"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/idle-watcher-leaves-a-sound-member.md.
func TestAnIdleExampleWatcherStaysWithItsSoundMember(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for program := range ExampleClients {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			d := NewDevice(t, "server").Found("storage,display")
			d.Deploy("input \"bell\" { type = int }\noutput \"rings\" { from = bell }\n")
			d.Send("bell", "1")
			sleeper, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			Must(t, err)
			defer sleeper.Close()
			issued := Fetch[map[string]any](t, "token", "issue", "script", "--role", "watch", "--dir", d.Dir)
			hosts, _ := issued["hosts"].([]any)
			issued["hosts"] = append(hosts, map[string]any{"addrs": []string{sleeper.Addr().String()}, "pin": "sha256//"})
			access, err := json.Marshal(issued)
			Must(t, err)

			watcher := exec.CommandContext(t.Context(), program, ExampleClient(t, program), Write(t, "access.json", string(access)), "watch", "rings")
			printed, err := watcher.StdoutPipe()
			Must(t, err)
			Must(t, watcher.Start())
			t.Cleanup(func() { _ = watcher.Wait() })
			lines := bufio.NewReader(printed)
			_, err = lines.ReadString('\n')
			Must(t, err)
			Must(t, sleeper.SetDeadline(time.Now().Add(25*time.Second))) // The clients give a silent member 10 s.
			if call, err := sleeper.Accept(); err == nil {
				call.Close()
				t.Error("the watcher left its sound member for one that sleeps")
			}
			d.Send("bell", "2")
			if line, err := lines.ReadString('\n'); err != nil || !strings.Contains(line, "2") {
				t.Errorf("after its rest, the watcher printed %q: %v", line, err)
			}
		})
	}
}
