package harness

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
)

// The folder in testdata/formats/large has this program too.
const Frames = `input "frames" { type = string }
fold "last" {
  from  = frames
  start = ""
  next  = value
  emit  = length(previous)
}
output "lengths" { from = last }
output "kept" { from = frames }
`

// Frame is the nth large value, as a line.
func Frame(n int) string { return Quote(strings.Repeat(string(rune('a'+n-1)), 400_000+n)) + "\n" }

func SendFrames(t *testing.T, dir string, last int) {
	t.Helper()
	var lines string
	for n := 1; n <= last; n++ {
		lines += Frame(n)
	}
	Expect(t, 0, "saved", lines, "send", "frames", "--sender", "file", "--dir", dir)
}

// ReceiveFrames needs the waiting values, and the state that each has left.
func ReceiveFrames(t *testing.T, dir string, last int) {
	t.Helper()
	lengths := []string{"0"}
	for n := 1; n <= last; n++ {
		if got := Succeed(t, "recv", "kept", "--count", "1", "--dir", dir); got != Frame(n) {
			t.Fatalf("frame %d is %.20s, of %d bytes", n, got, len(got))
		}
		lengths = append(lengths, fmt.Sprint(400_000+n))
	}
	Values(t, dir, "lengths", lengths[:last]...)
}

func BlobFiles(dir string) []string {
	files, _ := filepath.Glob(filepath.Join(dir, "data/current/blobs/*/*"))
	return files
}

func AwaitBlobs(t *testing.T, dir string, count int) {
	t.Helper()
	Await(t, dir, fmt.Sprint(count, " blobs"), func(s bodyline.Status) bool { return s.Fetching == 0 && len(BlobFiles(dir)) == count })
}
