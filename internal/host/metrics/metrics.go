// Package metrics serves a host's Prometheus metrics.
//
// Only a Body that is in trouble, has scheduled backups, or whose MQTT broker the host serves, has series of its own. So a healthy host
// has the same few whatever else it runs.
package metrics

import (
	"runtime"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/host"
	hostapi "github.com/hearthnet/bodyline/internal/host/api"
	"github.com/hearthnet/bodyline/internal/host/listener"
	"github.com/hearthnet/bodyline/internal/host/store"
)

// Mount adds GET /metrics to a host's API.
func Mount(server *hostapi.Server, h *host.Host, listeners *listener.Set) {
	server.HandleMonitor("GET /metrics", func(r *hostapi.Request) (any, error) {
		registry := collect(server.Survey(), h.StoreStats())
		collectBackups(registry, h)
		collectMQTT(r.Context(), registry, listeners.Served())
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(r.Writer, r.Request)
		return nil, nil
	})
}

// collect makes a new registry, so a host keeps nothing between scrapes.
func collect(survey *api.Survey, disk store.Stats) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	gauge := func(name string, value int64, help string) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value) }))
	}
	counter := func(name string, value uint64, help string) {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(value) }))
	}
	troubles := prometheus.NewGaugeVec(prometheus.GaugeOpts{
		Name: "bodyline_trouble",
		Help: "Values, readings or components that need attention, by Body and kind of trouble. Absent while there is none.",
	}, []string{"body", "program", "kind"})
	registry.MustRegister(troubles, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))

	bodiesWith, counts := map[api.TroubleKind]int64{}, map[api.TroubleKind]int64{}
	for _, b := range survey.Troubled {
		seen := map[api.TroubleKind]bool{}
		for _, t := range b.Troubles {
			troubles.WithLabelValues(b.Body, b.Program, string(t.Kind)).Add(float64(t.Count))
			counts[t.Kind] += int64(t.Count)
			bodiesWith[t.Kind] += oneIf(!seen[t.Kind])
			seen[t.Kind] = true
		}
	}
	gauge("bodyline_healthy", oneIf(survey.Healthy), "1 if the host's store works and none of its loops is stuck.")
	gauge("bodyline_bodies", int64(survey.Bodies), "Bodies that the host belongs to.")
	gauge("bodyline_bodies_troubled", int64(len(survey.Troubled)), "Bodies that need attention. bodyline_trouble says which, and why.")
	gauge("bodyline_bodies_leading", int64(survey.Leading), "Bodies that the host leads.")
	gauge("bodyline_bodies_without_majority", bodiesWith[api.NoMajority], "Bodies in which the host cannot get work saved.")
	gauge("bodyline_bodies_with_refusals", bodiesWith[api.NotRunning], "Bodies with components that no live member can run.")
	gauge("bodyline_bodies_fragile", int64(survey.Fragile), "Bodies with a majority that survive no further loss.")
	gauge("bodyline_bodies_without_disk", bodiesWith[api.BadDisk], "Bodies for which the host's copy of the log is out of use.")
	gauge("bodyline_bodies_copying", int64(survey.Copying), "Bodies whose state the host is fetching.")
	gauge("bodyline_bodies_stuck", int64(survey.Stuck), "Bodies on a loop that has stopped turning.")
	gauge("bodyline_components_placed", int64(survey.Components), "Components placed on the host.")
	gauge("bodyline_components_refused", counts[api.NotRunning], "Components that no live member can run.")
	gauge("bodyline_peers", int64(survey.Peers), "Hosts that share a Body with this one.")
	gauge("bodyline_peers_up", int64(survey.PeersUp), "Peers that are connected.")
	gauge("bodyline_epochs", int64(survey.Epochs), "The sum of the Bodies' epochs. It rises by one for each plan.")
	gauge("bodyline_store_bytes", disk.Size, "The size of the host's store on disk.")
	gauge("go_goroutines", int64(runtime.NumGoroutine()), "Goroutines that exist.")
	counter("bodyline_store_syncs_total", disk.Syncs, "Syncs of the store's log.")
	counter("bodyline_store_written_bytes_total", disk.BytesWritten, "Bytes that the store has written.")
	return registry
}

func oneIf(condition bool) int64 {
	if condition {
		return 1
	}
	return 0
}
