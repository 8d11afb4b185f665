package process

import (
	"bufio"
	"bytes"
	"io"
	"regexp"
	"sync"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process/spawn"
)

var readiness = regexp.MustCompile(`\{\s*"ready"\s*:\s*true\s*\}`)

// answers cuts what a worker writes to its descriptor 3 into lines.
type answers struct {
	reader *io.PipeReader
	writer *io.PipeWriter
	// lines is closed after the last, and overlong is set by then if that is why.
	lines    chan []byte
	overlong bool
}

func newAnswers() *answers {
	reader, writer := io.Pipe()
	return &answers{reader: reader, writer: writer, lines: make(chan []byte)}
}

// follow gives lines until the outlet that feeds the writer ends, or its process exits.
func (a *answers) follow(outlet *spawn.Outlet, exited <-chan struct{}) {
	go a.read()
	go func() {
		select {
		case <-exited:
		case <-outlet.Ended:
		}
		outlet.Detach()
		_ = a.writer.Close()
	}()
}

func (a *answers) read() {
	scanner := bufio.NewScanner(a.reader)
	for scanner.Buffer(nil, maxLineBytes); scanner.Scan(); {
		a.lines <- bytes.Clone(scanner.Bytes())
	}
	a.overlong = scanner.Err() != nil
	close(a.lines)
	_, _ = io.Copy(io.Discard, a.reader)
}

// tail is a Writer that keeps the end of what it is given.
type tail struct {
	mu   sync.Mutex
	kept []byte
}

func (t *tail) Write(data []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.kept = append(t.kept, data...)
	t.kept = t.kept[max(0, len(t.kept)-keptBytes):]
	return len(data), nil
}

func (t *tail) take() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	text := string(t.kept)
	t.kept = nil
	return text
}

func (t *tail) saysReady() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return readiness.Match(t.kept)
}
