package view

import "slices"

// KeyIssuersVersion is the first in which a Body records who adds each backup key.
const KeyIssuersVersion = 7

// BackupKeys lists the public keys that open a blind holder's copy.
func (v *View) BackupKeys() []string {
	keys := v.Backups.Schedule.Recipients
	if own := v.Settings.BackupKey; own != "" && !slices.Contains(keys, own) {
		return append(slices.Clip(keys), own)
	}
	return keys
}

// BlindHolder returns the member that keeps the home's sealed copy, or nil.
func (v *View) BlindHolder() *Member {
	return v.find(func(m *Member) bool { return m.Blind && m.MayHold() })
}

// LacksBackupKey reports whether only the members at home can open the sealed copy. A blind holder cannot tell.
// It is false while hosts can go back to a release without this trouble, since a new kind of trouble fails a trial.
func (v *View) LacksBackupKey() bool {
	return v.Version >= KeyIssuersVersion && !v.Outlined && v.BlindHolder() != nil && len(v.BackupKeys()) == 0
}

// KeysEndingWith lists the backup keys that were added with a token of a Line. A key that a member added itself is the
// household's, and outlasts that member: a dead host must not take the only key to the last copy with it.
func (v *View) KeysEndingWith(line []Issuer) []string {
	return slices.DeleteFunc(slices.Clone(v.BackupKeys()), func(key string) bool {
		issuer := v.KeyIssuers[key]
		return issuer.Token.IsZero() || !slices.Contains(line, issuer)
	})
}
