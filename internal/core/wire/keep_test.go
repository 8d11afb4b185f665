package wire

import "testing"

func TestAppendingToAKeptCopyLeavesTheNextAlone(t *testing.T) {
	buffer := make([]byte, 0, 64)
	first, second := Keep(&buffer, []byte("first")), Keep(&buffer, []byte("second"))
	if AppendUints(first, 1<<40); string(second) != "second" {
		t.Errorf("the second copy is now %q", second)
	}
}
