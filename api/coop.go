package api

import (
	"crypto/sha256"
	"encoding/hex"
	"runtime/debug"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/allow"
)

// Census is what one host says of the Bodies that a key may see there.
type Census struct {
	Version string    `json:"version"`
	Bodies  []Summary `json:"bodies"`
	// Partial says that the host was asked through a relay, and so speaks only of the Body that named it.
	Partial bool `json:"partial,omitempty"`
}

// Summary is one member's short account of a Body.
type Summary struct {
	Body   string            `json:"body"`
	Labels map[string]string `json:"labels,omitempty"`
	Height uint64            `json:"height"`
	// Program is the running program's name, and Text the digest of its source and files.
	Program  string          `json:"program,omitempty"`
	Text     string          `json:"text,omitempty"`
	Majority bool            `json:"majority"`
	Settled  bool            `json:"settled"`
	Survives int             `json:"survives"`
	Troubles []Trouble       `json:"troubles,omitempty"`
	Members  []MemberSummary `json:"members"`
	// Ancestor is the Body that this one was recovered from.
	Ancestor string `json:"ancestor,omitempty"`
	// OlderLanguage is set if the program was deployed before the Body's version rose, so that the same text would now give another.
	OlderLanguage bool `json:"older_language,omitempty"`
	// Remote is the remote holder. It is not among the Members and has no addresses here, since it serves no client.
	Remote *MemberSummary `json:"remote,omitempty"`
	// BackupAge is that of the last good backup in seconds, if the Body has a schedule.
	BackupAge *float64 `json:"backup_age_seconds,omitempty"`
	// Admission proves the reporting host's join to one who knows only earlier members.
	Admission []byte `json:"admission,omitempty"`
}

// Everyone lists the Members and any remote holder.
func (s Summary) Everyone() []MemberSummary {
	if s.Remote == nil {
		return s.Members
	}
	return append(slices.Clip(s.Members), *s.Remote)
}

// MemberSummary describes a member in a Summary.
type MemberSummary struct {
	Contact
	Offers []string `json:"offers,omitempty"`
	Up     bool     `json:"up"`
	Holds  bool     `json:"holds,omitempty"`
	// Sleeps marks a member that has a battery, or said that it was going to sleep.
	Sleeps bool `json:"sleeps,omitempty"`
	// Consent is given only by the member itself.
	Consent *Consent `json:"consent,omitempty"`
}

// Consent is what a host's operator lets a Body count on there. If Open, that is anything but exec.
type Consent struct {
	Open         bool     `json:"open,omitempty"`
	Capabilities []string `json:"capabilities,omitempty"`
	// Rank is left out by older versions.
	Rank *allow.Rank `json:"rank,omitempty"`
}

// Admission lets whoever holds a key act in a role.
type Admission struct {
	Name string    `json:"name"`
	Key  ident.Key `json:"key"`
	Role Role      `json:"role,omitempty"`
}

// TextDigest is equal for equal program text, in whichever Body and after whichever edits.
func TextDigest(source string, files map[string][]byte) string {
	if len(files) == 0 {
		files = nil
	}
	sum := sha256.Sum256(wire.MustJSON([]any{source, files}))
	return hex.EncodeToString(sum[:6])
}

// BuildVersion is this binary's, which the Go tool takes from the commit or its tag.
func BuildVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}
