package body

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

// A member survives any bytes from its leader, and a stranger's get no answer and change nothing.
func FuzzReceive(f *testing.F) {
	self, leader, stranger := ident.Key{1}, ident.Key{2}, ident.Key{3}
	view := &view.View{Height: 2, Members: []view.Member{{ID: 1, Key: leader, ReplicaID: 1}, {ID: 2, Key: self}}, Holders: view.Holders{Voters: []uint64{1}}}
	const leaderBoot, term = 9, 4
	message := func(kind uint64, rest []byte) []byte {
		return append(wire.AppendUints(nil, kind, leaderBoot, 0), rest...)
	}
	item := func(kind uint64, payload []byte) []byte {
		return message(msg.KindFromLeader, wire.AppendBytes(wire.AppendUints(nil, term, 1, 1, kind, 1), payload))
	}
	newer := *view
	newer.Height++
	f.Add(message(msg.KindView, wire.MustJSON(newer)))
	f.Add(message(msg.KindGreeting, wire.MustJSON(msg.Greeting{Number: 2})))
	f.Add(item(msg.DownView, wire.MustJSON(newer)))
	f.Add(item(msg.DownChunk, append(record.Chunk{First: 1, Count: 1, Values: []byte{0}}.AppendHeader(nil), 0)))
	f.Add(item(msg.DownReply, wire.MustJSON(msg.Reply{Err: &service.Error{Code: service.Busy}})))
	f.Add(item(msg.DownStart, []byte{1, 2, 3}))

	f.Fuzz(func(t *testing.T, data []byte) {
		env := &coretest.Env{Clock: time.Hour, SentTo: map[ident.Key]int{}}
		m, err := New(Config{Key: self, View: view}, env)
		if err != nil {
			t.Fatal(err)
		}
		m.PeerUp(leader, 0)
		m.PeerUp(stranger, 0)
		m.Receive(leader, message(msg.KindGreeting, wire.MustJSON(msg.Greeting{Presence: msg.Presence{Versions: version.Range{Oldest: version.Oldest, Newest: version.Newest}, Leading: term, Open: true}, Number: 1, Heard: m.Self().Boot})))
		m.Follow(Follow{}, func(record.Chunk) {}, func(*service.Error) {})
		m.Poll()
		if m.streamClient.leaderStream == nil {
			t.Fatal("the member opened no leader stream")
		}
		m.Receive(stranger, data)
		if m.Poll(); m.View() != view || env.SentTo[stranger] > 0 || m.streamClient.leaderStream == nil {
			t.Fatal("a stranger was heard")
		}
		m.Receive(leader, data)
		m.Poll()
		m.Status()
	})
}
