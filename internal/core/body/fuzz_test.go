package body

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// recorder is an Env in which time stands still and nothing runs in the background.
type recorder struct{ sentTo map[ident.Key]int }

func (recorder) Now() time.Duration                         { return time.Hour }
func (recorder) Wall() time.Time                            { return time.Unix(1_800_000_000, 0) }
func (recorder) Random() uint64                             { return 1 << 20 }
func (r recorder) Send(to ident.Key, _ []byte, _ wire.Lane) { r.sentTo[to]++ }
func (recorder) Ways(int, time.Duration) int                { return 1 }
func (recorder) Spread(int, func(int))                      {}
func (recorder) Unsent(ident.Key, wire.Lane) int            { return 0 }
func (recorder) Doubt(ident.Key)                            {}
func (recorder) Go(_, _ func())                             {}
func (recorder) Post(func())                                {}
func (recorder) Changed()                                   {}
func (recorder) Restart(error)                              {}
func (recorder) Log(string, ...any)                         {}

// A member survives any bytes from its leader, and a stranger's get no answer and change nothing.
func FuzzReceive(f *testing.F) {
	self, leader, stranger := ident.Key{1}, ident.Key{2}, ident.Key{3}
	view := &ledger.View{Height: 2, Members: []ledger.Member{{ID: 1, Key: leader, Seat: 1}, {ID: 2, Key: self}}, Holders: ledger.Holders{Voters: []uint64{1}}}
	const leaderBoot, term = 9, 4
	message := func(kind uint64, rest []byte) []byte {
		return append(wire.AppendUints(nil, kind, leaderBoot, 0), rest...)
	}
	item := func(kind uint64, payload []byte) []byte {
		return message(kindFromLeader, wire.AppendBytes(wire.AppendUints(nil, term, 1, 1, kind, 1), payload))
	}
	newer := *view
	newer.Height++
	f.Add(message(kindView, wire.MustJSON(newer)))
	f.Add(message(kindGreeting, wire.MustJSON(greeting{Number: 2})))
	f.Add(item(downView, wire.MustJSON(newer)))
	f.Add(item(downChunk, append(ledger.Chunk{First: 1, Count: 1, Values: []byte{0}}.AppendHeader(nil), 0)))
	f.Add(item(downReply, wire.MustJSON(reply{Err: &Error{Code: Busy}})))
	f.Add(item(downStart, []byte{1, 2, 3}))

	f.Fuzz(func(t *testing.T, data []byte) {
		env := recorder{sentTo: map[ident.Key]int{}}
		m, err := New(Config{Key: self, View: view}, env)
		if err != nil {
			t.Fatal(err)
		}
		m.PeerUp(leader)
		m.PeerUp(stranger)
		m.Receive(leader, message(kindGreeting, wire.MustJSON(greeting{presence: presence{Leading: term, Open: true}, Number: 1, Heard: m.self.Boot})))
		m.Follow(Follow{}, func(ledger.Chunk) {}, func(*Error) {})
		m.Poll()
		if m.uplink.line == nil {
			t.Fatal("the member opened no line")
		}
		m.Receive(stranger, data)
		if m.Poll(); m.View() != view || env.sentTo[stranger] > 0 || m.uplink.line == nil {
			t.Fatal("a stranger was heard")
		}
		m.Receive(leader, data)
		m.Poll()
		m.Status()
	})
}
