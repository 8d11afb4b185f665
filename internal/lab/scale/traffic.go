package scale

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/hearthnet/bodyline"
)

// series gives the JSON of each value in a run of them.
type series func(i int) []byte

// text is a JSON string of size bytes, quotes aside, that differs for each i all along.
// A long one is random, as a picture would be, so that compression does not spare the network.
func text(i, size int) []byte {
	if size > 4*kiB {
		return noise(i, size)
	}
	word := strconv.Itoa(i) + "-"
	return []byte(`"` + strings.Repeat(word, size/len(word)+1)[:size] + `"`)
}

func noise(i, size int) []byte {
	random, seed := make([]byte, size*3/4+3), sha256.Sum256(number(i))
	_, _ = rand.NewChaCha8(seed).Read(random) // never fails
	return append(base64.URLEncoding.AppendEncode([]byte(`"`), random)[:1+size], '"')
}

func texts(size int) series { return func(i int) []byte { return text(i, size) } }

// offer sends values until one is not saved, and returns how many were and what became of that one.
func (r *run) offer(input string, count int, values series) (saved int, other *bodyline.Outcome, err error) {
	ctx, enough := context.WithCancel(r.ctx)
	defer enough()
	sender, err := r.client.Sender(r.ctx, input, bodyline.SenderOptions{OnOutcome: func(o bodyline.Outcome) {
		if o.Outcome == bodyline.Saved {
			saved++
		} else if other == nil {
			other = &o
			enough()
		}
	}})
	if err != nil {
		return 0, nil, err
	}
	for i := 0; i < count && ctx.Err() == nil; i++ {
		sender.SendJSON(values(i))
	}
	err = sender.Close(r.ctx)
	return saved, other, err
}

func (r *run) send(input string, count int, values series) error {
	_, other, err := r.offer(input, count, values)
	if other != nil {
		return fmt.Errorf("value %d for %s was %s: %s", other.N, input, other.Outcome, other.Reason)
	}
	return err
}

// refused sends values until one is refused for a reason that has these words.
func (r *run) refused(input string, count int, values series, words string) (saved int, err error) {
	saved, other, err := r.offer(input, count, values)
	if other == nil || other.Outcome != bodyline.Refused || !strings.Contains(other.Reason, words) {
		err = errors.Join(err, fmt.Errorf("%s should refuse with %q, but gave %+v", input, words, other))
	}
	return saved, err
}

// expect takes exactly these values from an output.
func (r *run) expect(output string, count int, values series) error {
	ctx, cancel := context.WithCancelCause(r.ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(patience, func() { cancel(fmt.Errorf("%s delivered nothing for %v", output, patience)) })
	defer stalled.Stop()
	receiver, err := r.client.Receiver(ctx, output, bodyline.ReceiverOptions{})
	if err != nil {
		return err
	}
	for i := range count {
		d, err := receiver.Next(ctx)
		if err != nil {
			return errors.Join(err, context.Cause(ctx))
		}
		if want := values(i); !bytes.Equal(d.Value, want) {
			return fmt.Errorf("value %d of %s is %.60s, not %.60s", i+1, output, d.Value, want)
		}
		receiver.Ack(d.Seq)
		stalled.Reset(patience)
	}
	return receiver.Close(r.ctx)
}

// pass sends to "in" while it expects the answers at "out".
func (r *run) pass(count int, values, answers series) error {
	sent := make(chan error, 1)
	go func() { sent <- r.send("in", count, values) }()
	return errors.Join(r.expect("out", count, answers), <-sent)
}
