package record

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/layouts"
)

func TestNoStoredFieldChangesAndEachNewOneNamesItsVersion(t *testing.T) {
	layouts.Check(t, map[string]any{"command": Command{}, "program": shape.Program{}})
}

func fullStep() *Step {
	origin := SavedOrigin{Origin: Origin{Time: 1, Now: 2, Seq: 4, Tie: 5, Depth: 6, Path: "p"}, Former: FormerAge{Fresh: 3}}
	origins := origin.AppendRun(nil, 1)
	return &Step{
		Epoch: 1, Host: view.Host{Member: 2, Boot: 3}, Version: 4, Shipped: true,
		Takes: []Take{{5, 6}}, Passes: []Pass{{7, 8}}, Failed: 1, Failures: []byte{1, 'f'},
		Emissions: []Emission{{Stream: 9, Count: 2, Written: 1, Values: []byte{1, 'v'}, Origins: origins}},
		Parts: []Part{
			{Component: 1, Bytes: -2, Timers: 1, StateWrites: []byte{1, 'k', 0}, TimerWrites: []byte{1, 't', 0}, Clock: 3, Due: 4, Last: Turn{Time: 5, Seq: 6, Tie: 7}},
			{Component: 2, Owed: true, folded: foldKeys([]byte{1, 'k', 1, 's'})},
		},
	}
}

func TestNoBinaryEncodingChanges(t *testing.T) {
	for name, c := range map[string]struct {
		encoded []byte
		want    string
	}{
		"entry":          {BeginEntry(nil, 300, 2), "00ac0202"},
		"send":           {Send{Sender: 1, TypeTag: 2, First: 4, Count: 1, Values: []byte{0}}.Append(nil), "010102040100"},
		"send after":     {Send{Sender: 1, TypeTag: 2, First: 4, After: 3, Count: 1, Values: []byte{0}}.Append(nil), "06030102040100"},
		"acks":           {Acks(nil).Add("o", 1, 2).Record(), "08016f0102"},
		"step":           {fullStep().Append(nil), "0a0102030401012a06013a08014e0201020176020e030203016b0003017400080102016601000a01021f08060206050170020006080a090c00070301060000016b01730401"},
		"source's step":  {(&Step{Parts: []Part{{Counts: true, Counted: []byte{'m'}}}}).Append(nil), "0a0000000000000000010000000500016d"},
		"broker":         {(&BrokerStep{Stored: 1, Writes: AppendBrokerWrite(nil, 3, "k", []byte("v")), Reports: []string{"r"}, Feeds: []BrokerFeed{{4, 1, []byte{0}, 0, 0, nil}}, Takes: []BrokerTake{{5, 6}}}).Record(), "0b020503016b01760101720104010100010506"},
		"dated feed":     {(&BrokerStep{Feeds: []BrokerFeed{{4, 1, []byte{0}, 7, 0, nil}}}).Record(), "0b0000000104010100000e"},
		"aged feed":      {(&BrokerStep{Feeds: []BrokerFeed{{4, 1, []byte{0}, 7, 3, nil}}, Missed: []string{"m"}}).Record(), "0b0000000104010100000e016d0006"},
		"feed with gaps": {(&BrokerStep{Feeds: []BrokerFeed{{4, 2, []byte{0, 0}, 7, 0, []byte{8}}}}).Record(), "0b000000010402020000000e00000108"},
		"reports":        {(&BrokerStep{Reports: []string{"u", "q"}, Unsure: []int{0}, Quoting: []int{1}}).Record(), "0b000005000175000001710000"},
		"stamp":          {Stamp(7), "0c0e"},
		"chunk":          {Chunk{First: 1, Count: 1, Epoch: 2, Member: 3, Time: 4, Values: []byte{0}, Origins: []byte{9}, Retry: &Attempt{5, 6}}.AppendHeader(nil), "0100010902050600010102030401"},
	} {
		if got := hex.EncodeToString(c.encoded); got != c.want {
			t.Errorf("a %s is now written as %s, and stored logs have %s", name, got, c.want)
		}
	}
}

func TestAnUnknownFieldIsNeverPassedOver(t *testing.T) {
	if new(Step).Read(append(fullStep().Append(nil), 99, 0)) {
		t.Error("a step was read without its last field")
	}
	r := wire.NewReader(append([]byte{99}, Chunk{First: 1}.AppendHeader(nil)...))
	if ReadChunk(&r); r.Err() == nil {
		t.Error("a chunk was read without its first field")
	}
	for _, text := range []string{`{"cheer":{}}`, `{"plan":{"motto":"x"}}`, `{}{}`} {
		if wire.StrictJSON([]byte(text), new(Command)) == nil {
			t.Errorf("%s was read as a command", text)
		}
	}
}

func FuzzChunk(f *testing.F) {
	f.Add(append(Chunk{First: 1, Count: 1, Values: []byte{0}, Origins: []byte{9}, Retry: &Attempt{5, 6}}.AppendHeader(nil), 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		if chunk := ReadChunk(&r); r.Err() == nil {
			written := append(chunk.AppendHeader(nil), chunk.Values...)
			r = wire.NewReader(written)
			if again := ReadChunk(&r); r.Err() != nil || !bytes.Equal(append(again.AppendHeader(nil), again.Values...), written) {
				t.Errorf("%+v came back as %+v", chunk, again)
			}
		}
	})
}
