package host

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

func (id *identity) doorsPath() string { return filepath.Join(id.dir, "mqtt.json") }

// Doors returns those at which the host last served MQTT.
func (h *Host) Doors() ([]hostdir.Door, error) { return h.identity.doors() }

func (id *identity) doors() (doors []hostdir.Door, _ error) {
	if err := hostdir.ReadJSON(id.doorsPath(), &doors); !errors.Is(err, fs.ErrNotExist) {
		return doors, err
	}
	return nil, nil
}

// RememberDoors replaces them.
func (h *Host) RememberDoors(doors []hostdir.Door) error {
	return writeJSON(h.identity.doorsPath(), doors)
}

// bequeathDoors gives a Body's doors to its heir. Ancestry would not tell that from a drill.
func (id *identity) bequeathDoors(old, heir ident.Body) error {
	doors, _ := id.doors() // A start reports a damaged list, or replaces it.
	if len(doors) == 0 {
		return nil
	}
	for i := range doors {
		if doors[i].Pinned == old.String() {
			doors[i].Pinned = heir.String()
		}
	}
	return writeJSON(id.doorsPath(), doors)
}

// Ended is closed when the host stops, or has joined the Body afresh and so has another handle for it.
func (b *Body) Ended() <-chan struct{} { return b.ctx.Done() }

// ServesMQTT tells the Body that it has a listener for devices on this host.
func (b *Body) ServesMQTT() {
	b.servesMQTT.Store(true)
	if l := b.memberRun.Load(); l != nil {
		l.post(l.declare)
	}
}
