package main

import (
	"bytes"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestWideTimesAndChecksItsJobs(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	var out, complaints bytes.Buffer
	args := []string{"wide", "--trees", "../..", "--repeats", "1", "--factor", "0.01", "--only", "cli,http,go,deploy,hosts", "--dir", t.TempDir()}
	if status := run(t.Context(), args, &out, &complaints); status != 0 || !strings.Contains(out.String(), "recv 3000 small") {
		t.Fatalf("status %d: %s%s", status, &out, &complaints)
	}
}
