//go:build wasip1

// This is news.wat in Go. Build it with:
//
//	GOOS=wasip1 GOARCH=wasm go build -buildmode=c-shared -o ../news.wasm
package main

import (
	"bytes"
	"unsafe"
)

//go:wasmimport bodyline value
func value(buffer *byte, size int32) int32

//go:wasmimport bodyline load
func load(buffer *byte, size int32) int32

//go:wasmimport bodyline store
func store(json string)

//go:wasmimport bodyline emit
func emit(json string)

//go:wasmimport bodyline fail
func fail(cause string)

// read asks for the length, and then for the text.
func read(from func(*byte, int32) int32) []byte {
	text := make([]byte, from(nil, 0))
	from(unsafe.SliceData(text), int32(len(text)))
	return text
}

//go:wasmexport process
func process() {
	switch text := read(value); {
	case len(text) > 4096:
		fail("too long")
	case !bytes.Equal(text, read(load)):
		store(string(text))
		emit(string(text))
	}
}

func main() {}
