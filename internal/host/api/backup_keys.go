package api

import (
	"slices"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/backup/archive"
)

func parseBackupKey(v *view.View, text string) (string, error) {
	if text == host.None {
		return "", nil
	}
	_, err := archive.Recipients([]string{text})
	return text, err
}

// saveWithKeys saves settings or a schedule, which were made from v and carry backup keys. It names the caller only
// if that adds one, so that a key which has ended since v cannot come back with them.
func saveWithKeys(r *Request, v *view.View, c record.Command, shows func(*view.View) bool) error {
	next := *v
	if c.Settings != nil {
		next.Settings = *c.Settings
	} else {
		next.Backups.Schedule = *c.BackupSchedule
	}
	had := v.BackupKeys()
	if remote := v.BlindHolder(); remote != nil && len(had) > 0 && len(next.BackupKeys()) == 0 {
		return api.Errorf(body.Rejected, "that would leave no key to the copy on %s, which could then not bring back a home that is destroyed; "+
			"first give it another with `bodyline set backup-key age1...`, or remove %[1]s", remote.Name)
	}
	if v.Version >= view.KeyIssuersVersion {
		c.KeyIssuer = &view.Issuer{}
		if slices.ContainsFunc(next.BackupKeys(), func(key string) bool { return !slices.Contains(had, key) }) {
			*c.KeyIssuer = r.Grant.Issuer()
		}
	}
	return access.Save(r.Context(), r.Body, c, shows)
}

// sortBackupKeys says which keys end with a line of issuers, and which stay though one of them may have added it.
func sortBackupKeys(report *api.Ended, v *view.View, line []view.Issuer, keep bool) {
	if !keep {
		report.BackupKeys = v.KeysEndingWith(line)
	}
	ends := func(key string) bool { return slices.Contains(report.BackupKeys, key) }
	for _, key := range v.BackupKeys() {
		if issuer, known := v.KeyIssuers[key]; !ends(key) && (!known || slices.Contains(line, issuer)) {
			report.KeptBackupKeys = append(report.KeptBackupKeys, key)
		}
	}
	recipients := v.Backups.Schedule.Recipients
	report.Schedule = len(recipients) > 0 && len(slices.DeleteFunc(slices.Clone(recipients), ends)) == 0
}
