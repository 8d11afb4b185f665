package hostdir

import (
	"crypto/rand"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

const monitorPrefix = "blm1_"

// MonitorToken makes a new secret for reading the metrics of the host with the given key.
func MonitorToken(host ident.Key) string { return monitorPrefix + rand.Text() + "." + host.String() }

// ParseMonitorToken reports whether token has the form of one, and gives the key of its host if it names that.
func ParseMonitorToken(token string) (key string, ok bool) {
	_, key, _ = strings.Cut(token, ".")
	return key, strings.HasPrefix(token, monitorPrefix)
}
