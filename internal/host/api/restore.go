package api

import (
	"cmp"
	"context"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

var errCramps = api.Errorf(body.Rejected, "this restore would leave the disk nearly full, with too little room for the Bodies that this host has already; make room, or restore on another disk")

// Recover is Found for a Body that starts from a backup of another.
func Recover(ctx context.Context, h *host.Host, recovery api.Recovery, backup body.Image) (*api.Membership, error) {
	prefer := replica.Preference(recovery.Prefer)
	if err := prefer.Check(); err != nil {
		return nil, api.Errorf(body.Rejected, "%v", err)
	}
	if len(h.Bodies()) > 0 {
		backup = besideOthers{backup, h, access.LargestBody(ctx, h)}
	}
	return found(h, recovery.Enrolment, body.Inheritance{Image: backup, Devices: recovery.KeepDevices, Prefer: prefer})
}

// besideOthers is a backup whose restore fails before it cramps the host's other Bodies.
type besideOthers struct {
	body.Image
	host    *host.Host
	largest int64
}

func (b besideOthers) Each(visit func(key, value []byte) bool) (cramped error) {
	free, bytes := b.host.DiskFree(), int64(0)
	err := b.Image.Each(func(key, value []byte) bool {
		// A stopped host cannot tell its largest Body, but in a drill that is about as large as the backup.
		if bytes += int64(len(key) + len(value)); access.Cramps(bytes, free, max(b.largest, bytes)) {
			cramped = errCramps
		}
		return cramped == nil && visit(key, value)
	})
	return cmp.Or(cramped, err)
}
