package store

import (
	"encoding/binary"
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// It is not parallel, since the limit is the whole process's.
func TestAStoreWithMoreFilesThanDescriptorsCanBeRead(t *testing.T) {
	testkit.Long(t)
	const limit, files = 256, 270
	var roomy unix.Rlimit
	check(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &roomy))
	check(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: roomy.Max}))
	defer func() { check(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &roomy)) }()
	s := mustOpen(t, t.TempDir(), Options{MarkerDir: t.TempDir()})
	state := s.Share(1).State
	for i := range uint16(files) {
		change := disk.Change{Key: binary.BigEndian.AppendUint16(nil, i), Value: make([]byte, 2000)}
		check(t, errors.Join(state.Write([]disk.Change{change}), s.state.Flush()))
	}
	read := 0
	check(t, state.Scan(nil, nil, func(_, _ []byte) bool { read++; return true }))
	if read != files {
		t.Errorf("%d of %d values were read", read, files)
	}
}
