package transport

import (
	"math"

	"golang.org/x/sys/unix"
)

// count is zero on a kernel before 4.19, which does not count bytes.
func (w tcpWire) count() (t count) {
	w.Control(func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			needless := int64(info.Dsack_dups) * int64(info.Snd_mss) // the peer had these already
			t = count{sent: int64(info.Bytes_sent), lost: int64(info.Bytes_retrans) - needless}
		}
	})
	return t
}

// limitRate has the kernel space its packets to so many bytes a second, or not at all for 0.
func (w tcpWire) limitRate(rate float64) {
	limit := -1
	if rate > 0 && rate < math.MaxInt32 {
		limit = int(rate)
	}
	w.Control(func(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, limit) })
}
