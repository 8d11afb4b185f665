package record

import (
	"encoding/binary"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Send is the record of consecutive values from one sender.
type Send struct {
	Sender  uint64
	TypeTag uint32
	First   uint64
	// After is the value that these follow, if the sender has yet to hear of it. The send is
	// rejected until that one is in the log. Numbers between the two are given up.
	After uint64
	// Values holds Count values, each appended with wire.AppendBytes.
	Count  int
	Values []byte
}

// Last is the number of the last value.
func (s Send) Last() uint64 { return s.First + uint64(s.Count) - 1 }

// Append encodes the send as a record.
func (s Send) Append(dst []byte) []byte { return append(s.appendFields(dst), s.Values...) }

// AppendHead starts the record as a field of a wave or an entry. The caller appends the Values.
func (s Send) AppendHead(dst []byte) []byte {
	var room [6 * binary.MaxVarintLen64]byte
	fields := s.appendFields(room[:0])
	return append(binary.AppendUvarint(dst, uint64(len(fields)+len(s.Values))), fields...)
}

func (s *Send) appendFields(dst []byte) []byte {
	if s.After == 0 {
		dst = append(dst, KindSend)
	} else {
		dst = wire.AppendUints(dst, KindSendAfter, s.After)
	}
	return wire.AppendUints(dst, s.Sender, uint64(s.TypeTag), s.First, uint64(s.Count))
}

// ReadSend decodes what Append wrote.
func ReadSend(record []byte) (send Send, ok bool) {
	r := wire.NewReader(record)
	kind := r.Uint()
	send = ReadSendFields(kind, &r)
	return send, IsSend(kind) && r.Err() == nil
}

func IsSend(kind uint64) bool { return kind == KindSend || kind == KindSendAfter }

func ReadSendFields(kind uint64, r *wire.Reader) (send Send) {
	if kind == KindSendAfter {
		send.After = r.Uint()
	}
	send.Sender, send.TypeTag, send.First, send.Count, send.Values = r.Uint(), uint32(r.Uint()), r.Uint(), r.Small(), r.Rest()
	return send
}

// Gap rejects a send that must wait for an earlier one, when its sender has come as far as cursor.
func (s Send) Gap(cursor uint64) *Rejection {
	if s.After <= cursor {
		return nil
	}
	return Reject(Early, "value %d has to be saved first", s.After)
}
