package listener

import (
	"net"
	"testing"
)

// journal/bugs/takeover-reported-as-a-drop.md
func TestAConnectionThatIsTakenOverIsNotAtFault(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	c := newConn(near, alwaysAwake)
	c.arrivals.emptyAt = 1 // A pipe has no kernel to ask.
	c.yield()
	_, err := timely{near, c}.Read(make([]byte, 1))
	if fault := faultIn(err); err == nil || fault != "" {
		t.Errorf("reading ended with %v, and the fault is %q", err, fault)
	}
}
