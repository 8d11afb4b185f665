package ledger

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"

	"github.com/hearthnet/bodyline/internal/core/judge"
)

var sendersFolder = folder{kind: senderKeys}

func (l savedShelf) SenderValue(key []byte) []byte { return l.get(sendersFolder, key) }

func (l savedShelf) PutSenderValue(key, value []byte) { l.keys.put(sendersFolder, key, value) }

// OldestSenders returns the ids of up to n shelved senders of a pool, least recently used first.
func (l *Ledger) OldestSenders(pool judge.Pool, n int) (ids []uint64) {
	prefix := judge.AgeKeys(pool)
	pairs, _ := l.page(sendersFolder, prefix, n, math.MaxInt)
	for _, pair := range pairs {
		if bytes.HasPrefix(pair.Key, prefix) {
			ids = append(ids, binary.BigEndian.Uint64(pair.Value))
		}
	}
	return ids
}

// unsavedValue is a change to a sender's key. It is saved once the Ledger's Uses has reached uses.
type unsavedValue struct {
	value []byte
	uses  uint64
}

func (t unsavedShelf) SenderValue(key []byte) []byte {
	if unsaved, changed := t.senders[string(key)]; changed {
		return unsaved.value
	}
	return t.saved.get(sendersFolder, key)
}

func (t unsavedShelf) PutSenderValue(key, value []byte) {
	if t.senders == nil {
		t.senders = map[string]unsavedValue{}
	}
	t.senders[string(key)] = unsavedValue{value, t.Uses}
}

func (t *Speculative) tidySenders() {
	maps.DeleteFunc(t.senders, func(_ string, v unsavedValue) bool { return v.uses <= t.saved.Uses })
	if len(t.senders) == 0 {
		t.senders = nil
	}
}
