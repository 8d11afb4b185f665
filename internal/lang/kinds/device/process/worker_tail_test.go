package process

import "testing"

func TestAPrintedLineDoesNotSplitOneOnStandardError(t *testing.T) {
	var said tail
	_, _ = said.Write([]byte("Traceback\nValueError"))
	said.addLine([]byte("loading"))
	_, _ = said.Write([]byte(": no such row\n"))
	if got := said.take(); got != "Traceback\nloading\nValueError: no such row\n" {
		t.Errorf("it keeps %q", got)
	}
}
