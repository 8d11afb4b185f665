package component_test

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
)

func TestTheZeroTimeLeavesAsGoWritesIt(t *testing.T) {
	codec, err := component.CodecOf[time.Time]()
	if err != nil {
		t.Fatal(err)
	}
	v, _ := codec.Encode(time.Time{})
	text := codec.Type().AppendJSON(nil, v)
	back, err := codec.Type().ParseJSON(text)
	if string(text) != `"0001-01-01T00:00:00Z"` || codec.Type().Format(v) != "0001-01-01T00:00:00Z" || err != nil || !codec.Decode(back).IsZero() {
		t.Errorf("it leaves as %s, and comes back as %v: %v", text, codec.Decode(back), err)
	}
}
