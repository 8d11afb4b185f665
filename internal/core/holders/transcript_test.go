package holders

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// TestTranscripts plays testdata/*. Each "choose" lists the members, one to a line, with the words
// that are true of them, and is answered with the holders once every wanted replica has caught up.
// Rewrite the answers with -rewrite.
func TestTranscripts(t *testing.T) {
	testkit.Long(t)
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string { return choose(d.Input) })
	})
}

func choose(input string) string {
	var able []Member
	var lines [][]string
	var voters, storers int
	for line := range strings.Lines(input) {
		words := strings.Fields(line)
		is := func(word string) bool { return slices.Contains(words[1:], word) }
		m := Member{
			ID: view.MemberID(len(lines)), Stores: is("storage"), DialOnly: is("dial-only"), HasReplica: is("holder"), Votes: is("holder"),
			Away: is("silent") || is("napping"), Settled: !is("just-back") && !is("flapping"), Flaps: is("flapping"), Remote: is("remote"), Sleeper: is("sleeper"),
		}
		if lines = append(lines, words); !is("gone") && !is("full") {
			able = append(able, m)
		}
		if m.Votes {
			voters++
		}
		if m.Stores && !m.Sleeper {
			storers++
		}
	}
	standIns := StandIns(able, voters, len(lines))
	var replicas []Replica
	for id, words := range lines {
		is := func(word string) bool { return slices.Contains(words[1:], word) }
		replicaID := Replica{ID: uint64(id), DialOnly: is("dial-only"), StandIn: !is("storage"), Sleeper: is("sleeper")}
		switch wanted := (is("storage") || slices.Contains(standIns, view.MemberID(id))) && !is("full"); {
		case !is("holder") && !wanted:
			continue
		case !is("holder"):
			replicaID.Fitness = Standby
		case is("gone"):
			replicaID.Fitness = Gone
		case is("napping"):
			replicaID.Fitness = Napping
		case is("silent"):
			replicaID.Fitness = Silent
		case !wanted:
			replicaID.Fitness = Relieved
		}
		replicas = append(replicas, replicaID)
	}
	var names []string
	for _, id := range ChooseVoters(replicas, storers, len(lines), 0) {
		names = append(names, lines[id][0])
	}
	return fmt.Sprintln("holders:", strings.Join(names, ", "))
}
