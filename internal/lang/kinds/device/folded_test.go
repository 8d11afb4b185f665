package device

import (
	"reflect"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// FuzzAMessageSurvivesFolding also unfolds any bytes at all.
func FuzzAMessageSurvivesFolding(f *testing.F) {
	f.Add([]byte("hall"), uint16(7), uint8(2))
	f.Add([]byte(stampMark+"\x01\x02"+ageMark+"\x02\x01"+causeMark), uint16(65535), uint8(0))
	f.Fuzz(func(t *testing.T, data []byte, packet uint16, spared uint8) {
		Message{provenance: Provenance{Request: &data}}.unfolded(spared%2 == 0)
		text, sent := strings.ToValidUTF8(string(data), "")+".", &Sent{Handed: component.Stamp{Nanos: -5, Epoch: 3}, Address: new(int64(packet))}
		r := &Reader{Stamp: Stamp{Address: 1, Reading: 1<<32 - 1}, messages: formerMessages, former: true}
		for _, m := range []Message{
			{Payload: text, Topic: &text, Packet: new(int(packet)), Spared: new(int(spared) + 1)},
			{Payload: text, Topic: &text, Notice: new("stray message")},
			Notice("caught up"),
			{Failure: &text},
			{Payload: text, Sent: sent},
			{Sent: sent, provenance: Provenance{Cause: &Cause{Now: -1, Frame: 9, Type: &text, Value: new([]byte(text))}}},
			{Sent: sent, provenance: Provenance{Cause: &Cause{Now: 1, Recipe: new([]byte(text))}}},
			{Sent: sent, provenance: Provenance{Cause: &Cause{Value: new([]byte(text))}}},
		} {
			m.Stamp, r.answers = &r.Stamp, m.Sent != nil
			if got, _ := r.Open(r.Stamped(m)); !reflect.DeepEqual(got, m) {
				t.Errorf("%s came back as %s", wire.MustJSON(m), wire.MustJSON(got))
			}
		}
	})
}

func BenchmarkSavingAndOpeningAMessage(b *testing.B) {
	m := Message{Payload: `{"temperature":21.5}`, Topic: new("home/hall"), Retained: new(false), Duplicate: new(false), Packet: new(700)}
	for name, r := range map[string]*Reader{"folded": {messages: formerMessages, former: true}, "fields": {messages: formWithout[Message]()}} {
		b.Run(name, func(b *testing.B) {
			r.Stamp = Stamp{Address: FrameOf("a"), Reading: FrameOf("b")}
			for b.Loop() {
				r.Open(r.Stamped(m))
			}
			b.ReportMetric(float64(len(r.messages.saved.Append(nil, r.Stamped(m)))), "saved-bytes")
		})
	}
}
