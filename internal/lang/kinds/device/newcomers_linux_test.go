package device_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// tenant is a site whose commands are kept from the folder host, and from any *.backup beside it.
type tenant struct{ *rig }

func (s tenant) Hidden() ([]string, error) {
	backups, err := filepath.Glob(filepath.Join(s.folder, "*.backup"))
	return append(backups, filepath.Join(s.folder, "host")), err
}

// confined starts a script in a tenant's folder. It goes on past its first line once the test has made the file go.
func confined(t *testing.T, script string) *run {
	if !device.Confines() {
		t.Skip("there is no Landlock")
	}
	folder, err := filepath.EvalSymlinks(t.TempDir())
	must(t, err)
	must(t, os.Mkdir(filepath.Join(folder, "host"), 0o700))
	script = "cd \"$0\"; echo began; until [ -d g[o] ]; do sleep 0.05; done; " + script + "; exec sleep 60"
	r := newRig(t, `sensor "it" { command = ["sh", "-c", %q, %q] }`, script, folder)
	r.folder = folder
	r.Source = tenantSource{r.Source}
	s := r.start()
	s.save(1)
	return s
}

type tenantSource struct{ component.Source }

func (s tenantSource) Run(ctx context.Context, site component.Site, offer func(component.Value, func(bool))) error {
	return s.Source.Run(ctx, tenant{site.(*rig)}, offer)
}

func (r *rig) create(name, text string) {
	path := filepath.Join(r.folder, name)
	must(r.t, os.MkdirAll(filepath.Dir(path), 0o700))
	must(r.t, os.WriteFile(path, []byte(text+"\n"), 0o700))
}

func TestAConfinedSensorReadsNewFilesButNoneThatIsHidden(t *testing.T) {
	t.Parallel()
	s := confined(t, "cat host/key new.backup link logs/link logs/../host/key; cat new.log logs/deep/app.log")
	s.create("host/key", "secret")
	s.create("new.backup", "secret")
	s.create("new.log", "new")
	s.create("logs/deep/app.log", "deep")
	must(t, os.Symlink("host/key", filepath.Join(s.folder, "link")))
	must(t, os.Symlink("../new.backup", filepath.Join(s.folder, "logs/link")))
	s.create("go/on", "")
	s.saveUntil(`"deep"`)
	if !slices.Contains(s.emitted, `"new"`) || slices.Contains(s.emitted, `"secret"`) {
		t.Errorf("got %q", s.emitted)
	}
}

func TestAConfinedSensorIsStartedAgainForANewFileThatItRuns(t *testing.T) {
	t.Parallel()
	s := confined(t, "./tools/read")
	s.create("tools/read", "#!/bin/sh\necho read")
	s.create("go/on", "")
	s.saveUntil(`"read"`)
}

func TestAConfinedSensorRunsOnWhenANamesakeOfItsFileComes(t *testing.T) {
	t.Parallel()
	s := confined(t, "sleep 3; echo still /elsewhere/app.log")
	s.create("app.log", "")
	s.create("go/on", "")
	s.save(1)
	equal(t, s.emitted, `"began"`, `"still /elsewhere/app.log"`)
}
