package edge

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// BenchmarkEffect works off a backlog of b.N values on three hosts.
func BenchmarkEffect(b *testing.B) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	for _, c := range []struct{ name, kind, attributes string }{
		{"log", "log", ""},
		{"file", "file", `path = "out"`},
		{"http", "http", fmt.Sprintf("url = %q", server.URL)},
		{"repeatable-http", "http", fmt.Sprintf("url = %q\nrepeatable = true", server.URL)},
		{"mqtt", "mqtt_out", fmt.Sprintf("broker = %q\ntopic = \"out\"", testbroker.Start(b).URL)},
		{"mqtt-ahead", "mqtt_out", fmt.Sprintf("broker = %q\ntopic = \"out\"\nclaim_ahead = true", testbroker.Start(b).URL)},
		{"mqtt-parallel", "mqtt_out", fmt.Sprintf("broker = %q\ntopic = \"out\"\nparallel = 32", testbroker.Start(b).URL)},
		{"exec", "exec", `command = ["true"]`},
	} {
		b.Run(c.name, func(b *testing.B) {
			h := up(b, 3, "input \"in\" { type = int }\n%s \"it\" {\nfrom = in\n%s\n}", c.kind, c.attributes)
			h.on("host2", "", "folder", "add", b.TempDir())
			h.on("host2", "", "offer", "--add", "files,exec")
			h.hostOf("it")
			b.ResetTimer()
			h.send(1, b.N)
			h.eventually("all are confirmed", func() bool {
				flow := ask[bodyline.Traffic](h, "traffic").Components["it"]
				return flow.Out >= uint64(b.N) && flow.Waiting == 0 && flow.Unacknowledged == 0
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "actions/s")
		})
	}
}

// BenchmarkSource saves b.N readings on three hosts.
func BenchmarkSource(b *testing.B) {
	await := func(b *testing.B, h *home, count int) {
		h.eventually("all are saved", func() bool { return ask[bodyline.Traffic](h, "traffic").Components["button"].Out >= uint64(count) })
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "readings/s")
	}
	b.Run("command", func(b *testing.B) {
		h := up(b, 3, "sensor \"button\" {\ncommand = [\"sh\", \"-c\", \"seq %d; sleep 60\"]\ntype = int\n}", b.N)
		b.ResetTimer()
		h.on("host3", "", "offer", "--add", "exec")
		await(b, h, b.N)
	})
	b.Run("mqtt", func(b *testing.B) {
		broker := testbroker.Start(b)
		h := up(b, 3, subscriber, broker.URL)
		h.listen(broker, "button", "0", "0")
		b.ResetTimer()
		for range b.N {
			broker.Publish("button", "1", false)
		}
		await(b, h, b.N+1)
	})
}

// BenchmarkEffectRecovery times the next action after the host is killed during one.
func BenchmarkEffectRecovery(b *testing.B) {
	url, requests := receiver(b)
	h := up(b, 3, caller, url, "")
	var worst time.Duration
	for b.Loop() {
		b.StopTimer()
		h.awaitWhole()
		h.send(1, 2)
		receive(b, requests)
		victim, began := h.hostOf("call"), time.Now()
		b.StartTimer()
		h.signal(victim, syscall.SIGKILL)
		receive(b, requests).release()
		worst = max(worst, time.Since(began))
		b.StopTimer()
		h.restart(victim)
		b.StartTimer()
	}
	b.ReportMetric(worst.Seconds(), "worst-s")
}
