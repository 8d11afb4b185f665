package metrics

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/report"
)

const (
	// maxClientSeries bounds the sessions of one Body that have series of their own.
	maxClientSeries = 1000
	brokerPatience  = time.Second
)

// collectMQTT describes the brokers of these Bodies. One whose leader does not answer is left out.
func collectMQTT(ctx context.Context, registry *prometheus.Registry, bodies []*host.Body) {
	gauges := func(name, help string, labels ...string) *prometheus.GaugeVec {
		vector := prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, append([]string{"body"}, labels...))
		registry.MustRegister(vector)
		return vector
	}
	present := gauges("bodyline_mqtt_connected_sessions", "The broker's sessions whose clients are connected to any host.")
	away := gauges("bodyline_mqtt_away_sessions", "The broker's sessions whose clients are away.")
	waiting := gauges("bodyline_mqtt_waiting_messages", "Messages that clients have yet to acknowledge.")
	connected := gauges("bodyline_mqtt_client_connected", "1 if the client is connected to any host.", "user", "client")
	queued := gauges("bodyline_mqtt_client_waiting_messages", "Messages that the client has yet to acknowledge.", "user", "client")
	dropped := gauges("bodyline_mqtt_client_dropped_messages", "Messages for or from the client that were dropped since its session began.", "user", "client")

	ctx, cancel := context.WithTimeout(ctx, brokerPatience)
	defer cancel()
	for _, b := range bodies {
		devices, err := report.MQTTDevices(ctx, b, maxClientSeries)
		if err != nil {
			continue
		}
		body := b.ID().String()
		present.WithLabelValues(body).Set(float64(devices.Connected))
		away.WithLabelValues(body).Set(float64(devices.Away))
		waiting.WithLabelValues(body).Set(float64(devices.Waiting))
		for _, c := range devices.Listed {
			labels := []string{body, c.User, c.ID}
			connected.WithLabelValues(labels...).Set(float64(oneIf(c.Connected)))
			queued.WithLabelValues(labels...).Set(float64(c.Waiting + c.InFlight))
			dropped.WithLabelValues(labels...).Set(float64(c.Dropped))
		}
	}
}
