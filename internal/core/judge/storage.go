package judge

import (
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// Storage takes the bulk that accepted records carry. It is the seam between what a version fixes and how a replica stores it.
type Storage interface {
	// AddChunk appends values to a stream. last is the chunk's last value with its length, or nil if that has not been found.
	AddChunk(stream int, chunk record.Chunk, last []byte)
	// Forward appends to an outbox all the values of a queue after one, which are still waiting. whole describes them as one chunk, without Values.
	Forward(queue int, after uint64, outbox int, whole record.Chunk)
	// Value returns one that is waiting in a stream.
	Value(stream int, seq uint64) []byte
	// Write stores what a step has changed in the state and timers of an account.
	Write(account uint64, part *record.Part)
	// Trace stores what a step has noted of its calls.
	Trace(step *record.Step)
	// Sign notes, for traces, who has sent the last count values of an inbox.
	Sign(inbox, count int, by string)
	// SenderValue and PutSenderValue keep the keys of sender_shelf.go. An empty value is none.
	SenderValue(key []byte) []byte
	PutSenderValue(key, value []byte)
	// WriteBroker stores what the MQTT broker has changed. PutBrokerUser stores one of its users, or removes it if that is nil.
	WriteBroker(step record.BrokerStep)
	PutBrokerUser(name string, user *record.BrokerUser)
	// BrokerUser, BrokerUsers and BrokerCertificate read what is saved.
	BrokerUser(name string) *record.BrokerUser
	BrokerUsers() []record.BrokerUser
	BrokerCertificate() []byte
	PutBrokerCertificate(pem []byte)
	// AddLink stores the newest record of the chain.
	AddLink(link record.Link)
	// KeepDoubt copies a value out of an outbox, ForgetDoubt drops that copy, and Requeue appends it as chunk.
	KeepDoubt(stream int, seq uint64)
	ForgetDoubt(stream int, seq uint64)
	Requeue(stream int, seq uint64, chunk record.Chunk)
	// LetGo follows the end of a blob's reservation.
	LetGo(id blob.ID)
	// LayoutSum covers the earlier layouts of all stored state.
	LayoutSum() uint64
	// Leave comes just before a deploy, while the old program is still in place.
	Leave(k *Carry)
	// Reshape follows a deploy. kept gives each new stream's old position, or None.
	Reshape(program []byte, kept []int)
}
