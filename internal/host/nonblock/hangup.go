package nonblock

import (
	"net"
	"time"
)

// Unacknowledged counts the bytes that the kernel has taken for the other end, and that this has not acknowledged.
func (c *Cork) Unacknowledged() (bytes int) {
	c.control(func(fd uintptr) { bytes, _ = sendQueue(int(fd)) })
	return bytes
}

// Acknowledged counts the written bytes that the other end has. It is too low during a write, and 0 once this end is closed.
func (c *Cork) Acknowledged() (bytes int64) {
	c.control(func(fd uintptr) {
		written := c.Written()
		owed, _ := sendQueue(int(fd))
		bytes = written - int64(owed)
	})
	return bytes
}

// HasSentAll reports whether the link and the other end have had room for all that was written.
func (c *Cork) HasSentAll() (all bool) {
	c.control(func(fd uintptr) { all = hasSentAll(int(fd)) })
	return all
}

// RoundTrip is the kernel's estimate for this connection, or 0.
func (c *Cork) RoundTrip() (span time.Duration) {
	c.control(func(fd uintptr) { span = roundTrip(int(fd)) })
	return span
}

// Arrived counts the bytes that the kernel has from the other end, and that are not read yet.
func (c *Cork) Arrived() (bytes int) {
	c.control(func(fd uintptr) { bytes, _ = receiveQueue(int(fd)) })
	return bytes
}

// HungUp asks the kernel whether the other end has closed a TCP connection, which a reader would
// learn only after all that came before. It also says for how long no data has come, if that is known.
func HungUp(conn net.Conn) (closed bool, silence time.Duration) {
	closed = true // if this end has closed it
	isTCP := inspect(conn, func(fd uintptr) { closed, silence = tcpState(int(fd)) })
	return closed && isTCP, silence
}

// Received counts the segments with data that have come on a TCP connection, and says how long ago the last did. Both are 0 if they are not known.
func Received(conn net.Conn) (segments uint32, silence time.Duration) {
	inspect(conn, func(fd uintptr) { segments, silence = received(int(fd)) })
	return segments, silence
}

// Unanswered says for how long this end of a TCP connection has sent no data, or gives unknown if the kernel does not say.
// If it has never sent any, that is the connection's age.
func Unanswered(conn net.Conn, unknown time.Duration) time.Duration {
	span := unknown
	inspect(conn, func(fd uintptr) { span = sinceSent(int(fd), unknown) })
	return span
}

// inspect calls look with a connection's descriptor, unless that is closed.
func inspect(conn net.Conn, look func(fd uintptr)) (isTCP bool) {
	if cork := CorkOf(conn); cork != nil {
		cork.control(look)
	} else if tcp, ok := conn.(*net.TCPConn); !ok {
		return false
	} else if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(look)
	}
	return true
}
