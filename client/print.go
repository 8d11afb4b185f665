package client

import (
	"bufio"
	"context"
	"strconv"
	"strings"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Printer takes outcomes or deliveries, and may hold them until Flush.
type Printer[T any] interface {
	Print(T) error
	Flush() error
}

// Drain prints count deliveries, or all of them if count is 0. If ack is set it acknowledges
// each once it has been flushed. The caller closes the Receiver.
func (r *Receiver) Drain(ctx context.Context, count uint64, ack bool, out Printer[Delivery]) error {
	var held uint64 // the last value that has been printed since a flush
	flush := func() error {
		err := out.Flush()
		if ack && err == nil {
			r.Ack(held)
		}
		held = 0
		return err
	}
	for n := uint64(1); count == 0 || n <= count; n++ {
		delivery, err := r.Next(ctx)
		if err != nil && held != 0 { // or the output could end in mid-line, and what was read stay unacknowledged
			_ = flush() // err is why it ends
			return err
		} else if err != nil {
			return err
		}
		if err := out.Print(delivery); err != nil {
			return err
		}
		held = delivery.Seq
		// An acknowledgement must not wait for the end of a backlog, but a flush alone may.
		if n != count && (r.Buffered() || !ack && ctx.Err() == nil && r.backlogged()) {
			continue
		}
		if err := flush(); err != nil {
			return err
		}
		if err := ctx.Err(); err != nil && n != count {
			return err
		}
	}
	return nil
}

// AppendJSON appends o as encoding/json would write it, only faster.
func (o Outcome) AppendJSON(dst []byte) []byte {
	dst = strconv.AppendUint(append(dst, `{"n":`...), o.N, 10)
	dst = appendText(append(dst, `,"outcome":`...), string(o.Outcome))
	if o.Epoch != 0 {
		dst = strconv.AppendUint(append(dst, `,"epoch":`...), o.Epoch, 10)
	}
	if o.Reason != "" {
		dst = appendText(append(dst, `,"reason":`...), o.Reason)
	}
	return append(dst, '}')
}

// AppendJSON appends d as encoding/json would write it, only faster.
func (d Delivery) AppendJSON(dst []byte) []byte {
	dst = strconv.AppendUint(append(dst, `{"seq":`...), d.Seq, 10)
	dst = strconv.AppendUint(append(dst, `,"epoch":`...), d.Epoch, 10)
	dst = appendText(append(dst, `,"host":`...), d.Host)
	dst = appendText(append(dst, `,"body":`...), d.Body)
	dst = appendText(append(dst, `,"connection":`...), d.Connection)
	if d.Stream != "" {
		dst = appendText(append(dst, `,"stream":`...), d.Stream)
	}
	if d.Missed != 0 {
		dst = strconv.AppendUint(append(dst, `,"missed":`...), d.Missed, 10)
	}
	return append(append(append(dst, `,"value":`...), d.Value...), '}')
}

func appendText(dst []byte, text string) []byte {
	for i := range len(text) {
		if c := text[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			return value.StringType.AppendJSON(dst, value.String(strings.ToValidUTF8(text, "\ufffd")))
		}
	}
	return append(append(append(dst, '"'), text...), '"')
}

// JSONLines is a Printer of one JSON object a line.
type JSONLines[T interface{ AppendJSON([]byte) []byte }] struct{ *bufio.Writer }

// Print implements Printer.
func (p JSONLines[T]) Print(item T) error {
	_, err := p.Write(append(Printable(item.AppendJSON(p.AvailableBuffer())), '\n'))
	return err
}
