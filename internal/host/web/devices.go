package web

import (
	"context"
	"time"

	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/report"
)

const (
	listedDevices = 200
	// The leader reads every session for a report, so a larger home is refreshed less often.
	pacePerDevice = 2 * time.Millisecond
)

// devices holds what the page shows of the MQTT broker.
type devices struct {
	known *report.Devices
	stale time.Time
}

// current returns nil while the leader is out of reach, since only it knows who is connected.
func (d *devices) current(ctx context.Context, b *host.Body, majority bool) *report.Devices {
	if !majority {
		*d = devices{}
	} else if !time.Now().Before(d.stale) {
		if d.known, _ = report.MQTTDevices(ctx, b, listedDevices); d.known != nil {
			d.stale = time.Now().Add(time.Duration(d.known.Connected+d.known.Away) * pacePerDevice)
		}
	}
	return d.known
}
