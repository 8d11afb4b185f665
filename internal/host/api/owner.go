package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/backup"
	"github.com/hearthnet/bodyline/internal/host/floating"
	"github.com/hearthnet/bodyline/internal/host/report"
)

const minLimitBytes = 1 << 20

func settings(r *Request) (any, error) { return report.Settings(r.Body.View().Settings), nil }

func set(r *Request) (any, error) {
	var change api.SettingsChange
	if err := r.Decode(&change); err != nil {
		return nil, err
	}
	v := r.Body.View()
	next := v.Settings
	if change.LimitBytes != nil {
		if next.LimitBytes = *change.LimitBytes; next.LimitBytes < minLimitBytes {
			return nil, api.Errorf(body.Rejected, "the limit must be at least 1 MiB")
		}
	}
	if change.ErrorsKeep != nil {
		var err error
		if next.ErrorsKeep, err = view.ParseKeep(*change.ErrorsKeep); err != nil {
			return nil, api.Errorf(body.Rejected, "errors-keep: %v", err)
		}
	}
	if change.StrictRollCall != nil {
		next.LaxRollCall = !*change.StrictRollCall
	}
	if change.MQTTAnonymous != nil {
		next.MQTTAnonymous = *change.MQTTAnonymous
	}
	if change.Address != nil {
		var err error
		if next.Address, err = v.ParseAddress(*change.Address); err != nil {
			return nil, api.Errorf(body.Rejected, "address: %v", err)
		}
		next.Home = homeOf(r, v, next.Address)
	}
	if change.Holders != nil {
		var err error
		if next.Holders, err = parseSeats(v, *change.Holders); err != nil {
			return nil, err
		}
	}
	if change.BackupKey != nil {
		var err error
		if next.BackupKey, err = parseBackupKey(v, *change.BackupKey); err != nil {
			return nil, api.Errorf(body.Rejected, "backup-key: %v", err)
		}
	}
	if change.TrustReboots != nil {
		next.TrustReboots = *change.TrustReboots
	}
	if change.StrictRollCall != nil && *change.StrictRollCall && next.TrustReboots {
		return nil, api.Errorf(body.Rejected, "strict-roll-call and trust-reboots cannot both be true; set the other to false first")
	}
	return report.Settings(next), saveWithKeys(r, v, record.Command{Settings: &next}, func(v *view.View) bool { return v.Settings == next })
}

// homeOf returns the router behind which an owner sets an address. This host's is that only if the request has come
// from its own machine or network.
func homeOf(r *Request, v *view.View, address view.Address) string {
	if v.Version < view.HomeVersion || address.IP == "" {
		return ""
	}
	from, _ := netip.ParseAddrPort(r.RemoteAddr)
	to, _ := netip.ParseAddrPort(fmt.Sprint(r.Context().Value(http.LocalAddrContextKey)))
	if ip := from.Addr().Unmap(); ip.IsValid() && ip == to.Addr().Unmap() || address.Prefix().Contains(ip) {
		return cmp.Or(floating.RouterAt(address), v.Settings.Home)
	}
	return v.Settings.Home
}

func writeBackup(r *Request) (any, error) {
	if v := r.Body.View(); !slices.ContainsFunc(v.Members, func(m view.Member) bool { return m.Key == r.Grant.Here && m.ReplicaID != 0 }) {
		return nil, api.Errorf(body.Unavailable, "this host keeps no copy of the Body; ask a holder")
	}
	image, err := access.Image(r.Context(), r.Body)
	if err != nil {
		return nil, err
	}
	defer image.Close()
	if !r.Grant.KnownTo(r.Body.View()) { // This member may only now have caught up.
		return nil, r.Grant.Denial()
	}
	ctx, cancel := r.Grant.While(r.Context())
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = http.NewResponseController(r.Writer).SetWriteDeadline(time.Now()) })()
	setType(r.Writer, "application/octet-stream")
	if backup.Write(pacedWriter{r.Writer, requestTimeout}, image) != nil {
		panic(http.ErrAbortHandler) // The caller must not take what it has for a whole file.
	}
	return nil, nil
}
