package nonblock

import (
	"time"

	"golang.org/x/sys/unix"
)

// macOS does not say when data last came.
func tcpState(fd int) (closed bool, silence time.Duration) {
	const established = 4 // TCPS_ESTABLISHED
	info, err := unix.GetsockoptTCPConnectionInfo(fd, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	return err == nil && info.State != established, 0
}

func received(int) (segments uint32, silence time.Duration) { return 0, 0 }

func sendQueue(fd int) (int, error) { return unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NWRITE) }

func hasSentAll(fd int) bool {
	info, err := unix.GetsockoptTCPConnectionInfo(fd, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	return err == nil && info.Snd_sbbytes <= min(info.Snd_cwnd, info.Snd_wnd)
}

func receiveQueue(fd int) (int, error) { return unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NREAD) }

func sinceSent(_ int, unknown time.Duration) time.Duration { return unknown }

func roundTrip(fd int) time.Duration {
	info, err := unix.GetsockoptTCPConnectionInfo(fd, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Srtt) * time.Millisecond
}
