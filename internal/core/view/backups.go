package view

import (
	"cmp"
	"slices"
	"time"
)

// BackupSchedule is the owner's choice of backups. It holds no secret. A zero Every means none.
type BackupSchedule struct {
	Every time.Duration `json:"every,omitempty"`
	// To is a folder, or the URL of a bucket.
	To string `json:"to,omitempty"`
	// Recipients are public keys of age. Any one of their private keys opens a backup.
	Recipients []string  `json:"recipients,omitempty"`
	Keep       Retention `json:"keep,omitzero"`
}

// Retention keeps the Recent newest backups, and the newest of so many days, weeks and months that have any.
type Retention struct {
	Recent  int `json:"recent"`
	Daily   int `json:"daily"`
	Weekly  int `json:"weekly"`
	Monthly int `json:"monthly"`
}

// BackupAttempt is what came of one member's try at a backup.
type BackupAttempt struct {
	// Round is that of Backups when it began.
	Round  uint64   `json:"round"`
	Member MemberID `json:"member"`
	// At is when it began, in Unix nanoseconds by that member's calendar.
	At int64 `json:"at"`
	// File is where the checked backup is. If there is none, Failure says why.
	File    string `json:"file,omitempty"`
	Bytes   int64  `json:"bytes,omitempty"`
	Failure string `json:"failure,omitempty"`
}

// Backups is a Body's schedule, and how it has gone.
type Backups struct {
	Schedule BackupSchedule `json:"schedule"`
	// Round is the height at which the owner last gave the schedule, and Asked the Body's time then. Each round begins with a backup.
	Round uint64 `json:"round"`
	Asked int64  `json:"asked"`
	// Last is the newest good backup, of any round.
	Last BackupAttempt `json:"last,omitzero"`
	// Failures has an entry for each member whose last try in this round failed.
	Failures []BackupAttempt `json:"failures,omitempty"`
}

// Age is that of the last good backup, or else of the schedule. A date in the future counts as old.
func (b *Backups) Age(now time.Time) time.Duration {
	return now.Sub(time.Unix(0, cmp.Or(b.Last.At, b.Asked))).Abs()
}

// backupSkew is how far ahead of this member's calendar another's may date a backup.
const backupSkew = time.Minute

// Due reports whether a backup should be taken. A wrong clock brings one sooner, and never puts one off.
func (b *Backups) Due(now time.Time) bool {
	return b.Schedule.Every > 0 && (b.Last.Round != b.Round || b.Age(now) >= b.Schedule.Every || b.Last.At > now.Add(backupSkew).UnixNano())
}

// FailureOf returns a member's entry in Failures, or nil.
func (b *Backups) FailureOf(id MemberID) *BackupAttempt {
	if i := slices.IndexFunc(b.Failures, func(f BackupAttempt) bool { return f.Member == id }); i >= 0 {
		return &b.Failures[i]
	}
	return nil
}

// BackupTakers returns who should take the next backup. That is one live member with a copy of the Body: the one that took
// the last if it can, since its folder has the others. If each of them has failed, they are stuck, and all keep trying.
func (v *View) BackupTakers() (takers []MemberID, stuck bool) {
	for _, m := range v.Members {
		if m.ReplicaID != 0 && !m.Remote && slices.ContainsFunc(v.Plan.Hosts, func(h Host) bool { return h.Member == m.ID }) {
			takers = append(takers, m.ID)
		}
	}
	able := slices.DeleteFunc(slices.Clone(takers), func(id MemberID) bool { return v.Backups.FailureOf(id) != nil })
	switch {
	case len(able) == 0:
		return takers, len(takers) > 0
	case slices.Contains(able, v.Backups.Last.Member):
		return []MemberID{v.Backups.Last.Member}, false
	}
	return able[:1], false
}

// backupGrace is how long a backup may take, or wait for a host, before it counts as late.
const backupGrace = time.Hour

func (b *Backups) late(now time.Time) bool {
	return b.Age(now) >= b.Schedule.Every+backupGrace || b.Last.Round != b.Round && now.Sub(time.Unix(0, b.Asked)) >= backupGrace
}

// BackupTrouble says what the owner should know of a backup that is late or cannot be taken, or of a sealed copy without a key. It is otherwise empty.
// It leaves out the age, so that the text stays the same while the trouble lasts.
func (v *View) BackupTrouble(now time.Time) string {
	b := &v.Backups
	if v.LacksBackupKey() {
		return "no backup key opens the remote holder's copy, so it could not bring back a home that is destroyed"
	}
	if v.Held || !b.Due(now) {
		return ""
	}
	if _, stuck := v.BackupTakers(); !stuck && !b.late(now) {
		return ""
	}
	text := "no scheduled backup has been made yet"
	if b.Last.File != "" {
		text = "a backup is due and has not been made; the last good one is from " + time.Unix(0, b.Last.At).UTC().Format(time.RFC3339)
	}
	for _, failure := range b.Failures {
		if member := v.Member(failure.Member); member != nil {
			text += "; " + member.Name + ": " + failure.Failure
		}
	}
	return text
}
