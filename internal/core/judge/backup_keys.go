package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// noteKeyIssuers records who has added the backup keys that next has and last had not. A key that stays keeps its issuer,
// so an operator's key does not become the household's by being given again. A record without an issuer leaves new keys without one.
func noteKeyIssuers(next, last *view.View, adder *view.Issuer) *record.Rejection {
	next.KeyIssuers = nil
	for _, key := range next.BackupKeys() {
		issuer := last.KeyIssuers[key]
		if adder != nil && !slices.Contains(last.BackupKeys(), key) {
			if issuer = *adder; issuer == (view.Issuer{}) {
				return record.Reject(record.Invalid, "the backup keys have changed meanwhile; try again")
			}
			if rejection := checkIssuer(next, issuer); rejection != nil {
				return rejection
			}
		}
		setKeyIssuer(next, key, issuer)
	}
	return nil
}

func setKeyIssuer(v *view.View, key string, issuer view.Issuer) {
	if issuer == (view.Issuer{}) {
		return
	}
	if v.KeyIssuers == nil {
		v.KeyIssuers = map[string]view.Issuer{}
	}
	v.KeyIssuers[key] = issuer
}

// endBackupKeys takes away the keys that end with root, whose tokens the View must still have. The schedule
// begins a new round without them, and ends if it has no other.
func (b *Metadata) endBackupKeys(v *view.View, root view.Issuer, ending *view.Ending, fate fate) {
	var ended []string
	if !ending.Keep {
		ended = v.KeysEndingWith(v.Line(root, ending.Unnamed))
	}
	ends := func(key string) bool { return slices.Contains(ended, key) }
	if ends(v.Settings.BackupKey) {
		v.Settings.BackupKey = ""
	}
	if schedule := v.Backups.Schedule; slices.ContainsFunc(schedule.Recipients, ends) {
		if schedule.Recipients = slices.DeleteFunc(slices.Clone(schedule.Recipients), ends); len(schedule.Recipients) == 0 {
			schedule = view.BackupSchedule{}
		}
		applyBackupSchedule(v, &schedule, b.Time)
	}
	issuers := v.KeyIssuers
	v.KeyIssuers = nil
	for _, key := range v.BackupKeys() {
		issuer := issuers[key]
		if !issuer.Token.IsZero() { // The household's own key never passes to a token, with which it could end.
			issuer, _ = fate(issuer)
		}
		setKeyIssuer(v, key, issuer)
	}
}
