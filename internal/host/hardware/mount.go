package hardware

// Mount says where a folder is during one boot of its machine. Two containers show the same Signs,
// but an image can be beside its original only on another volume.
type Mount struct {
	Boot, Volume string
	// Attachment, if known, tells a block device from earlier and later ones with the same number.
	Attachment string `json:",omitempty"`
}

// hiddenBoot stands for a boot id that a container has covered with its own, as LXC and
// systemd-nspawn do at each start. It says nothing of the machine, which may not have rebooted.
const hiddenBoot = "hidden"

// Displaced reports whether the folder is now on another volume, with no reboot to renumber them,
// while the one that it was on may still be attached. sys is /sys.
func (was Mount) Displaced(now Mount, sys string) bool {
	detached := was.Attachment != "" && now.Attachment != "" && attachment(sys, was.Volume) != was.Attachment
	sameBoot := was.Boot == now.Boot || was.Boot == hiddenBoot || now.Boot == hiddenBoot
	return was.Boot != "" && now.Boot != "" && sameBoot && was.Volume != now.Volume && !detached
}

// attachment is the number that Linux, since 5.15, gives a disk each time that it is attached.
func attachment(sys, device string) string { return diskText(sys, device, "diskseq") }
