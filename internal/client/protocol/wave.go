package protocol

import (
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Send adds a batch to the last frame if that is its wave, and otherwise starts one.
func (b *Buffer) Send(id uint64, batch record.Send, retry bool) {
	kind := KindSend
	if retry {
		kind = KindResend
	}
	if id != b.next || !b.grows(kind, len(batch.Values), MaxBatchBytes) {
		b.begin(kind, id)
	}
	b.tail, b.next = batch.AppendHead(b.tail), id+1
	b.end(batch.Values)
}

// Receipt adds the one receipt of count batches.
func (b *Buffer) Receipt(first uint64, count int, receipt service.Receipt) {
	b.begin(KindReceipt, first)
	grant := receipt.Credit
	b.tail = wire.AppendUints(b.tail, uint64(count), receipt.Epoch, receipt.Forgotten,
		uint64(grant.Times), uint64(grant.Plus), uint64(grant.Most), uint64(grant.Quickest), uint64(len(receipt.Lost)))
	for _, lost := range receipt.Lost {
		b.tail = wire.AppendUints(b.tail, lost.First, lost.Last)
	}
	if err := receipt.Err; err != nil {
		b.tail = wire.AppendBool(wire.AppendBytes(wire.AppendBytes(b.tail, string(err.Code)), err.Reason), err.Unsure)
		b.tail = wire.AppendInt(b.tail, int64(err.RetryAfter))
	}
	b.end(nil)
}

// ReadReceipt decodes a KindReceipt frame.
func ReadReceipt(payload []byte) (count int, receipt service.Receipt, err error) {
	r := wire.NewReader(payload)
	count = r.Small()
	receipt = service.Receipt{Epoch: r.Uint(), Forgotten: r.Uint(), Credit: credit.Grant{Times: r.Small(), Plus: r.Small(), Most: r.Small(), Quickest: r.Small()}}
	for range r.Count() {
		receipt.Lost = append(receipt.Lost, record.Range{First: r.Uint(), Last: r.Uint()})
	}
	if r.More() {
		receipt.Err = &api.Error{Code: service.Code(r.Bytes()), Reason: string(r.Bytes()), Unsure: r.Bool(), RetryAfter: time.Duration(r.Int())}
	}
	return count, receipt, r.Err()
}

// Chunk adds values that the member named host wrote, for the follow with this id. Those that come
// together share a frame, which is kept small because a client holds all of it while it holds any.
func (b *Buffer) Chunk(id uint64, host string, chunk record.Chunk) {
	if !b.grows(KindChunks, len(chunk.Values), copyLimit) {
		b.begin(KindChunks, 0)
	}
	b.tail = wire.AppendBytes(wire.AppendUints(b.tail, id), host)
	b.tail = wire.AppendUints(b.tail, chunk.First, uint64(chunk.Count), chunk.Epoch, uint64(len(chunk.Values)))
	b.end(chunk.Values)
}

// ReadChunk decodes the next chunk of a KindChunks frame.
func ReadChunk(r *wire.Reader) (id uint64, host []byte, chunk record.Chunk, err error) {
	id, host, chunk = readChunk(r)
	if r.Err() != nil || !wire.Holds(chunk.Values, chunk.Count, maxFrame) {
		return 0, nil, record.Chunk{}, wire.ErrMalformed
	}
	return id, host, chunk, nil
}

func readChunk(r *wire.Reader) (id uint64, host []byte, chunk record.Chunk) {
	return r.Uint(), r.Bytes(), record.Chunk{First: r.Uint(), Count: r.Small(), Epoch: r.Uint(), Values: r.Bytes()}
}
