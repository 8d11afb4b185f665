package listener

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

func TestAWatchedWriteEndsWithItsLastCommandAndTheAnswersBehindThat(t *testing.T) {
	kinds := map[rune]brokerlink.Order{
		'c': {Kind: brokerlink.Deliver, Due: 1},
		'C': {Kind: brokerlink.Deliver, Due: 1, Message: make([]byte, watchedBytes)},
		'm': {Kind: brokerlink.Deliver},
		'M': {Kind: brokerlink.Deliver, Message: make([]byte, watchedBytes)},
		'a': {Kind: brokerlink.PubAck},
	}
	for text, want := range map[string]int{"c": 1, "cm": 1, "cama": 2, "amcmcm": 5, "cMc": 1, "Cc": 1, "Mc": 0} {
		var orders []brokerlink.Order
		for _, kind := range text {
			orders = append(orders, kinds[kind])
		}
		if got := sharesAWrite(orders); got != want {
			t.Errorf("of %s, %d share a write, and not %d", text, got, want)
		}
	}
}
