package process

import (
	"bufio"
	"bytes"
	"io"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process/spawn"
)

// output cuts what a worker writes to one descriptor into lines.
type output struct {
	reader *io.PipeReader
	writer *io.PipeWriter
	// lines is closed after the last, and overlong is set by then if that is why.
	lines    chan []byte
	overlong bool
}

func newOutput() *output {
	reader, writer := io.Pipe()
	return &output{reader: reader, writer: writer, lines: make(chan []byte)}
}

// next never gives a line if o is nil.
func (o *output) next() <-chan []byte {
	if o == nil {
		return nil
	}
	return o.lines
}

// follow gives lines until the outlet that feeds the writer ends, or its process exits.
func (o *output) follow(outlet *spawn.Outlet, exited <-chan struct{}) {
	go o.read()
	go func() {
		select {
		case <-exited:
		case <-outlet.Ended:
		}
		outlet.Detach()
		_ = o.writer.Close()
	}()
}

func (o *output) read() {
	scanner := bufio.NewScanner(o.reader)
	for scanner.Buffer(nil, maxLineBytes); scanner.Scan(); {
		o.lines <- bytes.Clone(scanner.Bytes())
	}
	o.overlong = scanner.Err() != nil
	close(o.lines)
	_, _ = io.Copy(io.Discard, o.reader)
}
