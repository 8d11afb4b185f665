package program_test

import (
	"strings"
	"testing"
)

func TestScreensAndPeopleWaitForVersion6(t *testing.T) {
	for _, block := range []string{`display "d" {; from = front; prefer = ["hall"];}`, `tile "front" { seen_by = ["mum"] }`, `tile "front" { set_by = [] }`} {
		if _, err := compileWithDoors(5, block); err == nil || !strings.Contains(err.Error(), "version 6") {
			t.Errorf("under version 5, %s gives %v", block, err)
		}
		if _, err := compileWithDoors(6, block); err != nil {
			t.Errorf("under version 6, %s gives %v", block, err)
		}
	}
}
