package device

import "golang.org/x/sys/unix"

// killSession kills a command and all that it has started. A process group is not enough, since timeout
// and shells make their own. A process in a new session is known only while its parent is.
func killSession(leader int) error {
	sessions, killed := map[int]bool{leader: true}, map[int]bool{}
	members := membersOf(sessions) // before their parents die
	err := unix.Kill(-leader, unix.SIGKILL)
	for {
		before := len(killed)
		for _, pid := range members {
			if unix.Kill(pid, unix.SIGKILL) == nil {
				killed[pid] = true
			}
		}
		if len(killed) == before {
			return err
		}
		members = membersOf(sessions) // they may have started others meanwhile
	}
}

// membersOf lists the processes of some sessions, to which it adds those that their children have begun.
func membersOf(sessions map[int]bool) (members []int) {
	session, founder := map[int]int{}, map[int]int{}
	for _, pid := range processes() {
		if id, err := unix.Getsid(pid); err == nil && id > 0 {
			if session[pid] = id; pid == id {
				founder[id] = parentOf(pid)
			}
		}
	}
	for count := 0; count < len(sessions); {
		count, members = len(sessions), members[:0]
		for pid, id := range session {
			if sessions[id] || sessions[session[founder[id]]] {
				sessions[id], members = true, append(members, pid)
			}
		}
	}
	return members
}
