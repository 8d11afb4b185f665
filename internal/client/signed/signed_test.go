package signed

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

var key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func TestABinarySaysItsOwnPlatform(t *testing.T) {
	if b, err := Sign(key, os.Args[0], "v1.0.0", ""); err != nil || b.Platform != Platform || b.Verify(b.Signer) != nil || b.Verify() == nil {
		t.Errorf("got %+v, %v", b, err)
	}
	for saying, given := range map[string][2]string{"not plan9/mips": {"v1.0.0", "plan9/mips"}, "give --release": {}, "the form v1.4.0": {"1.0\n"}} {
		if _, err := Sign(key, os.Args[0], given[0], given[1]); err == nil || !strings.Contains(err.Error(), saying) {
			t.Errorf("want %q, got %v", saying, err)
		}
	}
}

func FuzzNoOtherDescriptionVerifies(f *testing.F) {
	path := filepath.Join(f.TempDir(), "bodyline")
	if err := os.WriteFile(path, []byte("a binary"), 0o600); err != nil {
		f.Fatal(err)
	}
	genuine, err := Sign(key, path, "v1.2.3", "linux/arm")
	if err != nil {
		f.Fatal(err)
	}
	text, _ := json.Marshal(genuine)
	for _, edit := range [][2]string{{"", ""}, {"v1.2.3", "v1.2.4"}, {"arm", "arm64"}, {":8,", ":9,"}, {genuine.Digest.Short(), "000000000000"}} {
		f.Add(bytes.Replace(text, []byte(edit[0]), []byte(edit[1]), 1))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var b Binary
		if json.Unmarshal(text, &b) != nil || b.Verify(genuine.Signer) != nil {
			return
		}
		if b.Release != genuine.Release || b.Platform != genuine.Platform || b.Size != genuine.Size || b.Digest != genuine.Digest {
			t.Errorf("%s passes", text)
		}
	})
}
