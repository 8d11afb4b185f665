package backup

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
)

// pairs alternates keys and values.
type pairs []string

func (p pairs) Each(visit func(key, value []byte) bool) error {
	for i := 0; i < len(p) && visit([]byte(p[i]), []byte(p[i+1])); i += 2 {
	}
	return nil
}

func backupOf(t testing.TB, p pairs) []byte {
	var file bytes.Buffer
	if err := Write(&file, p); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestAFileGivesBackWhatWasWritten(t *testing.T) {
	want := pairs{"a", "1", "large", strings.Repeat("x", 3<<20), "z", "2"}
	file, err := Open(func(use func(io.Reader) error) error { return use(bytes.NewReader(backupOf(t, want))) })
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var got pairs
	err = file.Each(func(key, value []byte) bool {
		got = append(got, string(key), string(value))
		return true
	})
	if err != nil || !slices.Equal(got, want) {
		t.Fatalf("read %d fields: %v", len(got), err)
	}
}

func TestAnyDamageIsFound(t *testing.T) {
	whole := backupOf(t, pairs{"a", "1", "bb", "22"})
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 1
		if Check(bytes.NewReader(flipped)) == nil || Check(bytes.NewReader(whole[:i])) == nil {
			t.Errorf("missed damage at byte %d", i)
		}
	}
	if Check(bytes.NewReader(append(whole, 0))) == nil {
		t.Error("missed a byte too many")
	}
	if err := Check(strings.NewReader(magic + "2\n")); err == nil || !strings.Contains(err.Error(), `format "2"`) {
		t.Errorf("a later format: %v", err)
	}
}

func TestAFailedReadIsNeitherDamageNorTheEnd(t *testing.T) {
	whole := backupOf(t, pairs{"a", "1", "bb", strings.Repeat("2", 200)})
	for i := range len(whole) + 1 {
		if err := Check(io.MultiReader(bytes.NewReader(whole[:i]), iotest.ErrReader(syscall.EIO))); !errors.Is(err, syscall.EIO) {
			t.Errorf("an error at byte %d gave %v", i, err)
		}
	}
}

func FuzzCheck(f *testing.F) {
	f.Add(backupOf(f, pairs{"a", "1"}))
	f.Fuzz(func(t *testing.T, file []byte) {
		if Check(bytes.NewReader(file)) == nil && !bytes.HasPrefix(file, []byte(magic)) {
			t.Fatal("accepted a file without the header")
		}
	})
}
