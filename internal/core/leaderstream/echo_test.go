package leaderstream

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

// end is one end of a stream between two hosts, with what it has sent and the other has yet to read.
type end struct {
	*Stream
	*coretest.Env
	sent [][]byte
}

func (e *end) Send(_ ident.Key, message []byte, _ wire.Lane) { e.sent = append(e.sent, message) }

func newEnd(kind uint64, at version.Number) *end {
	m, set, env := coretest.Member()
	m.SetView(&view.View{Version: at})
	e := &end{Stream: New(m, set, &peers.Peer{Up: true}, kind, 1, 1), Env: env}
	m.Env = e
	return e
}

// read passes on the items of the other end's first messages.
func (e *end) read(other *end, messages int, take func(kind, number uint64, payload []byte)) {
	for _, message := range other.sent[:messages] {
		in := wire.NewReader(peers.Content(message))
		for _, _, _ = in.Uint(), in.Uint(), in.Uint(); in.More(); {
			take(e.Next(&in))
		}
	}
	other.sent = other.sent[messages:]
}

// echoes is a leader and a member whose steps are checked against what the leader makes of them.
type echoes struct {
	t              *testing.T
	leader, member *end
	steps          [][]byte
	// up counts the bytes of items that the leader has read.
	up int
}

func newEchoes(t *testing.T, at version.Number) *echoes {
	return &echoes{t: t, leader: newEnd(msg.KindFromLeader, at), member: newEnd(msg.KindToLeader, at)}
}

func (e *echoes) feed(chunks ...[]byte) {
	for _, values := range chunks {
		e.leader.PutFeed(1, 1, record.Chunk{First: 1, Count: 1, Values: values})
	}
	e.leader.Flush()
}

func (e *echoes) arrive(messages int) {
	e.member.read(e.leader, messages, func(kind, _ uint64, payload []byte) {
		if kind == msg.DownKeptFeed {
			e.member.Keep(payload)
		}
	})
}

func (e *echoes) step(emissions ...[]byte) {
	step := record.Step{Epoch: 1}
	for stream, values := range emissions {
		step.Emissions = append(step.Emissions, record.Emission{Stream: stream, Count: 1, Written: 1, Values: values})
	}
	whole := step.Append(nil)
	if e.steps = append(e.steps, whole); e.member.PutStep(&step) != len(whole) {
		e.t.Fatal("a step counts for another size than its record's")
	}
}

func (e *echoes) answer(messages int) {
	e.leader.read(e.member, messages, func(kind, number uint64, payload []byte) {
		switch e.up += len(payload); kind {
		case msg.UpForget:
			if !e.leader.Forget(number) {
				e.t.Fatalf("the leader lacks %d chunks to forget", number)
			}
			return
		case msg.UpEcho:
			payload = e.leader.Restore(payload)
		}
		if !bytes.Equal(payload, e.steps[0]) {
			e.t.Fatalf("the leader has a step of %d bytes that is not the member's %d", len(payload), len(e.steps[0]))
		}
		e.steps = e.steps[1:]
	})
}

func noise(seed byte, size int) []byte {
	values := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(values)
	return values
}

func TestAStepNamesWhatItWasFedOnlyFromItsVersionOn(t *testing.T) {
	for at, named := range map[version.Number]bool{msg.EchoSince - 1: false, msg.EchoSince: true} {
		e := newEchoes(t, at)
		a, b, c := noise(1, 1000), noise(2, 1000), noise(3, 1000)
		e.feed(a, b, c)
		e.arrive(1)
		e.step(c, slices.Concat(a, b))
		e.member.EndRound()
		if e.answer(1); len(e.steps) > 0 || e.up < 100 != named {
			t.Errorf("at version %d, %d bytes went up, and %d steps did not", at, e.up, len(e.steps))
		}
	}
}

func TestTheLeaderHasEveryStepToTheByteAndKeepsNothingAfterwards(t *testing.T) {
	for seed := range uint64(50) {
		random, e := rand.New(rand.NewPCG(seed, 0)), newEchoes(t, msg.EchoSince)
		// Chunks with one seed begin alike, and some are the same.
		chunks := func() (some [][]byte) {
			for range random.IntN(5) {
				some = append(some, noise(byte(random.IntN(3)), []int{5, keptBytes, keptBytes + 1, 500, MessageBytes / 2}[random.IntN(5)]))
			}
			return some
		}
		for range 60 {
			switch random.IntN(5) {
			case 0:
				e.feed(chunks()...)
			case 1:
				e.arrive(random.IntN(len(e.leader.sent) + 1))
			case 2:
				e.step(append(chunks(), slices.Concat(chunks()...))...)
			case 3:
				e.member.EndRound()
			case 4:
				e.answer(random.IntN(len(e.member.sent) + 1))
			}
		}
		e.arrive(len(e.leader.sent))
		e.member.EndRound()
		if e.answer(len(e.member.sent)); len(e.steps)+len(e.leader.kept)+len(e.member.kept) > 0 {
			t.Fatalf("seed %d: %d steps are missing, the leader keeps %d chunks and the member %d", seed, len(e.steps), len(e.leader.kept), len(e.member.kept))
		}
	}
}

func TestAnEchoOfWhatIsNotKeptIsRefused(t *testing.T) {
	// The pieces between the positions are empty.
	for name, payload := range map[string][]byte{"unknown": {0, 1, 0}, "twice": {0, 0, 0, 0, 0}, "cut short": {0, 0}} {
		e := newEchoes(t, msg.EchoSince)
		if e.feed(noise(1, 1000)); e.leader.Restore(payload) != nil || e.leader.Forget(2) {
			t.Errorf("%s: it was taken", name)
		}
	}
}
