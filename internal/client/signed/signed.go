// Package signed signs binaries with Ed25519, and checks them.
//
// A signature covers the binary's release, platform, size and digest, so a host can refuse one before it takes a byte.
package signed

import (
	"crypto/ed25519"
	"crypto/sha256"
	"debug/buildinfo"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"slices"

	"golang.org/x/mod/semver"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

const (
	// Platform is that of this binary.
	Platform = runtime.GOOS + "/" + runtime.GOARCH
	// Suffix turns the path of a binary into that of its signature.
	Suffix = ".sig"
	// MaxBytes bounds a binary.
	MaxBytes = 1 << 30
)

// Binary describes one, with the signer's word for that.
type Binary struct {
	// Release is a semantic version, such as v1.4.0.
	Release  string     `json:"release"`
	Platform string     `json:"platform"`
	Size     int64      `json:"size"`
	Digest   ident.Hash `json:"sha256"`
	// Signer is an Ed25519 public key.
	Signer    ident.Key `json:"signer"`
	Signature []byte    `json:"signature"`
}

var platformForm = regexp.MustCompile(`^[a-z0-9]+/[a-z0-9]+$`)

func (b Binary) check() error {
	switch {
	case !semver.IsValid(b.Release):
		return fmt.Errorf("a release has the form v1.4.0, not %.80q", b.Release)
	case !platformForm.MatchString(b.Platform):
		return fmt.Errorf("a platform has the form linux/arm64, not %.80q", b.Platform)
	case b.Size < 1 || b.Size > MaxBytes:
		return errors.New("a binary has from 1 byte to 1 GiB")
	}
	return nil
}

func (b Binary) statement() []byte {
	return fmt.Appendf(nil, "bodyline binary 1\n%s\n%s\n%d\n%x\n", b.Release, b.Platform, b.Size, b.Digest[:])
}

// Verify fails unless one of the trusted keys has signed this description.
func (b Binary) Verify(trusted ...ident.Key) error {
	if err := b.check(); err != nil {
		return err
	}
	if !slices.Contains(trusted, b.Signer) {
		return fmt.Errorf("its signing key is not trusted; the host's operator can run `bodyline upgrade trust %s`", b.Signer)
	}
	if !ed25519.Verify(b.Signer[:], b.statement(), b.Signature) {
		return errors.New("its signature is wrong")
	}
	return nil
}

// Matches fails unless a file is the binary.
func (b Binary) Matches(path string) error {
	size, digest, err := measure(path)
	if err == nil && (size != b.Size || digest != b.Digest) {
		return fmt.Errorf("%s is not the binary that was signed", path)
	}
	return err
}

func measure(path string) (size int64, digest ident.Hash, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, digest, err
	}
	defer file.Close()
	sum := sha256.New()
	size, err = io.Copy(sum, io.LimitReader(file, MaxBytes+1))
	return size, ident.Hash(sum.Sum(nil)), err
}

// Newer reports whether one release comes after another. A build without a release comes before all that have one.
func Newer(release, than string) bool { return semver.Compare(release, than) > 0 }

// Sign describes the binary in a file. The release and platform are needed only where the file does not say, and may not contradict it.
func Sign(key ed25519.PrivateKey, path, release, platform string) (b Binary, err error) {
	if b.Size, b.Digest, err = measure(path); err != nil {
		return b, err
	}
	b.Release, b.Platform = stamps(path)
	if b.Release, err = agree("release", b.Release, release); err != nil {
		return b, fmt.Errorf("%s %w", path, err)
	}
	if b.Platform, err = agree("platform", b.Platform, platform); err != nil {
		return b, fmt.Errorf("%s %w", path, err)
	}
	b.Signer, b.Signature = ident.Key(key.Public().(ed25519.PublicKey)), ed25519.Sign(key, b.statement())
	return b, b.check()
}

func agree(what, stamped, given string) (string, error) {
	switch {
	case stamped == "" && given == "":
		return "", fmt.Errorf("does not say its %s; give --%[1]s", what)
	case stamped == "":
		return given, nil
	case given != "" && given != stamped:
		return "", fmt.Errorf("says that its %s is %s, not %s", what, stamped, given)
	}
	return stamped, nil
}

// stamps returns what the Go tool wrote into a binary, if anything.
func stamps(path string) (release, platform string) {
	info, err := buildinfo.ReadFile(path)
	if err != nil {
		return "", ""
	}
	settings := map[string]string{}
	for _, s := range info.Settings {
		settings[s.Key] = s.Value
	}
	if semver.IsValid(info.Main.Version) {
		release = info.Main.Version
	}
	return release, settings["GOOS"] + "/" + settings["GOARCH"]
}

// Read returns the description that lies beside a binary, if the two agree. It does not judge the signer.
func Read(path string) (b Binary, err error) {
	text, err := os.ReadFile(path + Suffix)
	if err != nil {
		return b, fmt.Errorf("%s has no signature; make one with `bodyline upgrade sign` (%w)", path, err)
	}
	if err = json.Unmarshal(text, &b); err == nil {
		err = b.Verify(b.Signer)
	}
	if err != nil {
		return b, fmt.Errorf("%s: %w", path+Suffix, err)
	}
	return b, b.Matches(path)
}
