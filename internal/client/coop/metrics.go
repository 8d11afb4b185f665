package coop

import (
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Exporter serves a fresh survey to each scrape, so that one Prometheus job covers every Body.
func (o *Operator) Exporter(selection Selection) http.Handler {
	var surveying sync.Mutex
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		surveying.Lock()
		bodies, err := o.List(r.Context(), selection)
		surveying.Unlock()
		if bodies == nil && err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		promhttp.HandlerFor(gauges(bodies), promhttp.HandlerOpts{}).ServeHTTP(w, r)
	})
}

func gauges(bodies []Body) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	gauge := func(name, help string, labels ...string) func(Body, float64, ...string) {
		vector := prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: "bodyline_body_" + name, Help: help}, append([]string{"body", "name"}, labels...))
		registry.MustRegister(vector)
		return func(b Body, value float64, labels ...string) {
			vector.WithLabelValues(append([]string{b.Body, b.Name()}, labels...)...).Add(value)
		}
	}
	healthy := gauge("healthy", "1 if a member answers, the Body has no trouble, and each holder is up or known to sleep.")
	visit := gauge("needs_visit", "1 if no member answers and no relay is to blame, or the Body's trouble lies in a machine at home.")
	reached := gauge("reached", "1 if a member of the Body answers.")
	survives := gauge("survives", "Further holders that the Body can lose.")
	troubles := gauge("troubles", "Troubles that need attention, by kind.", "kind")
	program := gauge("program_info", "The running program, and the digest of its text.", "program", "text")
	members := gauge("member_up", "1 if the member is up. Its version is empty if it did not answer.", "member", "version")
	backups := gauge("backup_age_seconds", "The age of the last good backup, or of the schedule before the first. Absent without a schedule.")
	one := map[bool]float64{true: 1}
	for _, b := range bodies {
		_, needsAttention := b.Health()
		healthy(b, one[!needsAttention])
		visit(b, one[b.Visit])
		if reached(b, one[b.Reached]); !b.Reached {
			continue
		}
		survives(b, float64(b.Survives))
		if b.BackupAge != nil {
			backups(b, *b.BackupAge)
		}
		program(b, 1, b.Program, b.Text)
		for _, trouble := range b.Troubles {
			troubles(b, 1, string(trouble.Kind))
		}
		for _, member := range b.Everyone() {
			members(b, one[member.Up], member.Name, b.Versions[member.Name])
		}
	}
	return registry
}
