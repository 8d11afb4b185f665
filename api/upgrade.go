package api

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// Stage is how far a host has come with a new binary.
type Stage string

// The stages. A host on trial can still go back, and keeps its Bodies' versions from rising.
const (
	// Steady is any time but a trial.
	Steady Stage = "steady"
	// Restarting lasts until a host has stopped, or one on trial has rejoined its Bodies and its workers have loaded.
	Restarting Stage = "restarting"
	OnTrial    Stage = "on_trial"
)

// Installation is what a host says of its binary.
type Installation struct {
	Release  string `json:"release"`
	Platform string `json:"platform"`
	Stage    Stage  `json:"stage"`
	// Bodies has a tag for each, which is the same on all its members and does not give its identity away.
	Bodies []string `json:"bodies"`
	Sleeps bool     `json:"sleeps,omitempty"`
	// Obstacle says why the host will not restart now. Pause does too, but a Trial or Verdict can overrule that.
	Obstacle string `json:"obstacle,omitempty"`
	Pause    string `json:"pause,omitempty"`
	// Trouble has come since the trial began, and no member's absence explains it.
	Trouble string `json:"trouble,omitempty"`
	// Failure says why the host went back from the binary that it was last offered, and Failed is that one's release.
	// Hosts from before version 5 do not say which it was.
	Failure string `json:"failure,omitempty"`
	Failed  string `json:"failed,omitempty"`
	// Trials has a TrialTag for each member of its Bodies that has announced a trial. A sleeper announces none.
	Trials []string `json:"trials,omitempty"`
	// Word is the last that a command has left there.
	Word string `json:"word,omitempty"`
}

// Word tells a host of another's trial, so that any later command learns of that though the other is silent.
type Word struct {
	// Trial is a TrialTag, or is empty once the trial is over.
	Trial string `json:"trial"`
}

// TrialTag names one host's trial of a release, without giving either away.
func TrialTag(host ident.Key, release string) string {
	return ident.Sum(append(host[:], release...)).Short()
}

// PieceBytes bounds one piece of a binary.
const PieceBytes = 1 << 20

// Received counts the bytes that a host has of the binary that it was offered.
type Received struct {
	Bytes int64 `json:"bytes"`
}

// Trial asks a host to restart into the binary that it has received.
type Trial struct {
	Release string `json:"release"`
	// Patience is how long that has to start and rejoin, before the host goes back.
	Patience time.Duration `json:"patience"`
	Pause    bool          `json:"pause,omitempty"`
}

// Verdict ends the trial of a release: the host keeps it, or else goes back.
type Verdict struct {
	Release string `json:"release"`
	Keep    bool   `json:"keep"`
	Pause   bool   `json:"pause,omitempty"`
	// Failure is for the host to remember, if the release has failed there.
	Failure string `json:"failure,omitempty"`
}
