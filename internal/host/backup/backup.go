// Package backup reads and writes the file that holds a Body's saved state.
//
// The file is a line that gives the format's version; then each key and its value, after their
// lengths as varints; then a zero; then the SHA-256 of everything before.
//
// Open checks the whole file before any of it is used. A Source never gives an empty key.
package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

const (
	magic   = "bodyline backup "
	version = "1"
)

// ErrDamaged reports a backup that is not as it was written.
var ErrDamaged = errors.New("the backup is damaged or cut short")

// Source yields keys, which are never empty, and their values.
type Source interface {
	Each(visit func(key, value []byte) bool) error
}

// Write writes a backup of source.
func Write(w io.Writer, source Source) error {
	sum := sha256.New()
	// A bufio.Writer keeps its first error for Flush.
	out := bufio.NewWriterSize(io.MultiWriter(w, sum), 64<<10)
	_, _ = out.WriteString(magic + version + "\n")
	err := source.Each(func(key, value []byte) bool {
		_, _ = out.Write(wire.AppendUints(wire.AppendBytes(out.AvailableBuffer(), key), uint64(len(value))))
		_, err := out.Write(value)
		return err == nil
	})
	if err != nil {
		return err
	}
	if err := cmp.Or(out.WriteByte(0), out.Flush()); err != nil {
		return err
	}
	_, err = w.Write(sum.Sum(nil))
	return err
}

// Check reads a backup to its end, and fails unless it is whole.
func Check(r io.Reader) error {
	return read(r, func(_, _ []byte) bool { return true })
}

// File is a stored backup. It is a body.Image.
type File struct {
	visit func(use func(io.Reader) error) error
}

// Open checks the whole of a backup, so that nothing is built from a damaged one. visit lends it from its start, as often as it is called.
func Open(visit func(use func(io.Reader) error) error) (*File, error) {
	if err := visit(Check); err != nil {
		return nil, err
	}
	return &File{visit}, nil
}

// Each visits the keys in the order written. The slices are the visitor's to keep.
func (f *File) Each(visit func(key, value []byte) bool) error {
	return f.visit(func(r io.Reader) error { return read(r, visit) })
}

// Close does nothing, since a File is open only while it is read.
func (f *File) Close() {}

func read(r io.Reader, visit func(key, value []byte) bool) error {
	in := reader{bufio.NewReaderSize(r, 64<<10), sha256.New()}
	if err := in.header(); err != nil {
		return err
	}
	for {
		key, err := in.field()
		if err != nil {
			return err
		}
		if len(key) == 0 {
			return in.trailer()
		}
		value, err := in.field()
		if err != nil || !visit(key, value) {
			return err
		}
	}
}

type reader struct {
	*bufio.Reader
	sum hash.Hash
}

func (r reader) header() error {
	line, err := r.ReadSlice('\n')
	found, ok := strings.CutPrefix(string(line), magic)
	switch {
	case err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull):
		return err
	case !ok:
		return errors.New("this is not a Bodyline backup")
	case found != version+"\n":
		return fmt.Errorf("the backup has format %.20q, and this version of Bodyline reads format %s", strings.TrimSpace(found), version)
	}
	r.sum.Write(line)
	return nil
}

func (r reader) field() ([]byte, error) {
	head, err := r.Peek(binary.MaxVarintLen32)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err // a failed read says nothing against the backup
	}
	size, n := binary.Uvarint(head)
	if n <= 0 || size >= 1<<31 {
		return nil, ErrDamaged
	}
	r.sum.Write(head[:n])
	_, _ = r.Discard(n)
	// The buffer grows as bytes arrive, so a damaged length cannot claim gigabytes.
	field := bytes.NewBuffer(make([]byte, 0, min(size, 1<<20)))
	for rest := int(size); rest > 0; {
		piece, err := r.Peek(min(rest, r.Size()))
		if errors.Is(err, io.EOF) {
			return nil, ErrDamaged
		} else if err != nil {
			return nil, err
		}
		field.Write(piece)
		rest -= len(piece)
		_, _ = r.Discard(len(piece))
	}
	r.sum.Write(field.Bytes())
	return field.Bytes(), nil
}

func (r reader) trailer() error {
	rest, err := io.ReadAll(io.LimitReader(r, sha256.Size+1))
	if err == nil && !bytes.Equal(rest, r.sum.Sum(nil)) {
		return ErrDamaged
	}
	return err
}
