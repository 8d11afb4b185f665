// Package place stores files in a folder or in a bucket of S3.
//
// A file has its name only once it is whole. What an interrupted Put leaves is removed by Sweep.
package place

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Place holds files, with no folders among them.
type Place interface {
	// Put stores what write writes, and has check read it back from there. It leaves no file if either fails.
	// It returns soon after ctx ends, even if the place hangs, and write has returned by then.
	Put(ctx context.Context, name string, write func(io.Writer) error, check func(io.Reader) error) error
	Get(ctx context.Context, name string) (io.ReadCloser, error)
	// List returns the names that start with prefix.
	List(ctx context.Context, prefix string) ([]string, error)
	Remove(ctx context.Context, name string) error
	// Sweep removes what unfinished Puts have left, of those whose names start with prefix and are abandoned.
	Sweep(ctx context.Context, prefix string, abandoned func(name string) bool) error
	// Locate returns the path or URL of a file.
	Locate(name string) string
}

// Means are all that Open may use. Nothing is taken from the environment.
type Means struct {
	// Path resolves a folder's name, or refuses it.
	Path func(string) (string, error)
	// Room fails unless a folder can spare so many more bytes. It may be nil.
	Room func(folder string, bytes int) error
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Keys returns the credentials for S3.
	Keys func() (access, secret string, err error)
}

// IsURL tells a bucket from a folder.
func IsURL(where string) bool { return strings.Contains(where, "://") }

const maxLength = 512

// Check finds mistakes in the name of a place, without going there.
func Check(where string) error {
	switch {
	case where == "" || len(where) > maxLength || !utf8.ValidString(where) || strings.ContainsFunc(where, unicode.IsControl):
		return fmt.Errorf("give a folder or a bucket's URL, in at most %d bytes of plain text", maxLength)
	case IsURL(where):
		_, err := parseBucket(where)
		return err
	}
	return nil
}

// Open returns the folder or bucket that where names.
func Open(where string, means Means) (Place, error) {
	if err := Check(where); err != nil {
		return nil, err
	}
	if IsURL(where) {
		return openBucket(where, means)
	}
	if means.Room == nil {
		means.Room = func(string, int) error { return nil }
	}
	path, err := means.Path(where)
	return folder{path, means.Room}, err
}

// piped has store read what write writes. It returns what store does, once write has returned too.
func piped(write func(io.Writer) error, store func(io.Reader) error) error {
	r, w := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		if err := write(w); err != nil {
			w.CloseWithError(errors.New(err.Error())) // A reader might take an EOF in it for the file's end.
		}
		w.Close()
	}()
	err := store(r)
	r.Close()
	<-written
	return err
}

// Split parts the URL of a file into its place and its name.
func Split(file string) (where, name string, err error) {
	u, err := url.Parse(file)
	if err != nil {
		return "", "", errForm
	}
	at := strings.LastIndex(u.Path, "/") + 1
	u.Path, u.RawPath, name = u.Path[:at], "", u.Path[at:]
	return u.String(), name, nil
}

// errForm does not repeat the URL, which may have a password in it.
var errForm = errors.New("a bucket's URL is https://SERVER/BUCKET/FOLDER, with ?region=NAME if it needs one, and without keys")
