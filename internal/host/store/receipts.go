package store

import (
	"hash/crc32"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// receipts says what was synced to the files that Pebble reads only when it opens: its journals, MANIFEST and OPTIONS.
// They can thus be checked while they grow, when their own checksums could not tell damage from a write under way.
type receipts struct {
	mu sync.Mutex
	// files has the oldest first.
	files []*receipt
}

type receipt struct {
	path string
	written
}

type written struct {
	size     int64
	checksum uint32
}

// keep follows a file that is written from its start.
func (r *receipts) keep(path string, file vfs.File) vfs.File {
	r.mu.Lock()
	defer r.mu.Unlock()
	kept := &receipt{path: path}
	r.files = append(r.files, kept)
	return &receiptedFile{File: file, all: r, synced: kept}
}

// forget must come before a file is removed or reused.
func (r *receipts) forget(path string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.files = slices.DeleteFunc(r.files, func(f *receipt) bool { return f.path == path })
}

// rename is needed only while Pebble opens.
func (r *receipts) rename(old, path string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, f := range r.files {
		if f.path == old {
			f.path = path
		}
	}
}

// needed leaves out earlier MANIFESTs, and all but so many of the newest journals.
func (r *receipts) needed(journals int64) (needed []receipt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	left := map[string]int64{"MANIFEST-": 1, "OPTIONS-": 1, ".log": journals}
	for _, f := range slices.Backward(r.files) {
		if kind := strings.Trim(filepath.Base(f.path), "0123456789"); left[kind] > 0 {
			left[kind]--
			needed = append(needed, *f)
		}
	}
	return needed
}

type receiptedFile struct {
	vfs.File
	written
	all    *receipts
	synced *receipt
}

func (f *receiptedFile) Write(data []byte) (int, error) {
	f.written = written{f.size + int64(len(data)), crc32.Update(f.checksum, castagnoli, data)}
	return f.File.Write(data)
}

func (f *receiptedFile) Sync() error     { return inOrder(f.File.Sync, f.note) }
func (f *receiptedFile) SyncData() error { return inOrder(f.File.SyncData, f.note) }

func (f *receiptedFile) note() error {
	f.all.mu.Lock()
	defer f.all.mu.Unlock()
	f.synced.written = f.written
	return nil
}

func (r receipt) check(files *watchedFS) error {
	file, err := files.openJudged(r.path)
	if err != nil {
		return err
	}
	defer file.Close()
	sum := crc32.New(castagnoli)
	size, err := io.Copy(sum, io.LimitReader(file, r.size))
	if err == nil && r.written != (written{size, sum.Sum32()}) {
		return damaged("%s is not as it was written", r.path)
	}
	return err
}
