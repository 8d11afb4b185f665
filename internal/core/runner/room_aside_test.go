package runner

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// See journal/bugs/memory-share-is-not-the-heap.md.

// startModules deploys so many modules, each of which emits a list of so many zeros for any value.
func startModules(t *testing.T, modules, zeros int) *world {
	field := func(text string) string { return string(wire.AppendBytes(nil, text)) }
	list := "[" + strings.Repeat("0,", zeros-1) + "0]"
	size := len(list)
	length := string([]byte{byte(size) | 0x80, byte(size>>7) | 0x80, byte(size>>14) | 0x80, byte(size >> 21)})
	module := "\x00asm\x01\x00\x00\x00" +
		"\x01" + field("\x02\x60\x02\x7f\x7f\x00\x60\x00\x00") +
		"\x02" + field("\x01"+field("bodyline")+field("emit")+"\x00\x00") +
		"\x03" + field("\x01\x01") +
		"\x05" + field("\x01\x00\x10") +
		"\x07" + field("\x02"+field("memory")+"\x02\x00"+field("process")+"\x00\x01") +
		"\x0a" + field("\x01"+field("\x00\x41\x00\x41"+length+"\x10\x00\x0b")) +
		"\x0b" + field("\x01\x00\x41\x00\x0b"+field(list))
	source := `input "in" { type = int };` + repeated(`wasm "w%d" {; from = in; module = "m.wasm"; type = list(int); memory_mib = 1; timeout = "2s"; };`+
		`map "n%[1]d" {; from = w%[1]d; to = length(value); }; output "out%[1]d" { from = n%[1]d };`, modules)
	files := program.Among(map[string][]byte{"m.wasm": []byte(module)})
	compiled, err := program.Compile("it.hcl", []byte(strings.ReplaceAll(source, ";", "\n")), kinds.Builtin(), files)
	w := newWorld(t, 1, Config{CacheBytes: 8 << 20, WindowBytes: 1 << 20, UnsavedBytes: 4 << 20, LargeBytes: 320 << 10})
	w.must(err)
	w.deploy(compiled, program.Load(compiled, kinds.Builtin()), 1)
	return w
}

// mostAtOnce runs a world, and returns the most calls that have had results made at the same time.
func (w *world) mostAtOnce() (most int) {
	host := w.sites[0]
	for range 100 {
		var away []*errand
		for _, u := range host.units {
			if u != nil && u.away && u.errand != nil && u.errand.started == 0 {
				away = append(away, u.errand)
			}
		}
		host.pump()
		pass(&host.down, len(host.down))
		made := 0
		for _, e := range away {
			made += min(len(e.results), 1)
		}
		most = max(most, made)
		host.Round(w.now)
		pass(&host.up, len(host.up))
		w.save(w.last())
	}
	w.rest()
	return most
}

func TestModulesThatCouldPassABodysMemoryTogetherTakeTurns(t *testing.T) {
	for zeros, want := range map[int]int{200_000: 1, 100: 4} {
		w := startModules(t, 4, zeros)
		w.sites[0].SetCallRoom(13 << 20)
		w.sendAt(0, 1)
		if most := w.mostAtOnce(); most != want {
			t.Errorf("%d modules made %d items each at once", most, zeros)
		}
		for n := range 4 {
			w.expect(fmt.Sprint("out", n), fmt.Sprint(zeros))
		}
		w.expectNoFailure()
	}
}

func TestWhatAModuleEmitsMustFitTheBodysMemory(t *testing.T) {
	w := startModules(t, 1, 500_000)
	w.sites[0].SetCallRoom(8 << 20)
	w.sendAt(0, 1)
	if w.rest(); len(w.sites[0].Cramped()) != 1 || w.saved.Traffic()["w0"].Out != 0 {
		t.Errorf("12 MB of items were made in 8 MiB, and the components %v lack room", w.sites[0].Cramped())
	}
	w.sites[0].SetCallRoom(0)
	w.rest()
	w.expect("out0", "500000")
	w.expectNoFailure()
}

func TestALargePresentValueWaitsForItsTurn(t *testing.T) {
	const source = `variable "size" { start = 200000 }; `
	o := newOwner(t, source)
	next := o.checked(source+`map "it" {; from = size; to = length(range(value));}; output "out" { from = it }`, false)
	o.command(record.Command{Deploy: &record.Deploy{Program: next}})
	o.config.Instances = program.Load(next, o.kinds)
	o.placement = nil
	o.replan(1)
	host := o.sites[0]
	host.SetCallRoom(13 << 20)
	host.building++ // as if a long call were under way
	for range 50 {
		o.advance(host)
	}
	o.expect("out", "")
	host.building--
	o.rest()
	o.shows("out", "200000")
}
