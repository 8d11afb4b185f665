package host

import (
	"path/filepath"

	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

// outages is a MemberRun as edge.Outages. Without its file, a host that kept restarting would send a notice each time.
type outages MemberRun

func (o *outages) path() string { return filepath.Join(o.body.Resources().dir, "outage.json") }

// recall is not for the loop.
func (o *outages) recall() {
	_ = hostdir.ReadJSON(o.path(), &o.noticed) // At worst a notice goes twice.
}

func (o *outages) Noticed() uint64 { return o.noticed }

func (o *outages) SetNoticed(epoch uint64) {
	o.noticed = epoch
	(*MemberRun)(o).declare()
	o.background.Go(func() {
		if err := writeJSON(o.path(), epoch); err != nil {
			o.body.logger.Warn("cannot remember that the notice of this outage has gone", "error", err)
		}
	})
}
