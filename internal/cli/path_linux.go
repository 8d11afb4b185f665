package cli

import (
	"fmt"
	"os"
)

// pathOf asks the system for an open file's name.
func pathOf(file *os.File) (string, error) {
	return os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd()))
}
