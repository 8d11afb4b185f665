package host

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

// monitor is what a host keeps of the token that reads its metrics.
type monitor struct {
	Hash ident.Hash `json:"hash"`
}

func monitorPath(dir string) string { return filepath.Join(dir, identityFolder, "monitor.json") }

// NewMonitorToken replaces the token that reads the metrics of the host in dir.
func NewMonitorToken(dir string) (string, error) {
	identity, err := hostdir.Inspect(dir)
	if err != nil {
		return "", err
	}
	token := hostdir.MonitorToken(identity.Key)
	return token, writeJSON(monitorPath(dir), monitor{ident.Sum([]byte(token))})
}

// RevokeMonitorToken leaves the metrics to the host's own key.
func RevokeMonitorToken(dir string) error {
	err := removeFile(monitorPath(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return errors.New("this host has no token for its metrics")
	}
	return err
}

// IsMonitorToken reports whether token is the newest from NewMonitorToken, and not revoked.
func (h *Host) IsMonitorToken(token string) bool {
	var kept monitor
	return hostdir.ReadJSON(monitorPath(h.Dir()), &kept) == nil && kept.Hash == ident.Sum([]byte(token))
}
