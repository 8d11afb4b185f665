package main

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestSim(t *testing.T) {
	testkit.Long(t)
	for line, want := range map[string]struct {
		status int
		text   string
	}{
		"--seeds 3-6":                    {0, `{"seeds":4,"failed":0,`},
		"--seeds 7 --story calm --trace": {0, "host1    starts"},
		"--seeds 7 --story hand-overs":   {0, `"recoveries":{"hand-overs":{"count":`},
		"--seeds 7 --slow 1ns":           {0, "slow 7 ("},
		"--seeds 6-3":                    {2, "--seeds must be a number or a range"},
		"--seeds -3":                     {2, "--seeds must be a number or a range"},
		"--seeds 1-2 --trace":            {2, "--trace needs one seed"},
		"--story saga":                   {2, "--story must be one of"},
	} {
		var output strings.Builder
		status := run(t.Context(), strings.Fields("sim "+line), &output, &output)
		if status != want.status || !strings.Contains(output.String(), want.text) {
			t.Errorf("sim %s gave status %d and %.300q; want %d and %q", line, status, output.String(), want.status, want.text)
		}
	}
}
