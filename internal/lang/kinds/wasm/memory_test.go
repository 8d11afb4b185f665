package wasm

import (
	"bytes"
	"context"
	"testing"

	"github.com/tetratelabs/wazero"
	"pgregory.net/rapid"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

func TestJoinedDataFillsTheSameMemory(t *testing.T) {
	ctx, shrunk := context.Background(), 0
	engine := wazero.NewRuntimeWithConfig(ctx, wazero.NewRuntimeConfigInterpreter())
	defer engine.Close(ctx)
	// A module that cannot start has no memory.
	filled := func(section []byte) []byte {
		guest, err := engine.Instantiate(ctx, wire.AppendBytes([]byte(preamble+"\x05\x03\x01\x00\x01\x0b"), section))
		if err != nil {
			return nil
		}
		all, _ := guest.Memory().Read(0, guest.Memory().Size())
		return all
	}
	rapid.Check(t, func(t *rapid.T) {
		count, base := rapid.IntRange(0, 6).Draw(t, "count"), rapid.SampledFrom([]int{-10, 0, 8100, 65400}).Draw(t, "base")
		section := wire.AppendUints(nil, uint64(count))
		for range count {
			at := base + rapid.IntRange(0, 160).Draw(t, "at")
			section = append(section, 0, opConstant, byte(at)|0x80, byte(at>>7)|0x80, byte(at>>14)&0x7f, opEnd)
			section = wire.AppendBytes(section, rapid.SliceOfN(rapid.Byte(), 0, 8).Draw(t, "data"))
		}
		joined := joinData(section)
		if !bytes.Equal(filled(joined), filled(section)) {
			t.Fatalf("%x became %x", section, joined)
		}
		if joined[0] < section[0] {
			shrunk++
		}
	})
	if shrunk == 0 {
		t.Error("nothing was joined")
	}
}
