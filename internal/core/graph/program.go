package graph

import (
	"encoding/json"
	"fmt"
	"runtime"
	"sync"
	"weak"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// EncodeProgram gives the bytes that the log stores, and whose hash names the program.
func EncodeProgram(p *shape.Program) []byte {
	stored := *p
	stored.Edit = nil
	return wire.MustJSON(&stored)
}

// graphs holds a weak pointer to each Graph in use, by hash. One member meets its program at the
// speculative state, in its saved state and from its leader, and a Graph is a quarter of its memory.
var graphs sync.Map

// Decode reads what EncodeProgram wrote, or the outline in a Ref to that.
func Decode(data []byte) (*Graph, error) {
	hash := ProgramHash(data)
	if ref, ok := blob.Read(data); ok {
		data = ref.Note
	}
	if known, ok := graphs.Load(hash); ok {
		if g := known.(weak.Pointer[Graph]).Value(); g != nil {
			return g, nil
		}
	}
	g, err := decodeGraph(hash, data)
	if err == nil {
		pointer := weak.Make(g)
		graphs.Store(hash, pointer)
		runtime.AddCleanup(g, func(hash ident.Hash) { graphs.CompareAndDelete(hash, pointer) }, hash)
	}
	return g, err
}

// Whole returns the program with its source and files, from the data that g was decoded from.
func (g *Graph) Whole(data []byte) (*shape.Program, error) {
	var text struct {
		Source string
		Files  map[string][]byte
	}
	if err := json.Unmarshal(data, &text); err != nil {
		return nil, fmt.Errorf("unreadable program: %w", err)
	}
	whole := *g.Program
	whole.Source, whole.Files = text.Source, text.Files
	return &whole, nil
}

// Outline returns a program without its source and files, on which no verdict depends.
func Outline(p *shape.Program) *shape.Program {
	outline := *p
	outline.Source, outline.Files = "", nil
	return &outline
}

// ProgramHash names a stored program, whether or not it is a blob.
func ProgramHash(stored []byte) ident.Hash {
	if ref, ok := blob.Read(stored); ok {
		return ref.Hash
	}
	return ident.Sum(stored)
}

func ProgramBytes(stored []byte) int {
	if ref, ok := blob.Read(stored); ok {
		return ref.Size
	}
	return len(stored)
}
