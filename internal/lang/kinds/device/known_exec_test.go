package device_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

func TestAnAnswerThatAChildStillPrintsIsNotEmittedInPart(t *testing.T) {
	t.Parallel()
	if known.Rare(t, "a part was emitted") {
		return
	}
	r := newRig(t, `exec "it" { ; from = in ; type = int ; timeout = "1m" ; command = ["sh", "-c", "printf 123; (sleep 4; echo 45) &"] ; }`)
	if _ = r.act(""); slices.Contains(r.emitted, "123") {
		t.Fatal("a part was emitted")
	}
}

func TestAScriptWithoutItsInterpreterFailsItsProbe(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "the probe passes") {
		return
	}
	script := filepath.Join(t.TempDir(), "script")
	must(t, os.WriteFile(script, []byte("#!"+script+"-gone\n"), 0o700))
	r := newRig(t, `exec "it" { ; from = in ; command = [%q] ; }`, script)
	if mentions(t, r.act(""), "no such file"); r.probe() == nil {
		t.Fatal("the probe passes")
	}
}
