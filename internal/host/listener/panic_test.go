package listener

import (
	"bufio"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

func TestAPanicOverAPacketEndsOnlyItsConnection(t *testing.T) {
	c, logged := newConn(&recorder{}, alwaysAwake), 0
	c.version, c.log = 4, func(string, ...any) { logged++ }
	c.in = bufio.NewReader(strings.NewReader("\x30\x04\x00\x01ax"))
	_, err := c.read(t.Context(), nil, func(brokerlink.EventKind, uint16, []byte) error { panic("on purpose") })
	if err == nil || err.Error() != "panic: on purpose" || logged != 1 {
		t.Errorf("it gave %v, and logged %d times", err, logged)
	}
}
