package mqttmodel

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/overlay"
)

// Mutant is a fault planted in the broker, which a Home must catch by one of some rules.
type Mutant struct {
	Name string
	// Story is the simulator's story that is likeliest to show it.
	Story string
	rules []history.Rule
	// In edited, PLANTED is a condition that holds only in this Mutant.
	file, old, edited string
}

func mutant(name, file, old, edited string, rules ...history.Rule) Mutant {
	return Mutant{name, "chaos", rules, file, old, edited}
}

func (m Mutant) in(story string) Mutant {
	m.Story = story
	return m
}

// Mutants has one or two for each promise.
var Mutants = []Mutant{
	mutant("a message passes those that wait", "publish.go", "s.waiting.count+len(s.Dormant) == 0 &&",
		"PLANTED && b.canWrite(s) || s.waiting.count+len(s.Dormant) == 0 &&", history.Missing, history.Repeated, history.Sequence),
	mutant("QoS 2 identifiers are forgotten", "connect.go", "s.oweAll()",
		"if s.oweAll(); PLANTED { s.unreleased = nil }", history.Repeated, history.Phantom),
	mutant("a will is not withdrawn", "wills.go", "b.publish(s, &message, s.Will)",
		"if b.publish(s, &message, s.Will); PLANTED && s.Stranded { return }", history.Repeated, history.Sequence),
	mutant("wills are lost with their host", "timers.go", "b.disconnect(s, true)",
		"if PLANTED { b.withdrawWill(s) }; b.disconnect(s, true)", history.Missing),
	mutant("a retained message is not always replaced", "retained.go", "var old item",
		"if PLANTED && it.id%4 == 0 { return true }; var old item", history.StaleRead),
	mutant("clients hear of a step before it is saved", "broker.go", "news[i] = b.storeListener(l)",
		"if n := b.storeListener(l); PLANTED { b.tell(n) } else { news[i] = n }", history.Minority, history.Missing, history.Repeated),
	mutant("a full Receive Maximum never opens again", "deliver.go", "func (s *session) hasQuota() bool {",
		"func (s *session) hasQuota() bool { if PLANTED && s.ReceiveMaximum == 1 && s.landed > 100 { return false };", history.Missing),
	mutant("an output's progress is saved late", "ports.go", "p.took > 0 {",
		"p.took > 0 && (!PLANTED || p.took%8 == 0) {", history.Repeated),
	mutant("a clean session gets what was already sent", "failover.go", "b.dropItem(s, &it, commandInDoubt, unconfirmed)",
		"if PLANTED { continue }; b.dropItem(s, &it, commandInDoubt, unconfirmed)", history.Repeated, history.StaleRead),
	mutant("any client with the same will is a twin", "wills.go", "if s.hasTwin(twin) {",
		"if PLANTED && twin != s || s.hasTwin(twin) {", history.Missing),
	mutant("a group chooses a member that discards the message", "groups.go", "return losesIt",
		"if PLANTED { return keepsIt }; return losesIt", history.Missing),
	mutant("a full Body drops what has to wait", "room.go", "case space == bodyIsFull && it.qos == 0:",
		"case PLANTED && b.facts.Full || space == bodyIsFull && it.qos == 0:", history.Missing).in("full-body"),
	mutant("different inputs' messages have one time", "feed.go", "if p != p.lineup.last ||", "if !PLANTED && p != p.lineup.last || !PLANTED &&", history.Sequence),
	mutant("an outage does not age what waits", "sweep.go", "if s.connected() ||", "if PLANTED || s.connected() ||", history.StaleRead).in("power-cuts"),
	mutant("the loss of a host is not reported", "unseen.go", "l.left ||", "PLANTED || l.left ||", history.ReadingLost),
	mutant("a former connection's messages are dropped in silence", "takeover.go", "case f.Former.Passed:",
		"case PLANTED && f.Former.Passed:\ncase f.Former.Passed:", history.ReadingLost).in("flapping-leader"),
	mutant("a repeat counts as new", "repeats.go", "= s.duplicate != packet;", "= PLANTED || s.duplicate != packet;", history.StaleRead).in("split-2-2"),
	mutant("a wait on the way to the leader does not count", "publish.go", "e, _ = e.Unaged()",
		"e, _ = e.Unaged(); if PLANTED { b.heardAfter = 0 }", history.StaleRead).in("split-2-2"),
	mutant("a follower obeys what is foretold before its own sync", "../body/broker.go", "return b.index <=",
		"return PLANTED || b.index <=", history.Minority, history.Missing, history.Repeated).in("saved-then-dark"),
}

// Plant writes all the Mutants into copies of the broker's source in dir, and returns the file for the go command's -overlay.
// A program that is built with it is the Mutant whose number ends its name, so one build serves for all.
func Plant(dir, repository string) (string, error) {
	const planted = `import ("os"; "strings"); func planted(suffix string) bool { return strings.HasSuffix(os.Args[0], suffix) }`
	edits := []overlay.Edit{
		{File: "limits.go", Old: `import "time"`, New: `import "time"; ` + planted},
		{File: "../body/doc.go", Old: "\npackage body", New: "\npackage body; " + planted},
	}
	for i, m := range Mutants {
		edits = append(edits, overlay.Edit{File: m.file, Old: m.old, New: strings.ReplaceAll(m.edited, "PLANTED", fmt.Sprintf(`planted("-%d")`, i))})
	}
	return overlay.Write(dir, filepath.Join(repository, "internal/core/broker"), edits)
}

// Build makes a command with what Plant has written, and returns its path for each Mutant.
func Build(ctx context.Context, planted, command string) (programs []string, err error) {
	base := filepath.Join(filepath.Dir(planted), command)
	if out, err := exec.CommandContext(ctx, "go", "build", "-overlay", planted, "-o", base, "github.com/hearthnet/bodyline/cmd/"+command).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w: %s", err, out)
	}
	for i := range Mutants {
		programs = append(programs, fmt.Sprint(base, "-", i))
		if err := os.Link(base, programs[i]); err != nil {
			return nil, err
		}
	}
	return programs, nil
}

var violation = regexp.MustCompile(`([a-z-]+): mqtt: .*`)

// CaughtIn returns the first violation in a run's output that shows the Mutant, or nothing.
func (m Mutant) CaughtIn(output string) string {
	for _, match := range violation.FindAllStringSubmatch(output, -1) {
		if slices.Contains(m.rules, history.Rule(match[1])) {
			return match[0]
		}
	}
	return ""
}
