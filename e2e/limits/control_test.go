package limits

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

// See journal/bugs/settle-claims-unlisted-doubts.md.
func TestARangeThatHasWaitingValuesIsNotRetried(t *testing.T) {
	t.Parallel()
	var calls atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if calls.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	t.Cleanup(server.Close)
	dir, _ := Alone(t)
	Succeed(t, "deploy", Write(t, "calling.hcl", fmt.Sprintf("input \"numbers\" { type = int }\nhttp \"call\" {\n from = numbers\n url = %q\n}\n", server.URL)), "--dir", dir)
	SendNumbers(t, dir, 1, 3)
	Eventually(t, "one value in doubt, and two behind it", func() bool {
		return Fetch[bodyline.Traffic](t, "traffic", "--dir", dir).Components["call"].In == 3 && len(Fetch[bodyline.Losses](t, "losses", "--dir", dir).Doubts) == 1
	})
	Expect(t, 1, "waits for its turn", "", "settle", "call", "1-3", "retry", "--dir", dir)
	Succeed(t, "settle", "call", "1", "retry", "--dir", dir)
}

// See journal/bugs/full-body-cannot-be-disarmed.md.
func TestAGateThatFillsTheBodyCanBeShut(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	Succeed(t, "deploy", Write(t, "camera.hcl", `variable "armed" { start = true }
		input "camera" { type = string }
		gate "watching" {
			from = camera
			by   = armed
		}
		output "clips" { from = watching }
		output "panel" { from = armed }`), "--dir", dir)
	clip := fmt.Sprintf("%q\n", strings.Repeat("x", 10_000))
	Expect(t, 0, "saved", strings.Repeat(clip, 115), "send", "camera", "--dir", dir)
	Eventually(t, "the clips at the output", func() bool { return Fetch[bodyline.Traffic](t, "traffic", "--dir", dir).Components["clips"].In == 115 })
	Succeed(t, "set", "limit", "1MiB", "--dir", dir)
	Eventually(t, "the refusal", func() bool { return strings.Contains(Attempt(t, "", "status", "--dir", dir).Stdout, "are refused") })
	Expect(t, 0, "new values for camera are refused", "", "status", "--dir", dir)
	Expect(t, 0, "saved", "false", "send", "armed", "--dir", dir)
	Values(t, dir, "panel", "true", "false")
}

func TestAVariableThatIsSetInAnOverfullBodyStillSteersItsOtherGates(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	Succeed(t, "deploy", Write(t, "camera.hcl", `variable "armed" { start = true }
		input "camera" { type = string }
		input "door" { type = int }
		gate "watching" {
			from = camera
			by   = armed
		}
		gate "breach" {
			from = door
			by   = armed
		}
		map "nowhere" {
			from = watching
			to   = value
			needs = ["recorder"]
		}
		output "clips" { from = nowhere }
		output "siren" { from = breach }`), "--dir", dir)
	clip := fmt.Sprintf("%q\n", strings.Repeat("x", 10_000))
	Expect(t, 0, "saved", strings.Repeat(clip, 124), "send", "camera", "--dir", dir) // between an eighth and a quarter over
	Eventually(t, "the clips past the gate", func() bool {
		return Fetch[bodyline.Traffic](t, "traffic", "--dir", dir).Components["watching"].In >= 124
	})
	Succeed(t, "set", "limit", "1MiB", "--dir", dir)
	Eventually(t, "the pause", func() bool {
		return strings.Contains(Attempt(t, "", "status", "--dir", dir).Stdout, "feeds what fills it")
	})
	Expect(t, 0, "saved", "true", "send", "armed", "--dir", dir)
	Expect(t, 0, "saved", "1", "send", "door", "--dir", dir)
	Values(t, dir, "siren", "1")
}

func TestAByThatPilesUpInAnOverfullBodyIsRefused(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	Succeed(t, "deploy", Write(t, "camera.hcl", `input "frames" { type = string }
		input "bell" { type = string }
		gate "nowhere" {
			from  = bell
			by    = frames
			when  = true
			needs = ["recorder"]
		}
		output "clips" { from = nowhere }`), "--dir", dir)
	large := fmt.Sprintf("%q\n", strings.Repeat("x", 10_000))
	Expect(t, 0, "saved", strings.Repeat(large, 120), "send", "bell", "--dir", dir)
	Expect(t, 0, "saved", strings.Repeat(large, 4), "send", "frames", "--dir", dir)
	Succeed(t, "set", "limit", "1MiB", "--dir", dir)
	Eventually(t, "the refusal of frames", func() bool {
		return strings.Contains(Attempt(t, "", "status", "--dir", dir).Stdout, "for frames are refused")
	})
}
