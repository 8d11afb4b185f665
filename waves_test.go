package bodyline_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline"
)

func TestGoValuesMakeTheRoundInWaves(t *testing.T) {
	type reading struct {
		Room   string `json:"room"`
		Tenths int    `json:"tenths"`
		Note   string `json:"note"`
	}
	client := found(t, embed(t), "storage")
	_, err := client.Deploy(t.Context(), bodyline.DeployRequest{Source: passing})
	must(t, err)
	sent := make([]reading, 50_000)
	for i := range sent {
		sent[i] = reading{fmt.Sprint("room ", i%7), i, "ünder \"the\" stairs"}
	}
	var got []reading
	all, saved := make(chan struct{}), uint64(0)
	_, err = client.Receiver(t.Context(), "screen", bodyline.ReceiverOptions{HandleAll: func(d bodyline.Deliveries) {
		var err error
		if got, err = bodyline.Decode(got, d); err != nil || d.Last != uint64(len(got)) || d.Missed > 0 {
			t.Errorf("values %d to %d make %d, with %v", d.First, d.Last, len(got), err)
		}
		if _, err := bodyline.Decode([]int{}, d); err == nil {
			t.Error("records passed for numbers")
		}
		if len(got) == len(sent) {
			close(all)
		}
	}})
	must(t, err)
	sender, err := client.Sender(t.Context(), "readings", bodyline.SenderOptions{OnOutcomes: func(o bodyline.Outcomes) {
		if o.First != saved+1 || o.Outcome != bodyline.Saved {
			t.Errorf("after %d came %+v", saved, o)
		}
		saved = o.Last
	}})
	must(t, err)
	for wave := range slices.Chunk(sent, 10_000) {
		bodyline.Queue(sender, wave)
		client.Dispatch()
	}
	must(t, sender.Close(t.Context()))
	if <-all; saved != uint64(len(sent)) || !slices.Equal(got, sent) {
		t.Errorf("%d were saved, and those that came are not those sent", saved)
	}
}
