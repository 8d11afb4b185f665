// Package metrics serves a host's Prometheus metrics.
//
// No series names a Body, a peer or a component, so a host has the same series whatever it runs.
// They say that something is wrong, and the host's survey says where.
package metrics

import (
	"io"
	"runtime"

	exposition "github.com/VictoriaMetrics/metrics"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/api"
	"github.com/hearthnet/bodyline/internal/host/store"
)

// Mount adds GET /metrics to a host's API.
func Mount(server *api.Server, h *host.Host) {
	exposition.ExposeMetadata(true)
	server.HandleMonitor("GET /metrics", func(r *api.Request) (any, error) {
		r.Writer.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
		write(r.Writer, server.Survey(), h.StoreStats())
		return nil, nil
	})
}

// write registers nothing, so a host keeps nothing between scrapes. docs/operations.md explains each series.
func write(w io.Writer, survey *protocol.Survey, disk store.Stats) {
	gauge := func(name string, value int) { exposition.WriteGaugeUint64(w, name, uint64(value)) }
	var stranded, refusing, refused, distrusting int
	for _, trouble := range survey.Troubled {
		stranded += oneIf(!trouble.Majority)
		refusing += oneIf(len(trouble.Refused) > 0)
		distrusting += oneIf(trouble.Disk != "")
		for _, count := range trouble.Refused {
			refused += count
		}
	}
	gauge("bodyline_healthy", oneIf(survey.Healthy))
	gauge("bodyline_bodies", survey.Bodies)
	gauge("bodyline_bodies_leading", survey.Leading)
	gauge("bodyline_bodies_without_majority", stranded)
	gauge("bodyline_bodies_with_refusals", refusing)
	gauge("bodyline_bodies_fragile", survey.Fragile)
	gauge("bodyline_bodies_without_disk", distrusting)
	gauge("bodyline_bodies_copying", survey.Copying)
	gauge("bodyline_bodies_stuck", survey.Stuck)
	gauge("bodyline_components_placed", survey.Components)
	gauge("bodyline_components_refused", refused)
	gauge("bodyline_peers", survey.Peers)
	gauge("bodyline_peers_up", survey.PeersUp)
	gauge("go_goroutines", runtime.NumGoroutine())
	exposition.WriteGaugeUint64(w, "bodyline_epochs", survey.Epochs)
	exposition.WriteGaugeUint64(w, "bodyline_store_bytes", uint64(disk.Size))
	exposition.WriteCounterUint64(w, "bodyline_store_syncs_total", disk.Syncs)
	exposition.WriteCounterUint64(w, "bodyline_store_written_bytes_total", disk.BytesWritten)
	exposition.WriteProcMetrics(w)
	exposition.WriteFDMetrics(w)
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
