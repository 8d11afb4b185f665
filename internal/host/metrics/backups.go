package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hearthnet/bodyline/internal/host"
)

func collectBackups(registry *prometheus.Registry, h *host.Host) {
	ages := prometheus.NewGaugeVec(prometheus.GaugeOpts{
		Name: "bodyline_backup_age_seconds",
		Help: "The age of a Body's last good backup, or of its schedule before the first. Absent for a Body without a schedule.",
	}, []string{"body"})
	registry.MustRegister(ages)
	for _, b := range h.Bodies() {
		if v := b.View(); v.Backups.Schedule.Every > 0 {
			ages.WithLabelValues(v.Body.String()).Set(v.Backups.Age(time.Now()).Seconds())
		}
	}
}
