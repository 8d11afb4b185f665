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

func (r *run) beginMQTT() error {
	if !r.cluster.MQTT {
		return nil
	}
	if err := r.body.Members()[0].Command(r.ctx, "set", "mqtt-anonymous", "true"); err != nil {
		return err
	}
	if r.MQTT {
		r.beginHome()
	}
	if r.Commands {
		r.Log.Printf("the phones are %v", r.doors)
		return r.doors.Begin(r.ctx, r.anyBroker)
	}
	return nil
}

func (r *run) anyBroker() (host, addr string) {
	members := r.body.Members()
	member := members[rand.IntN(len(members))]
	return member.Name, member.MQTT
}

func (r *run) beginHome() {
	model := mqttmodel.NewHome(r.checker, true, 1, 2, 1, 2)
	r.home = mqttwire.New(model, r.checker, actEvery, func(ctx context.Context) (string, net.Conn, error) {
		host, addr := r.anyBroker()
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return host, conn, err
	})
	for _, client := range model.Clients {
		r.every(r.ctx, actEvery, func() { r.home.Serve(r.ctx, client) })
	}
}
