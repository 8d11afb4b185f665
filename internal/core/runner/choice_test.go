package runner

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// See journal/join-choice.md.

func alwaysWait() shape.IfStuck { return shape.Wait }
func alwaysPass() shape.IfStuck { return shape.Pass }

// decide adds a choice to each join that needs one. It leaves a program that has a mistake as it is.
func decide(source string, kinds *component.Registry, choose func() shape.IfStuck) string {
	source = strings.ReplaceAll(source, ";", "\n")
	former, err := program.Dialect{Language: 6, AsWritten: true, Kept: true}.Compile("test.hcl", []byte(source), kinds, nil)
	if err != nil {
		return source
	}
	joins := program.UndecidedJoins(former)
	body, _, _ := program.Parse("test.hcl", []byte(source))
	for _, block := range slices.Backward(body.Blocks) {
		if len(block.Labels) > 0 && slices.Contains(joins, block.Labels[0]) {
			from, to := block.OpenBraceRange.End.Byte, block.CloseBraceRange.Start.Byte
			source = fmt.Sprintf("%s\nif_stuck = %q\n%s\n%s", source[:from], choose(), source[from:to], source[to:])
		}
	}
	return source
}

// compileLettingPass is for tests of other things, in whose programs such joins let others pass.
func compileLettingPass(source string, kinds *component.Registry) (*shape.Program, error) {
	checked, err := program.Compile("test.hcl", []byte(strings.ReplaceAll(source, ";", "\n")), kinds, nil)
	if err != nil {
		return program.Compile("test.hcl", []byte(decide(source, kinds, alwaysPass)), kinds, nil)
	}
	return checked, nil
}

const twoJoinsOfTwoDoors = `input "front" { type = int }; input "back" { type = int }; map "far" {; from = front; to = value;};
	merge "doors" {; from = [far, back]; if_stuck = "CHOICE";}; map "text" {; from = doors; to = value;}; output "chime" { from = text };
	merge "it" {; from = [far, back]; if_stuck = "CHOICE";}; map "warning" {; from = it; to = -value;}; output "panel" { from = [text, warning] }`

func TestPathsKeepTheirOrderAtJoinsThatWait(t *testing.T) {
	t.Parallel()
	for _, stop := range outages {
		for _, stuck := range []string{"front", "far"} {
			o := newOwner(t, strings.ReplaceAll(twoJoinsOfTwoDoors, "CHOICE", "wait"))
			end := stop(o, stuck)
			o.tellLater("front", "1")
			o.tellLater("back", "2")
			o.shows("chime", "")
			end()
			o.live(o.now + int64(time.Second))
			o.shows("panel", "1 -1 2 -2")
		}
	}
}

func TestADeployThatLetsOthersPassEndsTheWait(t *testing.T) {
	t.Parallel()
	o := newOwner(t, strings.ReplaceAll(twoJoinsOfTwoDoors, "CHOICE", "wait"))
	o.without("far")
	o.tellLater("front", "1")
	o.tellLater("back", "2")
	o.putWithout(strings.ReplaceAll(twoJoinsOfTwoDoors, "CHOICE", "pass"), "far")
	o.shows("chime", "2")
}

func TestAWaitBehindAJoinThatWaitsEndsInTurn(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "front" { type = int }; input "back" { type = int }; map "far" {; from = front; to = value;};
		merge "doors" {; from = [far, back]; if_stuck = "wait";}; delay "soon" {; from = doors; for = "1s";};
		map "less" {; from = far; to = -value;}; delay "later" {; from = less; for = "2s";}; output "panel" { from = [soon, later] }`)
	o.without("far")
	o.tellLater("front", "1")
	o.live(o.now + int64(time.Minute))
	o.tellLater("back", "2")
	o.live(o.now + int64(time.Minute))
	o.without()
	o.live(o.now + int64(time.Minute))
	o.shows("panel", "1 -1 2")
}

func TestPathsKeepTheirOrderAtAJoinInFrontOfAWatchdogAndAGate(t *testing.T) {
	t.Parallel()
	o := newOwner(t, decide(`input "front" { type = int }; input "back" { type = int };
		fold "doors" {; from = [front, back]; start = 0; next = value;}; watchdog "dog" {; from = doors; for = "1h";};
		gate "g" {; from = back; by = dog; when = true;};
		map "same" {; from = front; to = value;}; map "warning" {; from = same; to = -value;}; output "panel" { from = [doors, warning] }`,
		kinds.Builtin(), alwaysWait))
	o.without("front")
	o.tellLater("front", "1")
	o.tellLater("back", "2")
	o.without()
	o.shows("panel", "1 -1 2")
}
