package examples

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/component/kindtest"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

func TestEveryExampleIsTidyAndPassesItsCases(t *testing.T) {
	testkit.Long(t)
	paths, _ := filepath.Glob("*/program.hcl")
	if len(paths) == 0 {
		t.Fatal("no examples found")
	}
	for _, path := range paths {
		t.Run(filepath.Dir(path), func(t *testing.T) {
			kindtest.Run(t, path)
			src, _ := os.ReadFile(path)
			if tidy, err := program.Format(path, src); err != nil || !bytes.Equal(tidy, src) {
				t.Errorf("run bodyline fmt on it (%v)", err)
			}
		})
	}
}

// These send a device's state only when it changes, so one that expired would leave the device wrong.
func TestNoExampleLetsAStateExpire(t *testing.T) {
	for _, name := range []string{"garden-lights", "motion-light", "shower-fan", "thermostat", "window-heating"} {
		path := filepath.Join(name, "program.hcl")
		src, err := os.ReadFile(path)
		testkit.Must(t, err)
		p, err := program.Compile(path, src, kinds.Builtin(), nil)
		testkit.Must(t, err)
		for c, instance := range program.Load(p, kinds.Builtin()) {
			if effect, ok := instance.Effect.(component.Expirer); ok && effect.Expiry() > 0 {
				t.Errorf("%s: %s has an expiry", name, p.Components[c].Name)
			}
		}
	}
}
