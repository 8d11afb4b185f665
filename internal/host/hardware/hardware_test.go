package hardware

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// sysfs maps paths to contents, or to "-> " and the target of a link.
type sysfs map[string]string

func (s sysfs) read(t *testing.T) Signs {
	dir := t.TempDir()
	var stat unix.Stat_t
	err := unix.Stat(dir, &stat)
	number := uint64(stat.Dev) //nolint:unconvert // its type depends on the system
	for name, contents := range s {
		path := filepath.Join(dir, strings.Replace(name, "NUMBER", fmt.Sprintf("%d:%d", unix.Major(number), unix.Minor(number)), 1))
		if err == nil {
			err = os.MkdirAll(filepath.Dir(path), 0o700)
		}
		if target, link := strings.CutPrefix(contents, "-> "); err == nil && link {
			err = os.Symlink(target, path)
		} else if err == nil {
			err = os.WriteFile(path, []byte(contents+"\n"), 0o600)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return Read(dir, dir)
}

func both(a, b sysfs) sysfs {
	maps.Copy(a, b)
	return a
}

func firmware(id string) sysfs { return sysfs{"class/dmi/id/product_uuid": id} }

func board(serial string) sysfs {
	return sysfs{"firmware/devicetree/base/serial-number": serial + "\x00"}
}

func disk(name, file, serial string) sysfs {
	return sysfs{"dev/block/NUMBER": "-> ../../block/" + name + "/p2", "block/" + name + "/p2/partition": "2", "block/" + name + "/device/" + file: serial}
}

func adapter(name, bus, address string) sysfs {
	at := "class/net/" + name
	return sysfs{at + "/address": address, at + "/addr_assign_type": "0", at + "/device/subsystem": "-> ../bus/" + bus}
}

func radio(permanent, random string) sysfs {
	return both(adapter("wlan0", "pci", random), sysfs{
		"class/net/wlan0/addr_assign_type": "3", "class/ieee80211/phy0/macaddress": permanent, "class/ieee80211/phy0/device/subsystem": "-> ../bus/pci",
	})
}

func dock(address string) sysfs {
	return both(adapter("eth1", "pci", address), sysfs{"class/net/eth1/device/removable": "removable"})
}

const one, two, three = "00:1b:21:00:00:01", "00:1b:21:00:00:02", "00:1b:21:00:00:03"

// Only the last boot of each case may differ, and only in the kind given.
func TestWhatTellsMachinesApart(t *testing.T) {
	for name, c := range map[string]struct {
		differs string
		boots   []sysfs
	}{
		"another computer":                    {"firmware UUID", []sysfs{firmware("a1"), firmware("b2")}},
		"another board":                       {"board serial number", []sysfs{board("10a1"), board("10b2")}},
		"another card":                        {"disk serial number", []sysfs{disk("mmcblk0", "serial", "0xa1"), disk("mmcblk0", "serial", "0xb2")}},
		"another SATA disk":                   {"disk serial number", []sysfs{disk("sda", "vpd_pg80", "\x00\x80a1"), disk("sda", "vpd_pg80", "\x00\x80b2")}},
		"another virtual machine":             {"network address", []sysfs{adapter("eth0", "virtio", "52:54:00:00:00:01"), adapter("eth0", "virtio", "52:54:00:00:00:02")}},
		"another laptop":                      {"network address", []sysfs{radio(one, three), radio(two, three)}},
		"a maker that gives all the same one": {"network address", []sysfs{both(firmware("a1"), adapter("eth0", "pci", one)), both(firmware("a1"), adapter("eth0", "pci", two))}},
		"a sign outlasts a boot without it":   {"firmware UUID", []sysfs{firmware("a1"), {}, firmware("b2")}},
		"a sign that came late":               {"firmware UUID", []sysfs{{}, firmware("a1"), firmware("b2")}},

		"from root to a user and back":   {"", []sysfs{both(firmware("a1"), radio(one, two)), radio(one, two), firmware("a1")}},
		"a kernel that changes case":     {"", []sysfs{firmware("A1"), firmware("a1")}},
		"firmware that forgot":           {"", []sysfs{board("10a1"), board("0000"), board("10a1")}},
		"a renamed disk":                 {"", []sysfs{disk("nvme0n1", "serial", "a1  "), disk("nvme1n1", "serial", "a1")}},
		"adapters that swap names":       {"", []sysfs{both(adapter("eth0", "pci", one), adapter("eth1", "pci", two)), both(adapter("eth0", "pci", two), adapter("eth1", "pci", one))}},
		"adapters that appear late":      {"", []sysfs{both(adapter("eth0", "pci", one), radio(two, three)), adapter("eth0", "pci", one), radio(two, three)}},
		"one adapter after another":      {"", []sysfs{adapter("eth0", "pci", one), both(adapter("eth0", "pci", one), adapter("eth1", "pci", two)), adapter("eth0", "pci", two)}},
		"random Wi-Fi addresses":         {"", []sysfs{radio("", one), radio("", two)}},
		"another USB adapter":            {"", []sysfs{adapter("eth0", "usb", one), adapter("eth0", "usb", two)}},
		"another dock":                   {"", []sysfs{dock(one), dock(two)}},
		"WSL":                            {"", []sysfs{adapter("eth0", "vmbus", one), adapter("eth0", "vmbus", two)}},
		"an address made up by a driver": {"", []sysfs{adapter("eth0", "pci", "06:00:00:00:00:01"), adapter("eth0", "pci", "06:00:00:00:00:02")}},
	} {
		t.Run(name, func(t *testing.T) {
			var known Signs
			for i, boot := range c.boots {
				var differs, want string
				if i == len(c.boots)-1 {
					want = c.differs
				}
				if known, differs = known.Compare(boot.read(t)); differs != want {
					t.Fatalf("boot %d differs in %q, want %q", i, differs, want)
				}
			}
		})
	}
}

func TestOneMoveRaisesOneDoubt(t *testing.T) {
	known, _ := Signs{"board": {"a"}, "network": {"a"}}.Compare(Signs{"network": {"b"}})
	if _, differs := known.Compare(Signs{"board": {"b"}, "network": {"b"}}); differs != "" {
		t.Errorf("the new machine's %s was held against it", differs)
	}
}

func TestPartsThatKeepChangingAreForgotten(t *testing.T) {
	var known Signs
	for i := range 100 {
		known, _ = known.Compare(Signs{"network": {"steady", fmt.Sprint(i)}})
	}
	if _, differs := known.Compare(Signs{"network": {"steady"}}); differs != "" || len(known["network"]) != keptValues {
		t.Errorf("remembered %v", known)
	}
}
