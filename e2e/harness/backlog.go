package harness

import (
	"crypto/rand"
	"encoding/base64"
	"strings"
	"testing"
)

func WithBacklog(t *testing.T, mib int) *Device {
	d := NewDevice(t, "large").Found("storage")
	d.Deploy(RelayProgram)
	return d.Hoard(mib)
}

func (d *Device) Hoard(mib int) *Device {
	var lines strings.Builder
	for range mib * 40 {
		lines.WriteString(Noise(35_000))
	}
	Expect(d.T, 0, "saved", lines.String(), "send", "in", "--dir", d.Dir)
	return d
}

// Noise is a line of JSON that no compression shortens much.
func Noise(bytes int) string {
	raw := make([]byte, bytes*3/4)
	_, _ = rand.Read(raw) // it never fails
	return `"` + base64.StdEncoding.EncodeToString(raw) + "\"\n"
}
