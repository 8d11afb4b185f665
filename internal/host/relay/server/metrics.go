package server

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

type counts struct {
	calls, bytes, slowed prometheus.Counter
	refused              *prometheus.CounterVec
}

func newCounts() counts {
	opts := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "bodyline_relay_" + name + "_total", Help: help}
	}
	c := counts{
		calls:   prometheus.NewCounter(opts("answered", "Calls that a host has answered.")),
		bytes:   prometheus.NewCounter(opts("bytes", "Bytes that calls have carried.")),
		slowed:  prometheus.NewCounter(opts("slowed", "Writes that waited because their home was at its rate.")),
		refused: prometheus.NewCounterVec(opts("refused", "Connections that were turned away, by reason."), []string{"reason"}),
	}
	for _, why := range refusals {
		c.refused.WithLabelValues(string(why))
	}
	return c
}

// Metrics serves the relay's figures to Prometheus. They name no home.
func (s *Server) Metrics() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(s.counts.calls, s.counts.bytes, s.counts.slowed, s.counts.refused, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	gauge := func(name, help string, value func() int) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "bodyline_relay_" + name, Help: help}, func() float64 {
			s.mu.Lock()
			defer s.mu.Unlock()
			return float64(value())
		}))
	}
	gauge("homes", "Homes that have a line or a call.", func() int { return len(s.homes) })
	gauge("lines", "Hosts that wait for calls.", func() int { return len(s.lines) })
	gauge("calls", "Calls under way, strangers' included.", func() int { return len(s.calls) })
	gauge("room", "Connections that the limit on open files still allows. A line takes one, and a call two.", func() int { return s.room - len(s.lines) - 2*len(s.calls) })
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}
