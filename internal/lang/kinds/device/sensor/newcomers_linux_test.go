package sensor_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

// tenant is a site whose commands are kept from the folder host, and from any *.backup beside it.
type tenant struct{ *rig.Rig }

func (s tenant) Hidden() ([]string, error) {
	backups, err := filepath.Glob(filepath.Join(s.Folder, "*.backup"))
	return append(backups, filepath.Join(s.Folder, "host")), err
}

// confined starts a script in a tenant's folder. It goes on past its first line once the test has made the file go.
func confined(t *testing.T, script string) *rig.Run {
	if !process.Confines() {
		t.Skip("there is no Landlock")
	}
	folder, err := filepath.EvalSymlinks(t.TempDir())
	must(t, err)
	must(t, os.Mkdir(filepath.Join(folder, "host"), 0o700))
	script = "cd \"$0\"; echo began; until [ -d g[o] ]; do sleep 0.05; done; " + script + "; exec sleep 60"
	r := rig.New(t, `sensor "it" { command = ["sh", "-c", %q, %q] }`, script, folder)
	r.Folder = folder
	r.Source = tenantSource{r.Source}
	s := r.Start()
	s.Save(1)
	return s
}

type tenantSource struct{ component.Source }

func (s tenantSource) Run(ctx context.Context, site component.Site, offer func(component.Value, func(bool))) error {
	return s.Source.Run(ctx, tenant{site.(*rig.Rig)}, offer)
}

func create(r *rig.Run, name, text string) {
	path := filepath.Join(r.Folder, name)
	must(r.T, os.MkdirAll(filepath.Dir(path), 0o700))
	must(r.T, os.WriteFile(path, []byte(text+"\n"), 0o700))
}

func TestAConfinedSensorReadsNewFilesButNoneThatIsHidden(t *testing.T) {
	t.Parallel()
	s := confined(t, "cat host/key new.backup link logs/link logs/../host/key; cat new.log logs/deep/app.log")
	create(s, "host/key", "secret")
	create(s, "new.backup", "secret")
	create(s, "new.log", "new")
	create(s, "logs/deep/app.log", "deep")
	must(t, os.Symlink("host/key", filepath.Join(s.Folder, "link")))
	must(t, os.Symlink("../new.backup", filepath.Join(s.Folder, "logs/link")))
	create(s, "go/on", "")
	s.SaveUntil(`"deep"`)
	if !slices.Contains(s.Emitted, `"new"`) || slices.Contains(s.Emitted, `"secret"`) {
		t.Errorf("got %q", s.Emitted)
	}
}

func TestAConfinedSensorIsStartedAgainForANewFileThatItRuns(t *testing.T) {
	t.Parallel()
	s := confined(t, "./tools/read")
	create(s, "tools/read", "#!/bin/sh\necho read")
	create(s, "go/on", "")
	s.SaveUntil(`"read"`)
}

func TestAConfinedSensorRunsOnWhenANamesakeOfItsFileComes(t *testing.T) {
	t.Parallel()
	s := confined(t, "sleep 3; echo still /elsewhere/app.log")
	create(s, "app.log", "")
	create(s, "go/on", "")
	s.Save(1)
	rig.Equal(t, s.Emitted, `"began"`, `"still /elsewhere/app.log"`)
}
