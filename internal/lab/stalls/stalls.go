// Package stalls keeps what a Body's hosts were doing while it stalled or broke a promise: each member's status, and
// the stacks of each process. They go into one compressed file of JSON lines, whose size has a bound.
package stalls

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
)

const (
	// Suffix ends the file's name.
	Suffix = "stalls.jsonl.zst"
	// Limit is the size at which a file takes no more lines.
	Limit = 4 << 20
	// Signal has a host that runs under lab conditions write its stacks. Any other process ignores it.
	Signal = syscall.SIGWINCH
	// patience is how long a process has to do that.
	patience = 3 * time.Second
)

// Line has either a Body's Members, or a Host's Stacks.
type Line struct {
	// Time is that of the hosts' logs.
	Time    time.Time `json:"time"`
	Body    string    `json:"body,omitempty"`
	Reason  string    `json:"reason,omitempty"`
	Members []Member  `json:"members,omitempty"`
	Host    string    `json:"host,omitempty"`
	Stacks  string    `json:"stacks,omitempty"`
}

// Member is one host's answer, or why it gave none.
type Member struct {
	Host   string           `json:"host"`
	Status *bodyline.Status `json:"status,omitempty"`
	Error  string           `json:"error,omitempty"`
}

// File is made with its first line, so a clean run leaves none. It is safe for concurrent use.
type File struct {
	path  string
	limit int64

	mutex  sync.Mutex
	file   *os.File
	packer *zstd.Encoder
	kept   int
	isFull bool
	err    error
}

// At returns the File that would be written at a path.
func At(path string) *File { return &File{path: path, limit: Limit} }

// IsFull reports whether it is too late to add anything.
func (f *File) IsFull() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isFull
}

// AddStatuses asks all hosts at once.
func (f *File) AddStatuses(body, reason string, hosts []string, ask func(i int) (*bodyline.Status, error)) {
	line := Line{Time: time.Now(), Body: body, Reason: reason, Members: make([]Member, len(hosts))}
	var asking sync.WaitGroup
	for i, host := range hosts {
		asking.Go(func() {
			status, err := ask(i)
			if line.Members[i] = (Member{Host: host, Status: status}); err != nil {
				line.Members[i].Error = err.Error()
			}
		})
	}
	asking.Wait()
	f.add(line)
}

// AddStacks calls signal, which must send the Signal to the host of a folder. It takes one call at a time for each folder.
func (f *File) AddStacks(ctx context.Context, host, dir string, signal func()) {
	line, path := Line{Time: time.Now(), Host: host, Reason: "it wrote no stacks"}, dir+".stacks"
	_ = os.Remove(path) // There is one only if the host answered the last signal too late.
	signal()
	lab.Await(ctx, patience, func() bool {
		text, err := os.ReadFile(path)
		if err == nil {
			line.Stacks, line.Reason = string(text), ""
		}
		return err == nil
	})
	f.add(line)
}

// add flushes each line, so that a run which is killed leaves them too.
func (f *File) add(line Line) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isFull {
		return
	}
	if f.file == nil {
		if f.file, f.err = os.Create(f.path); f.err == nil {
			f.packer, f.err = zstd.NewWriter(f.file, zstd.WithEncoderConcurrency(1))
		}
	}
	var info os.FileInfo
	if f.err == nil {
		if f.err = errors.Join(json.NewEncoder(f.packer).Encode(line), f.packer.Flush()); f.err == nil {
			f.kept++
			info, f.err = f.file.Stat()
		}
	}
	f.isFull = f.err != nil || info.Size() >= f.limit
}

// Close ends the file, and says where it is, if there is one.
func (f *File) Close(say func(format string, args ...any)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.packer != nil {
		f.err = errors.Join(f.err, f.packer.Close(), f.file.Close())
		say("%d statuses and stacks are in %s", f.kept, f.path)
	}
	if f.err != nil {
		say("cannot keep statuses and stacks: %v", f.err)
	} else if f.isFull {
		say("that file is full, so later stalls are missing")
	}
	f.isFull, f.packer = true, nil
}

// Read returns the lines of a file.
func Read(path string) (lines []Line, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	unpacker, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer unpacker.Close()
	for decoder := json.NewDecoder(unpacker); decoder.More(); {
		var line Line
		if err := decoder.Decode(&line); err != nil {
			return lines, err
		}
		lines = append(lines, line)
	}
	return lines, nil
}
