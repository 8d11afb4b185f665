package main

import (
	"bytes"
	"os"
	"testing"
)

// One reflective look-up of a method by a name that the linker cannot see makes it keep every
// exported method of every dependency. That is over 4 MB, and most of it ends up resident.
func TestTheLinkerDropsUnusedMethods(t *testing.T) {
	program, err := os.ReadFile(binary)
	if err != nil {
		t.Fatal(err)
	}
	for method, used := range map[string]bool{"ExecuteC": true, "GenFishCompletionFile": false} {
		if bytes.Contains(program, []byte("cobra.(*Command)."+method)) != used {
			t.Errorf("%s should be linked only if it is used; look for <ReflectMethod> in go build -ldflags=-dumpdep", method)
		}
	}
}
