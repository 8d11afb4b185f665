package cli

import "github.com/hearthnet/bodyline/internal/client"

// Several pipes and the programs between them hold less than leastTrail. A filter may shorten each line to its
// number, and they then hold fewer than trailValues. mostTrail bounds what that keeps in the Body.
const leastTrail, trailValues, mostTrail = 512 << 10, 1 << 16, 256 << 20

// trailing prints for a consumer that keeps its own place, and may ask for any value again that it has
// read but not used. So a value is acknowledged only once it lies far behind the newest.
type trailing struct {
	deliveries
	// pipe is nil unless that is what it prints to.
	pipe *pipe
	ack  func(seq uint64)
	// unacked has the values that were printed, and where each ends. The newest begins at lastBegan.
	unacked      []printed
	lastBegan    int64
	end, flushed int64
}

type printed struct {
	seq uint64
	end int64
}

func (t *trailing) Print(d client.Delivery) error {
	n, err := t.Write(t.line(t.AvailableBuffer(), d))
	t.lastBegan, t.end = t.end, t.end+int64(n)
	t.unacked = append(t.unacked, printed{d.Seq, t.end})
	if err == nil && t.end-t.flushed >= leastTrail {
		return t.Flush()
	}
	return err
}

func (t *trailing) Flush() error {
	if err := t.Writer.Flush(); err != nil {
		return err
	}
	var behind uint64
	t.flushed = t.end
	for ; len(t.unacked) > 0 && t.passed(t.lastBegan-t.unacked[0].end); t.unacked = t.unacked[1:] {
		behind = t.unacked[0].seq
	}
	if t.ack(behind); t.pipe != nil {
		return t.pipe.awaitRead() // and so notice a consumer that has ended
	}
	return nil
}

// passed reports whether the oldest value, which so many bytes have followed, can be in no pipeline.
func (t *trailing) passed(bytes int64) bool {
	return bytes >= mostTrail || bytes >= leastTrail && len(t.unacked) > trailValues
}
