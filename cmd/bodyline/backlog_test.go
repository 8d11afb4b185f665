package main

import (
	"crypto/rand"
	"encoding/base64"
	"strings"
	"testing"
)

const relayProgram = "input \"in\" { type = string }\noutput \"out\" { from = in }\n"

func withBacklog(t *testing.T, mib int) *device {
	d := newDevice(t, "large").found("storage")
	d.deploy(relayProgram)
	return d.hoard(mib)
}

func (d *device) hoard(mib int) *device {
	var lines strings.Builder
	for range mib * 40 {
		lines.WriteString(noise(35_000))
	}
	expect(d.t, 0, "saved", lines.String(), "send", "in", "--dir", d.dir)
	return d
}

// noise is a line of JSON that no compression shortens much.
func noise(bytes int) string {
	raw := make([]byte, bytes*3/4)
	_, _ = rand.Read(raw) // it never fails
	return `"` + base64.StdEncoding.EncodeToString(raw) + "\"\n"
}
