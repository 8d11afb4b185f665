package host

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

func (h *Host) doorsPath() string { return filepath.Join(h.identity.dir, "mqtt.json") }

// Doors returns those at which the host last served MQTT.
func (h *Host) Doors() (doors []hostdir.Door, _ error) {
	if err := hostdir.ReadJSON(h.doorsPath(), &doors); !errors.Is(err, fs.ErrNotExist) {
		return doors, err
	}
	return nil, nil
}

// RememberDoors replaces them.
func (h *Host) RememberDoors(doors []hostdir.Door) error { return writeJSON(h.doorsPath(), doors) }

// ServesMQTT tells the Body that it has a listener for devices on this host.
func (b *Body) ServesMQTT() {
	b.servesMQTT.Store(true)
	if l := b.memberRun.Load(); l != nil {
		l.post(l.declare)
	}
}
