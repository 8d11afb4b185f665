package main

import (
	"encoding/json"
	"io"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab"
)

func TestComparesBodylineWithThePeer(t *testing.T) {
	var out, log strings.Builder
	args := strings.Fields("--json --systems bodyline,nats-tuned --seed 1 --size 16 --rate 200 --warmup 0 --duration 1s --dir")
	if status := run(t.Context(), append(args, t.TempDir()), &out, &log); status != 0 {
		t.Fatalf("status %d: %s", status, &log)
	}
	var reports []*lab.Report
	if err := json.Unmarshal([]byte(out.String()), &reports); err != nil || len(reports) != 2 {
		t.Fatalf("%v: %s", err, &out)
	}
	for _, r := range reports {
		if r.Seed != 1 || r.Rate != 200 || r.Components != 16 || r.Delivered == 0 || r.Delivered != r.Sent {
			t.Errorf("got\n%v", r)
		}
	}
}

func TestATimeThatNeverCameStaysSo(t *testing.T) {
	report, err := parseReport([]byte(`{"system":"a","steady":{"p50_ms":2,"p99_ms":null}}`))
	if err != nil {
		t.Fatal(err)
	}
	table := strings.Join(strings.Fields(sideBySide([]*lab.Report{report, {System: "b"}})), " ")
	if !strings.Contains(table, "a b p50 2.00 ms - p99 never -") {
		t.Errorf("got %s", table)
	}
}

func TestWrongUsageNamesItsCause(t *testing.T) {
	for _, args := range []string{"--systems etcd", "--conditions bad-wifi", "--shape mixed", "--kinds flood", "--pace -1s", "--hops 0", "extra"} {
		var log strings.Builder
		words := strings.Fields(args)
		if status := run(t.Context(), words, io.Discard, &log); status != 2 || !strings.Contains(log.String(), words[0]) {
			t.Errorf("%s: status %d, %s", args, status, &log)
		}
	}
}
