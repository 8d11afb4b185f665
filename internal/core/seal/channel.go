package seal

import (
	"encoding/binary"

	"github.com/flynn/noise"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Channel is one end of a session between two members at home, which a blind holder carries.
//
// Its handshake is Noise KK, so each end proves its own key, and no two sessions have the same secret.
// A message opens only once, and only as the next of its lane.
type Channel struct {
	// The caller has handshake until it has been answered. Lanes overtake each other, so answer begins each of the other end's.
	calls      bool
	handshake  *noise.HandshakeState
	answer     []byte
	out, in    noise.Cipher
	sent, read [wire.Lanes]uint64
}

// answerBytes are a public key and a tag.
const answerBytes = secretBytes + 16

// Ends says what a Channel joins.
type Ends struct {
	Body    ident.Body
	Session uint64
	Own     Opener
	// Peer is the other member's Reader.
	Peer   []byte
	Random func() uint64
}

// Call begins a Channel, and returns what the peer needs for Answer. The peer speaks first.
func (e Ends) Call() (*Channel, []byte, error) {
	handshake, err := e.begin(true)
	if err != nil {
		return nil, nil, err
	}
	call, _, _, err := handshake.WriteMessage(nil, nil)
	return &Channel{calls: true, handshake: handshake}, call, err
}

// Answer returns the other end of the Channel that a call has begun.
func (e Ends) Answer(call []byte) (*Channel, error) {
	handshake, err := e.begin(false)
	if err != nil {
		return nil, err
	}
	if _, _, _, err := handshake.ReadMessage(nil, call); err != nil {
		return nil, ErrDamaged
	}
	answer, in, out, err := handshake.WriteMessage(nil, nil)
	if err != nil {
		return nil, ErrDamaged
	}
	return &Channel{answer: answer, out: out.Cipher(), in: in.Cipher()}, nil
}

func (e Ends) begin(calls bool) (*noise.HandshakeState, error) {
	if e.Own.private == nil || len(e.Peer) != ReaderBytes {
		return nil, ErrNoKey
	}
	return noise.NewHandshakeState(noise.Config{
		CipherSuite: noise.NewCipherSuite(noise.DH25519, noise.CipherChaChaPoly, noise.HashSHA256),
		Pattern:     noise.HandshakeKK, Initiator: calls, Random: randomReader(e.Random),
		Prologue:      binary.BigEndian.AppendUint64(append([]byte("bodyline seal: channel"), e.Body[:]...), e.Session),
		StaticKeypair: noise.DHKey{Private: must(e.Own.private.Bytes()), Public: e.Own.private.PublicKey().Bytes()},
		PeerStatic:    e.Peer[:secretBytes],
	})
}

type randomReader func() uint64

func (random randomReader) Read(p []byte) (int, error) {
	return copy(p, appendRandom(nil, len(p)+7, random)), nil
}

// Seal returns a lane's next message, which opens only under the same label. A caller must have opened one first.
func (c *Channel) Seal(lane wire.Lane, label byte, plain []byte) []byte {
	var sealed []byte
	if c.sent[lane] == 0 {
		sealed = append(sealed, c.answer...)
	}
	return c.out.Encrypt(sealed, nextNonce(&c.sent, lane), []byte{label}, plain)
}

// Open is the reverse of Seal. After an error the Channel must not be used again.
func (c *Channel) Open(lane wire.Lane, label byte, sealed []byte) ([]byte, error) {
	if c.calls && c.read[lane] == 0 {
		if len(sealed) < answerBytes || c.takeAnswer(sealed[:answerBytes]) != nil {
			return nil, ErrDamaged
		}
		sealed = sealed[answerBytes:]
	}
	plain, err := c.in.Decrypt(nil, nextNonce(&c.read, lane), []byte{label}, sealed)
	if err != nil {
		return nil, ErrDamaged
	}
	return plain, nil
}

func (c *Channel) takeAnswer(answer []byte) error {
	if c.handshake == nil {
		return nil
	}
	_, out, in, err := c.handshake.ReadMessage(nil, answer)
	if err == nil {
		c.handshake, c.out, c.in = nil, out.Cipher(), in.Cipher()
	}
	return err
}

func nextNonce(counts *[wire.Lanes]uint64, lane wire.Lane) uint64 {
	counts[lane]++
	return counts[lane]*uint64(wire.Lanes) + uint64(lane)
}
