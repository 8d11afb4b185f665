package chaos

import (
	"context"
	"math/rand/v2"
	"net"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/mqttmodel"
	"github.com/hearthnet/bodyline/internal/lab/mqttwire"
)

// An MQTT client acts every actEvery.
const actEvery = 20 * time.Millisecond

func (r *run) beginMQTT() (*mqttwire.Home, error) {
	if err := r.body.Members()[0].Command(r.ctx, "set", "mqtt-anonymous", "true"); err != nil {
		return nil, err
	}
	model := mqttmodel.NewHome(r.checker, true, 1, 2, 1, 2)
	h := mqttwire.New(model, r.checker, actEvery, func(ctx context.Context) (string, net.Conn, error) {
		members := r.body.Members()
		member := members[rand.IntN(len(members))]
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", member.MQTT)
		return member.Name, conn, err
	})
	for _, client := range model.Clients {
		r.every(r.ctx, actEvery, func() { h.Serve(r.ctx, client) })
	}
	return h, nil
}
