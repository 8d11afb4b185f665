package main

import (
	"os"
	"path/filepath"
)

// takeImage stands for an image of a host's whole disk, which keeps the identity of every file. The store looks only at that
// of its anchor, which never changes, and of its manifest, which is replaced and not rewritten. Restoring kills the host.
func (d *device) takeImage() (restore func()) {
	store, image := filepath.Join(d.dir, "data", "current"), d.t.TempDir()
	must(d.t, os.CopyFS(filepath.Join(image, "files"), os.DirFS(store)))
	must(d.t, os.Link(filepath.Join(store, "manifest"), filepath.Join(image, "manifest")))
	return func() {
		d.kill()
		for _, name := range []string{"anchor", "manifest"} {
			must(d.t, os.Remove(filepath.Join(image, "files", name)))
		}
		present, err := os.ReadDir(store)
		must(d.t, err)
		for _, entry := range present {
			if entry.Name() != "anchor" {
				must(d.t, os.RemoveAll(filepath.Join(store, entry.Name())))
			}
		}
		must(d.t, os.CopyFS(store, os.DirFS(filepath.Join(image, "files"))))
		must(d.t, os.Rename(filepath.Join(image, "manifest"), filepath.Join(store, "manifest")))
	}
}
