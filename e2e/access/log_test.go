package access

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestATenantCannotFloodItsHostsLog(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const program, lines = "input \"in\" { type = string }\nlog \"note\" { from = in }", 200
	flood := strings.Repeat(`"`+strings.Repeat("x", 20_000)+"\"\n", lines)
	d := NewDevice(t, "shared").Found("storage")
	d.Deploy(program)
	first := d.Await("a Body", Settled).Body
	waiting := func(body string) uint64 {
		note := Fetch[bodyline.Traffic](t, "traffic", "--body", body, "--dir", d.Dir).Components["note"]
		return lines - note.In + note.Unacknowledged
	}
	Expect(t, 0, "saved", flood, "send", "in", "--dir", d.Dir)
	Eventually(t, "a host's only Body has written all", func() bool { return waiting(first) == 0 })

	tenant := Fetch[bodyline.Membership](t, "init", "--another", "--name", "shared", "--dir", d.Dir).Body
	d.Do("deploy", Write(t, "flood.hcl", program), "--body", tenant)
	began := time.Now()
	Expect(t, 0, "saved", flood, "send", "in", "--body", tenant, "--dir", d.Dir)
	Eventually(t, "the tenant has written some", func() bool { return waiting(tenant) < lines })
	time.Sleep(time.Second)
	// 32 lines of 8 KiB may come at once, and then one in four seconds.
	if written := lines - waiting(tenant); written > 33+uint64(time.Since(began)/(4*time.Second)) {
		t.Errorf("%d lines were written in %v", written, time.Since(began))
	}
}
