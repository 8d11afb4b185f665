package device

import (
	"errors"
	"net"
)

func resent(*net.TCPConn) (int, error) { return 0, errors.ErrUnsupported }
