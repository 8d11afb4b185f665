package ledger

import (
	"bytes"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// The components of the test program: in -> count -> lamp, and a sensor that nobody reads.
const (
	in = iota
	count
	lamp
	sensor
)

func program() *shape.Program {
	port := []shape.Port{{Type: "string"}}
	return &shape.Program{Components: []shape.Component{
		{Name: "in", Kind: "input", Edge: shape.Input, Inbox: "string", Ports: port},
		{Name: "count", Kind: "fold", State: "int", From: []shape.Link{{Component: in}}, Ports: port},
		{Name: "lamp", Kind: "http", Edge: shape.Effect, Outbox: "string", From: []shape.Link{{Component: count}}},
		{Name: "sensor", Kind: "sensor", Edge: shape.Source, Inbox: "string", Ports: port},
	}}
}

// rig is a one-member Body whose leader proposes only what its speculative state accepts, as a real one does.
type rig struct {
	testing.TB
	*Ledger
	disk        testkit.Memory
	speculative *Speculative
	term        uint64
	host        view.Host
}

func newRig(t testing.TB) *rig {
	r := &rig{TB: t, disk: testkit.Memory{}, term: 2, host: view.Host{Member: 1, Boot: 7}}
	var err error
	if r.Ledger, err = New(r.disk, 0, record.Found{Founder: view.Member{Name: "a", Offers: []string{view.Storage}, Newest: version.Newest}}, 1); err != nil {
		t.Fatal(err)
	}
	r.speculative = NewSpeculative(r.Ledger, r.term)
	r.must(record.Command{Deploy: &record.Deploy{Program: program()}})
	r.replan()
	return r
}

func (r *rig) record(rec []byte) (result record.Result, rejection *record.Rejection) {
	r.Helper()
	if result, rejection = r.speculative.Apply(rec); rejection != nil {
		return result, rejection
	}
	r.Apply(r.Index+1, r.term, wire.AppendBytes(record.BeginEntry(nil, r.speculative.Time, 0), rec), func(_ record.Result, late *record.Rejection) {
		if late != nil {
			r.Fatalf("the tip accepted what the log rejects: %v", late)
		}
	})
	// Only the log knows at which index an entry stands.
	logged, view := r.Metadata, *r.View
	if len(view.Holders.Outgoing) > 0 && view.JointAt.Index == 0 {
		r.Fatal("a joint state does not say where it began")
	}
	logged.View, view.JointAt = &view, r.speculative.View.JointAt
	if a, b := wire.MustJSON(&r.speculative.Metadata), wire.MustJSON(&logged); !bytes.Equal(a, b) {
		r.Fatalf("the tip and the log differ:\n%s\n%s", a, b)
	}
	return result, nil
}

func (r *rig) command(c record.Command) (record.Result, *record.Rejection) {
	return r.record(r.speculative.Encode(c))
}

func (r *rig) must(c record.Command) record.Result {
	r.Helper()
	result, rejection := r.command(c)
	if rejection != nil {
		r.Fatal(rejection)
	}
	return result
}

func (r *rig) replan() {
	r.Helper()
	r.must(record.Command{Plan: &view.Plan{
		Epoch: r.View.Plan.Epoch + 1, Term: r.term, Program: r.View.Program,
		Hosts: []view.Host{r.host}, Placement: bytes.Repeat([]byte{1}, len(r.Graph.Nodes)),
	}})
}

func (r *rig) open(name string, nonce uint64) uint64 {
	r.Helper()
	return r.must(record.Command{OpenSender: &record.OpenSender{Input: "in", Name: name, Nonce: nonce}}).Sender.ID
}

func pack(values ...string) (packed []byte) {
	for _, v := range values {
		packed = wire.AppendBytes(packed, v)
	}
	return packed
}

func sendRecord(sender, first uint64, values ...string) []byte {
	return record.Send{Sender: sender, TypeTag: graph.TypeTag("string"), First: first, Count: len(values), Values: pack(values...)}.Append(nil)
}

func (r *rig) send(sender, first uint64, values ...string) *record.Rejection {
	_, rejection := r.record(sendRecord(sender, first, values...))
	return rejection
}

// through is a step that takes values from the inbox all the way to the lamp's outbox.
func (r *rig) through(values ...string) *record.Step {
	s := &record.Step{Epoch: r.View.Plan.Epoch, Host: r.host, Version: r.HostVersions[0][0]}
	for _, c := range []int{in, count, lamp} {
		node := r.Graph.Nodes[c]
		s.Parts = append(s.Parts, record.Part{Component: c})
		s.Takes = append(s.Takes, record.Take{Edge: node.In, Count: len(values)})
		s.Emissions = append(s.Emissions, record.Emission{Stream: node.Out, Count: len(values)})
	}
	s.Emissions[lamp].Written, s.Emissions[lamp].Values = len(values), pack(values...)
	s.Parts[count].Bytes = 2
	s.Parts[count].StateWrites = pack("k", values[0])
	return s
}

func (r *rig) step(s *record.Step) *record.Rejection {
	_, rejection := r.record(s.Append(nil))
	return rejection
}

func (r *rig) values(stream int) (values []string) {
	for next := r.Gone(stream) + 1; next <= r.Flows[stream].Head; {
		for _, chunk := range r.Read(stream, next, 3, nil) {
			for v := range wire.Each(chunk.Values) {
				values = append(values, string(v))
			}
			next = chunk.Last() + 1
		}
		if r.Err() != nil {
			r.Fatal(r.Err())
		}
	}
	return values
}

// restart writes a checkpoint and carries on from the disk alone.
func (r *rig) restart() {
	r.Helper()
	err := r.BeginCheckpoint().Write(r.disk)
	if err == nil {
		r.Ledger, err = Open(r.disk, 0)
	}
	if err != nil {
		r.Fatal(err)
	}
	r.speculative = NewSpeculative(r.Ledger, r.term)
}

func want[T comparable](t testing.TB, got []T, wanted ...T) {
	t.Helper()
	if !slices.Equal(got, wanted) {
		t.Fatalf("got %v, want %v", got, wanted)
	}
}
