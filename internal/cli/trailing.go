package cli

import "github.com/hearthnet/bodyline/internal/client"

// trailBytes is more than a few pipes and the programs between them hold.
const trailBytes = 512 << 10

// trailing prints for a consumer that keeps its own place, and may ask for any value again that it has
// read but not used. So a value is acknowledged only once it lies trailBytes behind the newest.
type trailing struct {
	deliveries
	// pipe is nil unless that is what it prints to.
	pipe *pipe
	ack  func(seq uint64)
	// unacked has the values that were printed, and where each ends. The newest begins at lastBegan.
	unacked   []printed
	lastBegan int64
	end       int64
}

type printed struct {
	seq uint64
	end int64
}

func (t *trailing) Print(d client.Delivery) error {
	n, err := t.Write(t.line(t.AvailableBuffer(), d))
	t.lastBegan, t.end = t.end, t.end+int64(n)
	t.unacked = append(t.unacked, printed{d.Seq, t.end})
	if err == nil && t.lastBegan-t.unacked[0].end >= 2*trailBytes {
		return t.Flush()
	}
	return err
}

func (t *trailing) Flush() error {
	if err := t.Writer.Flush(); err != nil {
		return err
	}
	var behind uint64
	for ; len(t.unacked) > 0 && t.lastBegan-t.unacked[0].end >= trailBytes; t.unacked = t.unacked[1:] {
		behind = t.unacked[0].seq
	}
	if t.ack(behind); t.pipe != nil {
		return t.pipe.awaitRead() // and so notice a consumer that has ended
	}
	return nil
}
