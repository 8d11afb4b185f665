package process

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"regexp"
	"sync"
	"sync/atomic"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process/spawn"
)

var readiness = regexp.MustCompile(`\{\s*"ready"\s*:\s*true\s*\}`)

// answers cuts what a worker writes to its descriptor 3 into lines.
type answers struct {
	reader *io.PipeReader
	writer *io.PipeWriter
	// lines is closed after the last, and overlong is set by then if that is why.
	lines    chan line
	overlong bool
	// awaited is the call under way, if any. Only its room can hold a long line.
	awaited atomic.Pointer[exchange]
}

// line is one of those, or only its end if it had no room.
type line struct {
	text []byte
	// size counts all its bytes, and first is the first that is no space.
	size  int
	first byte
	// named is a call whose id was in the part that is gone.
	named *exchange
}

func (l *line) whole() bool { return len(l.text) == l.size }

func (l *line) add(part []byte, awaited *exchange) {
	if trimmed := bytes.TrimSpace(part); l.first == 0 && len(trimmed) > 0 {
		l.first = trimmed[0]
	}
	if len(part) > cap(l.text)-len(l.text) { // By append's small steps, a long line would leave five times its size in garbage.
		l.text = append(make([]byte, 0, 2*len(l.text)+len(part)), l.text...)
	}
	l.text, l.size = append(l.text, part...), l.size+len(part)
	if len(l.text) <= shortBytes || l.whole() && awaited.hasRoom(l.size) {
		return
	}
	if awaited != nil && awaited.isNamedIn(l.text) {
		l.named = awaited
	}
	end := l.text[len(l.text)-keptBytes:]
	if cap(l.text) > 2*shortBytes {
		l.text = nil
	}
	l.text = append(l.text[:0], end...)
}

func newAnswers() *answers {
	reader, writer := io.Pipe()
	return &answers{reader: reader, writer: writer, lines: make(chan line)}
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
	in := bufio.NewReader(a.reader)
	for more := true; more; {
		var next line
		next, more = a.readLine(in)
		if a.overlong = next.size >= maxLineBytes; a.overlong {
			break
		}
		if more || next.size > 0 {
			a.lines <- next
		}
	}
	close(a.lines)
	_, _ = io.Copy(io.Discard, a.reader)
}

// readLine stops early at maxLineBytes.
func (a *answers) readLine(in *bufio.Reader) (l line, more bool) {
	for {
		part, err := in.ReadSlice('\n')
		l.add(bytes.TrimSuffix(part, []byte("\n")), a.awaited.Load())
		if !errors.Is(err, bufio.ErrBufferFull) || l.size >= maxLineBytes {
			return l, err == nil
		}
	}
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
