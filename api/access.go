package api

// Revocation ends a token and all that it issued. With KeepTokens, that passes to whoever asks.
type Revocation struct {
	Name       string `json:"name"`
	KeepTokens bool   `json:"keep_tokens,omitempty"`
}

// Ended lists what ended with a member or token.
type Ended struct {
	Tokens    []string `json:"tokens"`
	Invites   []string `json:"invites"`
	MQTTUsers []string `json:"mqtt_users,omitempty"`
	// BackupKeys were added with a token that has ended, and open nothing that is saved from now on. Schedule is set if the scheduled backups had no other, and have ended too.
	BackupKeys []string `json:"backup_keys,omitempty"`
	Schedule   bool     `json:"schedule,omitempty"`
	// KeptBackupKeys stay, though whoever has gone added them or may have.
	KeptBackupKeys []string `json:"kept_backup_keys,omitempty"`
	// OnlyLinks is set if nobody was signed in under that name of the page, so that only unused links have ended.
	OnlyLinks bool `json:"only_links,omitempty"`
	// RemoteCopy is set if it was the remote holder, and deletes its copy.
	RemoteCopy bool `json:"remote_copy,omitempty"`
	// Admitted names the members that joined by its invites. They stay.
	Admitted []string `json:"admitted"`
	// Unconfirmed names the members that the owner must now keep or remove.
	Unconfirmed []string `json:"unconfirmed,omitempty"`
}

// What is said of a Body between its recovery and its release.
const (
	HeldSummary = "no source reads and no effect acts, since the Body was recovered; nor does it take its address or any scheduled backup"
	HeldAdvice  = "once the old Body has stopped for good, run `bodyline release`"
)

// ReleaseRequest lets a recovered Body act. WithTimers accepts that timers set since the recovery
// lead to actions.
type ReleaseRequest struct {
	WithTimers bool `json:"with_timers,omitempty"`
}

// Release counts the actions that are in doubt, or will be when their turn comes.
type Release struct {
	InDoubt uint64 `json:"in_doubt"`
}
