package hardware

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAContainersOwnBootIDIsNoReboot(t *testing.T) {
	var mounts []Mount
	for _, volume := range []string{"7:0", "7:1"} {
		file := filepath.Join(t.TempDir(), "boot_id")
		if err := os.WriteFile(file, []byte("made up for "+volume), 0o600); err != nil {
			t.Fatal(err)
		}
		mounts = append(mounts, Mount{Boot: machineBoot(file), Volume: volume})
	}
	if original, clone := mounts[0], mounts[1]; !original.Displaced(clone, t.TempDir()) || original.Displaced(original, t.TempDir()) {
		t.Errorf("%v is not told from its clone %v", original, clone)
	}
}
