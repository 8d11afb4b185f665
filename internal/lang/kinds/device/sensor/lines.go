package sensor

import (
	"bytes"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// lines is a Writer that takes each whole line that is not blank.
type lines struct {
	// ends holds the bytes that end a line. A CR before one is no part of the line.
	ends string
	// take gets a line over maxPayload cut short, though still over it.
	take func(line []byte)
	// headless is set during a line whose start was missed.
	headless bool
	line     []byte
	// ended is set once the first line is over.
	ended bool
}

func (l *lines) Write(data []byte) (int, error) {
	for rest := data; ; {
		end := bytes.IndexAny(rest, l.ends)
		if end < 0 {
			l.add(rest)
			return len(data), nil
		}
		l.add(rest[:end])
		l.end()
		rest = rest[end+1:]
	}
}

func (l *lines) add(part []byte) {
	l.line = append(l.line, part[:min(len(part), device.MaxPayload+len("x\r")-len(l.line))]...)
}

// end says that the line so far is whole.
func (l *lines) end() {
	if line := bytes.TrimSuffix(l.line, []byte("\r")); !l.headless && len(bytes.TrimSpace(line)) > 0 {
		l.take(line)
	}
	l.line, l.headless, l.ended = l.line[:0], false, true
}

// breakOff drops the line so far, whose end will never come, and reports whether there was one.
func (l *lines) breakOff() bool {
	begun := len(bytes.TrimSpace(l.line)) > 0
	l.line, l.ended = l.line[:0], true
	return begun
}
