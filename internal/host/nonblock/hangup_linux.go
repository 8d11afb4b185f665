package nonblock

import (
	"time"

	"golang.org/x/sys/unix"
)

func tcpState(fd int) (closed bool, silence time.Duration) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return false, 0
	}
	return info.State != unix.BPF_TCP_ESTABLISHED, time.Duration(info.Last_data_recv) * time.Millisecond
}

func received(fd int) (segments uint32, silence time.Duration) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, 0
	}
	return info.Data_segs_in, time.Duration(info.Last_data_recv) * time.Millisecond
}

func sendQueue(fd int) (int, error) { return unix.IoctlGetInt(fd, unix.SIOCOUTQ) }

func hasSentAll(fd int) bool {
	unsent, err := unix.IoctlGetInt(fd, unix.SIOCOUTQNSD)
	return err == nil && unsent == 0
}

func receiveQueue(fd int) (int, error) { return unix.IoctlGetInt(fd, unix.SIOCINQ) }

func sinceSent(fd int, unknown time.Duration) time.Duration {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return unknown
	}
	return time.Duration(info.Last_data_sent) * time.Millisecond
}

func roundTrip(fd int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Rtt) * time.Microsecond
}
