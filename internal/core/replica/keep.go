package replica

import (
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ledger"
)

// Stopped returns the id and the standing of the stopped replica in log. The id is 0 if there is none that can be read.
func Stopped(log disk.Log) (replicaID uint64, standing Standing) {
	stored, _, _ := log.Load()
	m, _ := readMeta(stored, &Witnesses{})
	return m.replicaID, m.standing
}

// Votes reports whether a replica is one of several holders in the image's history, which could then have gone on without the others.
func (i *Image) Votes(replicaID uint64) bool {
	l, err := ledger.Open(i.snapshot, i.area)
	return err == nil && len(l.View.Holders.Voters) > 1 && len(l.View.Holders.Outgoing) == 0 && l.View.Holders.Votes(replicaID)
}
