package host

import (
	"log/slog"
	"os"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// When a shared host is replaced, the views of all its Bodies change at once, and each invite and join waits for its own.
func TestSavingAViewWaitsForNoOtherBodysView(t *testing.T) {
	folder := &identity{dir: t.TempDir()}
	h := &Host{saver: newSaver(folder, slog.New(slog.DiscardHandler))}
	own, other := ident.Body{1}, ident.Body{2}
	must(t, os.MkdirAll(folder.pathOf(other), 0o700)) // so that it cannot be saved
	for _, id := range []ident.Body{own, other} {
		h.saver.note(membership{View: &view.View{Body: id}})
	}
	if must(t, (&Body{host: h, id: own}).SaveView()); !exists(folder.pathOf(own)) {
		t.Error("the view was not saved")
	}
	must(t, os.Remove(folder.pathOf(other)))
	if must(t, h.saver.flush()); !exists(folder.pathOf(other)) {
		t.Error("the other view was forgotten")
	}
}
