package hardware

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Read returns the signs of the machine whose sysfs is in dir, and of the disk that holds folder.
// It leaves out whatever it cannot read, and whatever may change while the machine stays the same.
func Read(dir, folder string) Signs {
	signs := Signs{}
	signs.add("platform UUID", platformUUID())
	signs.add("firmware UUID", text(dir, "class/dmi/id/product_uuid"))
	signs.add("board serial number", text(dir, "firmware/devicetree/base/serial-number"))
	signs.add("disk serial number", diskSerial(dir, folder))
	for _, address := range addresses(dir) {
		signs.add("network address", address)
	}
	return signs
}

func (s Signs) add(kind, value string) {
	sum := sha256.Sum256([]byte(value))
	digest := hex.EncodeToString(sum[:8])
	if at, found := slices.BinarySearch(s[kind], digest); !found && strings.Trim(value, "0-:") != "" {
		s[kind] = slices.Insert(s[kind], at, digest)
	}
}

// text returns a file's contents, or nothing. Kernels differ in case and padding.
func text(path ...string) string {
	contents, err := os.ReadFile(filepath.Join(path...))
	if err != nil {
		return ""
	}
	return string(bytes.ToLower(bytes.Trim(contents, " \n\x00")))
}

// diskSerial reads the serial number of an NVMe, SD, SATA or SCSI disk. A WWID would not do, as
// the kernel's choice of one changes between versions, nor would a virtio disk's serial, which
// some hypervisors make from a device number.
func diskSerial(dir, folder string) string {
	var stat unix.Stat_t
	if unix.Stat(folder, &stat) != nil {
		return ""
	}
	device := deviceName(uint64(stat.Dev)) //nolint:unconvert // its type depends on the system
	if serial := diskText(dir, device, "device/serial"); serial != "" {
		return serial
	}
	return diskText(dir, device, "device/vpd_pg80")
}

func deviceName(number uint64) string {
	return fmt.Sprintf("%d:%d", unix.Major(number), unix.Minor(number))
}

// diskText reads a file about the whole disk that a block device is, or is part of.
func diskText(dir, device, name string) string {
	disk, err := filepath.EvalSymlinks(filepath.Join(dir, "dev/block", device))
	if err != nil {
		return ""
	}
	if text(disk, "partition") != "" {
		disk = filepath.Dir(disk)
	}
	return text(disk, name)
}

// addresses returns the permanent addresses of the built-in network adapters. A radio keeps its
// own while its interfaces take random ones.
func addresses(dir string) (found []string) {
	for _, class := range []struct{ name, file string }{{"net", "address"}, {"ieee80211", "macaddress"}} {
		adapters, _ := os.ReadDir(filepath.Join(dir, "class", class.name))
		for _, entry := range adapters {
			adapter := filepath.Join(dir, "class", class.name, entry.Name())
			assigned := class.name == "net" && text(adapter, "addr_assign_type") != "0"
			if address, err := net.ParseMAC(text(adapter, class.file)); err == nil && !assigned && lasts(adapter, address) {
				found = append(found, address.String())
			}
		}
	}
	return found
}

// lasts reports whether an adapter and its address stay with the machine. USB adapters and docks
// come and go, and small boards and WSL can make an address up at each boot and call it permanent.
func lasts(adapter string, address net.HardwareAddr) bool {
	const locallyAdministered = 2
	switch bus, _ := os.Readlink(filepath.Join(adapter, "device/subsystem")); filepath.Base(bus) {
	case "pci":
		return address[0]&locallyAdministered == 0 && text(adapter, "device/removable") != "removable"
	case "virtio", "xen":
		return true
	}
	return false
}
