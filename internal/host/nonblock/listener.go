package nonblock

import "net"

// Listener accepts a TCP listener's connections as Corks.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	tcp, err := Wrap(conn.(*net.TCPConn))
	return &Cork{Conn: tcp}, err
}
