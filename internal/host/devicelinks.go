package host

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

var errOutside = errors.New("it is outside the folders that this host offers")

// listedIn reports whether a name reaches path through an entry of an offered list of devices,
// such as /sys/class/hwmon or /dev/serial/by-id. Those entries are links that only the system can
// make. A link in any other folder gives nothing, and nor does one from a device to its bus or driver.
func listedIn(folders []string, named, path string) bool {
	for entry := named; ofDevices(path) && entry != filepath.Dir(entry); entry = filepath.Dir(entry) {
		list, err := filepath.EvalSymlinks(filepath.Dir(entry))
		if err == nil && ofDevices(list) && !beneath("/sys/devices", list) && inside(folders, list) && inside([]string{entry}, path) {
			return true
		}
	}
	return false
}

func ofDevices(path string) bool {
	return beneath("/sys", path) || beneath("/dev", path) && !beneath("/dev/shm", path)
}

// beneath is inside, by names alone.
func beneath(folder, path string) bool { return strings.HasPrefix(path+"/", folder+"/") }

// whyOutside explains a refusal, which would puzzle if the name is in an offered folder.
func whyOutside(folders []string, named string) error {
	for _, folder := range folders {
		if !beneath(folder, named) {
			continue
		}
		if _, err := os.Stat(folder); err != nil { // as when the last serial port is unplugged
			return err
		}
		return fmt.Errorf("it goes through a link, and by that %w; offer the link's target too", errOutside)
	}
	return errOutside
}
