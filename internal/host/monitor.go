package host

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

const monitorPrefix = "blm1_"

// monitor is what a host keeps of the token that reads its metrics.
type monitor struct {
	Hash ident.Hash `json:"hash"`
}

func monitorPath(dir string) string { return filepath.Join(dir, identityFolder, "monitor.json") }

// NewMonitorToken replaces the token that reads the metrics of the host in dir.
func NewMonitorToken(dir string) (string, error) {
	identity, err := Inspect(dir)
	if err != nil {
		return "", err
	}
	token := monitorPrefix + rand.Text() + "." + identity.Key.String()
	return token, writeJSON(monitorPath(dir), monitor{ident.Sum([]byte(token))})
}

// ParseMonitorToken reports whether token has the form of one, and gives the key of its host if it names that.
func ParseMonitorToken(token string) (key string, ok bool) {
	_, key, _ = strings.Cut(token, ".")
	return key, strings.HasPrefix(token, monitorPrefix)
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
	return readJSON(monitorPath(h.Dir()), &kept) == nil && kept.Hash == ident.Sum([]byte(token))
}
