package place

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"

	"github.com/hearthnet/bodyline/internal/host/backup/hung"
)

func TestAFolderThatHangsIsLetGoAndNotTriedAgainUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, answer, calls := t.TempDir(), make(chan struct{}), 0
		ctx, cancel := context.WithCancel(t.Context())
		in, err := Open(dir, Means{
			Path: func(name string) (string, error) { return name, nil },
			Room: func(string, int) error {
				calls++
				cancel()
				<-answer
				return nil
			},
		})
		if err != nil {
			t.Fatal(err)
		}
		put := func(ctx context.Context, name string) error {
			return in.Put(ctx, name, func(w io.Writer) error {
				_, err := w.Write(make([]byte, 3*syncBytes))
				return err
			}, func(io.Reader) error { return nil })
		}
		if err := put(ctx, "first"); !errors.Is(err, context.Canceled) {
			t.Fatalf("the first gave %v", err)
		}
		if err := put(t.Context(), "second"); !errors.Is(err, hung.ErrHung) || calls != 1 {
			t.Fatalf("the second gave %v, after %d calls to the drive", err, calls)
		}
		close(answer)
		err = put(t.Context(), "third")
		if names, _ := in.List(t.Context(), ""); err != nil || len(names) != 1 || names[0] != "third" {
			t.Fatalf("the third gave %v, and the folder has %v", err, names)
		}
	})
}
