package main

import (
	"io"
	"regexp"
	"strings"
	"testing"

	"github.com/eclipse/paho.mqtt.golang/packets"
)

func TestTimesBothWaysIntoBodyline(t *testing.T) {
	var out, log strings.Builder
	args := strings.Fields("--systems bodyline,webhooks --devices 6 --rates 50 --duration 300ms --dir")
	if status := run(t.Context(), append(args, t.TempDir()), &out, &log); status != 0 {
		t.Fatalf("status %d: %s", status, &log)
	}
	if !regexp.MustCompile(`answers checked +[1-9]\d* +[1-9]\d*\n`).MatchString(out.String()) {
		t.Errorf("got %s", &out)
	}
}

func TestTheSubscriberNoticesEachKindOfWrongAnswer(t *testing.T) {
	const first = `{"n":0,"count":1,"sum":5}`
	for second, wrong := range map[string]int64{
		`{"n":1,"count":2,"sum":12}`:           0,
		`{"n":1,"count":2,"sum":13}`:           1,
		`{"n":1,"count":3,"sum":12}`:           1,
		`{"n":0,"count":2,"sum":10}`:           1,
		`{"n":2,"count":2,"sum":12}`:           1,
		`{"n":1,"count":2,"sum":12,"pad":"x"}`: 1,
		first:                                  1,
	} {
		h := &home{ways: ways{folds: true}, devices: []*device{{ledger: ledger{messages: []message{{value: 5}, {value: 7}}}}}}
		h.take(&packets.PublishPacket{Payload: []byte(first)})
		if h.take(&packets.PublishPacket{Payload: []byte(second)}); h.wrong.Load() != wrong {
			t.Errorf("%s: %d wrong, want %d", second, h.wrong.Load(), wrong)
		}
	}
}

func TestWrongUsageNamesItsCause(t *testing.T) {
	for _, args := range []string{"--systems emqx", "--rates fast", "--runs 0", "extra"} {
		var log strings.Builder
		words := strings.Fields(args)
		if status := run(t.Context(), words, io.Discard, &log); status != 2 || !strings.Contains(log.String(), words[0]) {
			t.Errorf("%s: status %d: %s", args, status, &log)
		}
	}
}
