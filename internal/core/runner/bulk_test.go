package runner

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// startBulk runs a program on one host, for which anything over 100 bytes is large.
func startBulk(t *testing.T, source string) *world {
	registry := kinds.Builtin()
	compiled, err := program.Compile("test.hcl", []byte(source), registry, nil)
	if err != nil {
		t.Fatal(err)
	}
	w := newWorld(t, 1, Config{CacheBytes: 1 << 20, WindowBytes: 1 << 20, UnsavedBytes: 1000, LargeBytes: 100})
	w.deploy(compiled, program.Load(compiled, registry), 1)
	return w
}

// withholdBulk runs everything but the shipments, and returns how many are waiting.
func (w *world) withholdBulk() int {
	s := w.sites[0]
	var withheld []func()
	for range 50 {
		withheld, s.aside = append(withheld, s.aside...), nil
		pass(&s.up, len(s.up))
		w.save(w.last())
		s.pump()
		pass(&s.down, len(s.down))
		s.Round(w.now)
	}
	s.aside = append(withheld, s.aside...)
	return len(s.shipments)
}

func TestABranchGoesOnWhileItsNeighboursBulkIsUnsaved(t *testing.T) {
	source := `input "in" { type = bool }
output "small" { from = in }`
	const branches = 10
	for i := range branches {
		source += fmt.Sprintf("\nmap \"grow%d\" {\nfrom = in\nto = value ? %q : \"\"\n}\noutput \"large%[1]d\" { from = grow%[1]d }", i, strings.Repeat("x", 500))
	}
	w := startBulk(t, source)
	for sent := range 3 {
		w.send([]byte{1})
		if w.withholdBulk() == 0 || len(w.outbox("small")) != sent+1 || len(w.outbox("large0")) != 0 {
			t.Fatalf("of %d values, %d came out small and %d large", sent+1, len(w.outbox("small")), len(w.outbox("large0")))
		}
	}
	w.settle()
	for i := range branches {
		if got := len(w.outbox(fmt.Sprint("large", i))); got != 3 {
			t.Errorf("%d of 3 values came out of branch %d", got, i)
		}
	}
}

func TestALargeFailedValueIsNotEncodedOnTheLoop(t *testing.T) {
	w := startBulk(t, "input \"in\" { type = string }\nmap \"bad\" {\nfrom = in\nto = div(1, length(value) * 0)\n}")
	const size = 2 << 20
	w.send(wire.AppendBytes(nil, make([]byte, size)))
	w.withholdBulk()
	s := w.sites[0]
	pass(&s.aside, len(s.aside)) // the input's own shipment, which the failure follows
	if w.withholdBulk(); s.madeShipments != 2 {
		t.Fatalf("%d steps were shipped", s.madeShipments)
	}
	if shipped := s.shippedBytes; shipped < size || shipped > size+1000 {
		t.Errorf("a value of %d bytes was shipped as %d", size, shipped)
	}
}

func TestUnsavedBulkIsBounded(t *testing.T) {
	source := `input "in" { type = int }`
	for i := range 20 {
		source += fmt.Sprintf("\nfold \"keep%d\" {\nfrom = in\nstart = \"\"\nnext = value == %[1]d ? %q : state\nemit = 0\n}", i, strings.Repeat("x", 500))
	}
	w := startBulk(t, source)
	for i := range 20 {
		w.send(wire.AppendInt(nil, int64(i)))
		w.withholdBulk()
	}
	if s := w.sites[0]; s.shippedBytes > 3*s.UnsavedBytes {
		t.Errorf("%d bytes are unsaved", s.shippedBytes)
	}
	w.settle()
	for c := 1; c <= 20; c++ {
		if w.saved.Accounts[c].Bytes < 500 {
			t.Errorf("%s never got to store its text", w.saved.Graph.Components[c].Name)
		}
	}
}

// startLargeState runs a fold whose state is bulk, on a site that caches nothing it need not.
func startLargeState(t *testing.T) (*world, *site) {
	w := startBulk(t, fmt.Sprintf(`input "in" { type = int }
fold "keep" {
  from  = in
  start = ""
  next  = %q
  emit  = 0
}`, strings.Repeat("x", 500)))
	s := w.sites[0]
	s.CacheBytes = 1
	return w, s
}

func TestAKeyStaysCachedWhileItsShipmentIsUnsaved(t *testing.T) {
	w, s := startLargeState(t)
	for range 3 {
		w.send([]byte{0})
		w.withholdBulk()
	}
	if len(s.shipments) != 1 || s.units[1].Size() != 1 {
		t.Errorf("with %d shipments unsaved, %d keys are cached", len(s.shipments), s.units[1].Size())
	}
}

func TestAComponentGoesOnOnceItsShipmentIsInTheLogAndKeepsItsKeyUntilThatIsSaved(t *testing.T) {
	w, s := startLargeState(t)
	w.send([]byte{0})
	w.withholdBulk()
	pass(&s.aside, len(s.aside))
	pass(&s.down, len(s.down))
	keep := s.units[1]
	s.evict()
	if s.evict(); !keep.mayRun() || keep.Size() != 1 {
		t.Errorf("before it is saved, mayRun is %v and %d keys are cached", keep.mayRun(), keep.Size())
	}
	w.settle()
	if s.evict(); keep.Size() != 0 {
		t.Error("the key stays pinned")
	}
}

func TestOneShipmentTakesAllThatATurnMakes(t *testing.T) {
	const values = 80
	h := startFar(t, fmt.Sprintf("map \"grow\" {\nfrom = in\nto = %q\n}", strings.Repeat("x", 100)), 1<<20)
	h.LargeBytes = 50
	h.feed(values)
	h.Round(0)
	if took := h.units[1].inlets[0].cursor; took != values || len(h.shipments) != 1 {
		t.Errorf("%d shipments hold %d of %d values", len(h.shipments), took, values)
	}
}

func TestAMergeGoesOnWhileItsSourcesShipByTurns(t *testing.T) {
	shipByTurns(t, "output \"out\" { from = both }")
}

// See journal/bugs/merge-starved-by-bulk.md.
func TestAMergeGoesOnThoughOneOfItsSourcesAlsoGoesRoundIt(t *testing.T) {
	shipByTurns(t, "merge \"all\" { from = [both, grow1] }\noutput \"out\" { from = all }")
}

func shipByTurns(t *testing.T, rest string) {
	source := "input \"in\" { type = bool }\nmerge \"both\" { from = [grow0, grow1] }\n" + rest
	for i := range 2 {
		source += fmt.Sprintf("\nfilter \"pick%d\" {\nfrom = in\nwhen = value == %t\n}", i, i == 1)
		source += fmt.Sprintf("\nmap \"grow%d\" {\nfrom = pick%[1]d\nto = value ? %q : %[2]q\n}", i, strings.Repeat("x", 200))
	}
	w := startBulk(t, source)
	s := w.sites[0]
	s.UnsavedBytes = 1 << 20
	const sent = 40
	for i := range sent {
		w.send([]byte{byte(i % 2)})
		// The newest shipment is still on its way when the one before it lands.
		if w.withholdBulk() > 1 || len(s.deferred) > 0 {
			pass(&s.aside, 1)
			w.withholdBulk()
		}
	}
	if got := len(w.outbox("out")); got < sent/2 {
		t.Errorf("%d of %d values came out", got, sent)
	}
}
