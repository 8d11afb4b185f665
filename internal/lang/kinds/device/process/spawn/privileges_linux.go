package spawn

import "golang.org/x/sys/unix"

// withholdPrivileges keeps what this thread starts from inheriting the capabilities with which a host holds the
// Body's address. The thread itself keeps them.
func withholdPrivileges() {
	header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	// A capability that is not inheritable is not ambient either. Giving one up cannot be refused.
	if withheld := uint32(1<<unix.CAP_NET_ADMIN | 1<<unix.CAP_NET_RAW); unix.Capget(&header, &sets[0]) == nil && sets[0].Inheritable&withheld != 0 {
		sets[0].Inheritable &^= withheld
		_ = unix.Capset(&header, &sets[0])
	}
}
