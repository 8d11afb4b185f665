// Package metrics serves a host's Prometheus metrics.
//
// No series names a Body, a peer or a component, so a host has the same series whatever it runs.
// They say that something is wrong, and the host's survey says where.
package metrics

import (
	"io"
	"runtime"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/common/expfmt"

	"github.com/hearthnet/bodyline/internal/api"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/protocol"
	"github.com/hearthnet/bodyline/internal/store"
)

// Mount adds GET /metrics to a host's API.
func Mount(server *api.Server, h *host.Host) {
	server.HandleMonitor("GET /metrics", func(r *api.Request) (any, error) {
		r.Writer.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
		return nil, write(r.Writer, server.Survey(), h.StoreStats())
	})
}

// write builds its registry afresh, so a host keeps nothing between scrapes.
func write(w io.Writer, survey *protocol.Survey, disk store.Stats) error {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	gauge := func(name, help string, value float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return value }))
	}
	counter := func(name, help string, value uint64) {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(value) }))
	}

	var stranded, refusing, refused, distrusting float64
	for _, trouble := range survey.Troubled {
		stranded += oneIf(!trouble.Majority)
		refusing += oneIf(len(trouble.Refused) > 0)
		distrusting += oneIf(trouble.Disk != "")
		for _, count := range trouble.Refused {
			refused += float64(count)
		}
	}
	gauge("bodyline_healthy", "1 if the store works and no loop is stuck.", oneIf(survey.Healthy))
	gauge("bodyline_bodies", "Bodies that this host belongs to.", float64(survey.Bodies))
	gauge("bodyline_bodies_leading", "Bodies that this host leads.", float64(survey.Leading))
	gauge("bodyline_bodies_without_majority", "Bodies in which this host cannot get work saved.", stranded)
	gauge("bodyline_bodies_with_refusals", "Bodies with a component that no live member can run.", refusing)
	gauge("bodyline_bodies_fragile", "Bodies that have a majority but survive no further loss.", float64(survey.Fragile))
	gauge("bodyline_bodies_without_disk", "Bodies for which this host's copy of the log is out of use.", distrusting)
	gauge("bodyline_bodies_copying", "Bodies whose state this host is fetching.", float64(survey.Copying))
	gauge("bodyline_bodies_stuck", "Bodies on a loop that has stopped turning.", float64(survey.Stuck))
	gauge("bodyline_components_placed", "Components placed on this host.", float64(survey.Components))
	gauge("bodyline_components_refused", "Refused components in all this host's Bodies.", refused)
	gauge("bodyline_epochs", "Sum of the Bodies' epochs. It rises by one with each plan.", float64(survey.Epochs))
	gauge("bodyline_peers", "Hosts that share a Body with this one.", float64(survey.Peers))
	gauge("bodyline_peers_up", "Peers that are connected.", float64(survey.PeersUp))
	gauge("bodyline_store_bytes", "Size of the store's files.", float64(disk.Size))
	counter("bodyline_store_syncs_total", "Syncs since the store was opened.", disk.Syncs)
	counter("bodyline_store_written_bytes_total", "Bytes written since the store was opened.", disk.BytesWritten)
	gauge("go_goroutines", "Number of goroutines that currently exist.", float64(runtime.NumGoroutine()))

	families, err := registry.Gather()
	if err != nil {
		return err
	}
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(w, family); err != nil {
			return err
		}
	}
	return nil
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
