package api

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// NoBackup is the trouble of a Body whose scheduled backup is late or cannot be taken, or whose sealed copy has no key.
const NoBackup = record.NoBackup

// Retention says how many backups are kept.
type Retention = view.Retention

// DefaultRetention reaches back a year.
var DefaultRetention = Retention{Recent: 3, Daily: 7, Weekly: 4, Monthly: 12}

// BackupSchedule has a Body back itself up.
type BackupSchedule struct {
	// To is a folder on the hosts, or a URL such as https://SERVER/BUCKET/FOLDER.
	To string `json:"to"`
	// Recipients are public keys of age.
	Recipients []string `json:"recipients"`
	// Every is a duration such as "24h", which is the default. Keep is DefaultRetention if it is left out.
	Every string     `json:"every,omitempty"`
	Keep  *Retention `json:"keep,omitempty"`
}

// Backups is how a Body's scheduled backups stand.
type Backups struct {
	// Schedule is nil if there is none.
	Schedule *BackupSchedule `json:"schedule"`
	// Round rises whenever the schedule is set, or a backup is asked for.
	Round uint64 `json:"round"`
	// Last is the newest good backup. AgeSeconds is its age, or else that of the schedule.
	Last       *BackupAttempt `json:"last,omitempty"`
	AgeSeconds float64        `json:"age_seconds"`
	// Due is set until the next backup is on record, and Stuck if every live member that could take it has failed.
	// None is taken while the Body is Held.
	Due      bool            `json:"due"`
	Stuck    bool            `json:"stuck,omitempty"`
	Held     bool            `json:"held,omitempty"`
	Failures []BackupAttempt `json:"failures,omitempty"`
}

// BackupAttempt is one member's backup, or its Failure.
type BackupAttempt struct {
	Round   uint64    `json:"round"`
	Member  string    `json:"member"`
	At      time.Time `json:"at"`
	File    string    `json:"file,omitempty"`
	Bytes   int64     `json:"bytes,omitempty"`
	Failure string    `json:"failure,omitempty"`
}

// SealedCopy is what a blind remote holder keeps of a home.
type SealedCopy struct {
	// On names that member.
	On    string    `json:"on"`
	State CopyState `json:"state"`
	// Keys are the public keys whose private halves open it. So do the members at home.
	Keys []string `json:"keys"`
}

// CopyState says how much a SealedCopy has.
type CopyState string

// The states of a sealed copy.
const (
	CopyCurrent CopyState = "current"
	CopyBehind  CopyState = "behind"
	// CopyUnknown is that of a copy whose host or whose Body's leader is out of reach.
	CopyUnknown CopyState = "out of reach"
	CopyMissing CopyState = "not made"
)

// LeftOutHeader comes with a sealed copy, and counts the large values that it leaves out.
const LeftOutHeader = "Bodyline-Left-Out"
