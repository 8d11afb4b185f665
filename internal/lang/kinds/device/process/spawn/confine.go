package spawn

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Confinement lists what a command may use. Besides that it gets a few harmless devices, and a
// temporary folder for as long as it runs. It can signal only the processes that it has started, and reach no Unix socket.
// Its processors, memory and disk are bounded; journal/bugs/guest-command-is-unbounded.md says how.
type Confinement struct {
	// Read and Write hold files, and folders with all that is in them. What may be written may be read too.
	Read, Write []string
	// Network allows every address, since the kernel cannot tell them apart for an ordinary user.
	Network bool
	// Host is a word that no other host on this machine has. It marks the temporary folder for Sweep.
	Host string
	// The commands of one Body on a Host may together take MemoryBytes, or leastMemory if that is more.
	Body        string
	MemoryBytes int64
}

const leastMemory = 32 << 20

func (c *Confinement) memory() int64 { return max(c.MemoryBytes, leastMemory) }

func scratchPrefix(host string) string { return "bodyline-command-" + host + "-" }

// Sweep deletes the temporary folders of a host's commands, none of which may be running. It returns once it has listed them.
// They are left if the wardens die with the host, as in a power cut or under a service manager.
func Sweep(host string) {
	left, _ := fs.Glob(os.DirFS(os.TempDir()), scratchPrefix(host)+"*") // The pattern is well formed.
	go func() {
		for _, name := range left {
			_ = os.RemoveAll(filepath.Join(os.TempDir(), name))
		}
	}()
}

// SystemFolders hold what ordinary programs need to read: their libraries and settings, and facts about the processor.
var SystemFolders = []string{
	"/bin", "/sbin", "/lib", "/lib32", "/lib64", "/usr", "/nix/store", "/etc", "/proc", "/sys/devices/system/cpu",
	"/run/systemd/resolve", "/run/resolvconf", "/run/NetworkManager/resolv.conf",
}

// Check says why a program cannot be confined on this host, if it cannot.
func (c *Confinement) Check(program string) error {
	switch {
	case !CanConfine():
		return errors.New("that takes Linux 6.12 or later, with Landlock")
	case os.Geteuid() == 0:
		return errors.New("the host runs as root")
	case privileged(program):
		return fmt.Errorf("%s gains rights as it starts", program)
	}
	return c.checkBounds()
}

// confinedEnv leaves out the ways to the user's session, and makes a temporary folder the command's home.
func confinedEnv(env []string, scratch string) []string {
	env = slices.DeleteFunc(slices.Clone(env), func(entry string) bool {
		name, _, _ := strings.Cut(entry, "=")
		return slices.Contains([]string{"HOME", "TMPDIR", "DISPLAY", "XDG_RUNTIME_DIR", "DBUS_SESSION_BUS_ADDRESS"}, name)
	})
	return append(env, "HOME="+scratch, "TMPDIR="+scratch)
}
