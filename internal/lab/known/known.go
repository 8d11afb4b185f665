// Package known marks the tests that show an open bug, each of which has a row in docs/known-issues.md.
//
// Such a test begins with
//
//	if known.Bug(t, "part of the failure's text") {
//		return
//	}
//
// The test then runs in a process of its own, since a testing.T cannot take a failure back.
// It counts as a long test.
// It must force its trigger, so that it fails every time: there is no mark that passes either way.
package known

import (
	"flag"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// showing names the test that this process is to run unmarked. Set it by hand to work on the bug.
const showing = "BODYLINE_SHOW_BUG"

// Bug expects the test to fail with this text. It fails if the test passes, so that a fix removes the mark,
// or if it fails in another way. It reports false in the process that is to run the test.
func Bug(t *testing.T, failure string) (done bool) {
	t.Helper()
	if os.Getenv(showing) == t.Name() {
		return false
	}
	testkit.Long(t)
	switch output, failed := runApart(t); {
	case !failed:
		t.Errorf("the known bug no longer shows: remove its mark and its row in docs/known-issues.md\n%s", output)
	case !strings.Contains(output, failure):
		t.Errorf("the test fails, but not with %q:\n%s", failure, output)
	default:
		line, _, _ := strings.Cut(output[strings.Index(output, failure):], "\n")
		t.Logf("known bug: %s", line)
	}
	return true
}

func runApart(t *testing.T) (output string, failed bool) {
	levels := strings.Split(t.Name(), "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	test := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+strings.Join(levels, "/"),
		"-test.short="+strconv.FormatBool(testing.Short()), "-test.timeout="+flag.Lookup("test.timeout").Value.String())
	test.Env = append(os.Environ(), showing+"="+t.Name())
	printed, err := test.CombinedOutput()
	return string(printed), err != nil
}
