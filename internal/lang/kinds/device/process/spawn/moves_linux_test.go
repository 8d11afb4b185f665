package spawn

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAConfinedCommandRenamesAndLinksOnlyAmongItsOwnFolders(t *testing.T) {
	testkit.Long(t)
	if cannotConfineHere(t) {
		return
	}
	program, err := os.ReadFile("/proc/self/exe")
	must(t, err)
	self := t.TempDir() + "/test"
	must(t, os.WriteFile(self, program, 0o700))
	for text, allowed := range map[string]bool{
		`ln one/a two/b && [ one/a -ef two/b ]`:                      true,
		`cd one && ln a ../two/b`:                                    true,
		`ln one/a one/b && ./rename one/b "$PWD/two/a"`:              true,
		`mkdir one/d && ./rename one/d/ two/d/ && [ -d two/d ]`:      true,
		`ln -s "$PWD/two" one/there && ./rename one/a one/there/b`:   true,
		`ln -s a one/b && ln -L one/b two/b && [ one/a -ef two/b ]`:  true,
		`cp -al one two/copy && [ one/a -ef two/copy/a ]`:            true,
		`touch "$HOME/a" && ./rename "$HOME/a" "$HOME/b"`:            true,
		`seq 40 | xargs -IN ln /dev/fd/N/a one/b; [ ! -e one/b ]`:    true,
		`./rename one/a other/b`:                                     false,
		`./rename other/a one/b`:                                     false,
		`./rename one two/b`:                                         false,
		`ln shown/a one/b`:                                           false,
		`ln one/../other/a two/b`:                                    false,
		`ln -s ../other one/there && ln one/there/a two/b`:           false,
		`ln -s "$PWD/other" two/there && ./rename one/a two/there/b`: false,
		`ln -s ../other/a one/b && ln -L one/b two/b`:                false,
	} {
		for _, confined := range []bool{true, false} {
			top := t.TempDir()
			for _, name := range []string{"one", "two", "shown", "other"} {
				must(t, os.Mkdir(filepath.Join(top, name), 0o700))
				must(t, os.WriteFile(filepath.Join(top, name, "a"), nil, 0o600))
			}
			must(t, os.Symlink(self, top+"/rename"))
			var confinement *Confinement
			if confined {
				confinement = &Confinement{Read: append(slices.Clone(SystemFolders), self, top+"/shown"), Write: []string{top + "/one", top + "/two"}}
			}
			c, out := script(`cd "$0" && `+text, top)
			if c.Env = append(c.Env, "HOME="+top); succeeds(t, c, confinement) != (allowed || !confined) {
				t.Errorf("%s, confined: %t; it printed %s", text, confined, out)
			}
		}
	}
}
