package hardware

// Mount says where a folder is during one boot of its machine. Two containers show the same Signs,
// but an image can be beside its original only on another volume.
type Mount struct {
	Boot, Volume string
}

// Displaced reports whether the folder is now on another volume, with no reboot to renumber them.
func (was Mount) Displaced(now Mount) bool {
	return was.Boot != "" && was.Boot == now.Boot && was.Volume != now.Volume
}
