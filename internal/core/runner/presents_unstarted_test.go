package runner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// judges are blocks that judge the numbers of one source by those of another.
var judges = []string{
	`gate %q {; from = %s; by = %s; when = latest %% 3 > 0; emit = value * 100 + latest;};`,
	`combine "%s_" {; from = { a = %s, b = %s };}; map %[1]q {; from = %[1]s_; to = value.a * 100 + value.b;};`,
	`combine "%s_" {; from = { a = %s, b = %s }; start = { b = 0 };}; map %[1]q {; from = %[1]s_; to = value.a * 100 + value.b;};`,
	`variable %q {; set = %s; get = %s; start = 0;};`,
	`variable "%s_" {; set = %[3]s; start = 0;}; map %[1]q {; from = %[2]s; to = value * 100 + %[1]s_;};`,
}

// playUnstarted returns what random blocks give that are added, with sources of their own, before further deploys.
// Unless they are away, they run at once.
func playUnstarted(t *testing.T, seed uint64, away bool) (out, story string) {
	random := rand.New(rand.NewPCG(seed, 1))
	source := `input "old" { type = int }; changed "kept" { from = old };`
	inputs, sources, blocks := []string{"old"}, []string{"old", "kept"}, []string(nil)
	o := newOwner(t, source)
	var absent []string
	for step := range 12 {
		if step != 1 && random.IntN(3) > 0 {
			input := inputs[random.IntN(len(inputs))]
			story += fmt.Sprintln("send:", input, step+1)
			o.tellLater(input, fmt.Sprint(step+1))
			continue
		}
		name := fmt.Sprint("n", step)
		added := fmt.Sprintf([]string{`input "%s_in" { type = int };`, `variable "%s_in" { start = 50 };`}[random.IntN(4)/3], name)
		if inputs, sources = append(inputs, name+"_in"), append(sources, name+"_in"); random.IntN(2) == 0 {
			added += fmt.Sprintf(`changed "%s_news" { from = %[1]s_in };`, name)
			sources = append(sources, name+"_news")
		}
		// A later deploy's blocks read none of these, since they would rightly get what has waited there too.
		for known := slices.Clone(sources); step == 1 && len(blocks) == 0 || len(known) < len(sources)+2 && random.IntN(3) == 0; known, name = append(known, name), name+"x" {
			picked, judge := random.Perm(len(known)), judges[random.IntN(len(judges))]
			added += fmt.Sprintf(judge+`output "%[1]s_out" { from = %[1]s };`, name, known[picked[0]], known[picked[1]])
			blocks, absent = append(blocks, name), append(absent, []string{name, name + "_", name + ".variables"}[random.IntN(3)])
			if strings.Contains(judge, "get =") { // Its start value would be another's source, and nothing waits for one.
				break
			}
		}
		source, story = source+added, story+"deploy: "+added+"\n"
		o.deployWithout(source, slices.DeleteFunc(slices.Clone(absent), func(string) bool { return !away }))
	}
	o.without()
	o.live(o.now + int64(time.Minute))
	for _, name := range blocks {
		out += name + ": " + o.printed(name+"_out") + "; "
	}
	return out, story + "away: " + strings.Join(absent, " ")
}

// deployWithout replaces the program, and gives those of these components that it has no host.
func (o *owner) deployWithout(source string, absent []string) {
	o.asks(source, "")
	o.running = o.checked(source, false)
	o.command(record.Command{Deploy: &record.Deploy{Program: o.running}})
	o.config.Instances = program.Load(o.running, o.kinds)
	o.without(slices.DeleteFunc(absent, func(name string) bool {
		_, found := o.speculative.Graph.Index(name)
		return !found
	})...)
}

// See journal/bugs/second-deploy-arms-the-past.md.
func TestBlocksThatFirstRunDeploysLaterGiveWhatTheyWouldHaveAtOnce(t *testing.T) {
	testkit.Long(t)
	seeds := uint64(300)
	if testkit.Short() {
		seeds /= 10
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			want, _ := playUnstarted(t, seed, false)
			if got, story := playUnstarted(t, seed, true); got != want {
				t.Errorf("they give %s\nand not   %s\nafter %s", got, want, story)
			}
		})
	}
}

func TestALaterDeployGivesNoReaderTheStartOfAVariableThatHasYetToRun(t *testing.T) {
	withAndWithout(t, "last", func(t *testing.T, away string) {
		const base = `input "in" { type = int }; changed "news" { from = in };`
		const source = base + `variable "last" {; set = news; start = 0;}; map "it" {; from = in; to = value * 100 + last;}; output "out" { from = it };`
		o := newOwner(t, base)
		o.tellLater("in", "1")
		o.deployWithout(source, []string{away})
		o.tellLater("in", "5")
		o.deployWithout(source+`input "unrelated" { type = int }`, []string{away})
		o.tellLater("in", "7")
		o.without()
		o.shows("out", "501 705")
	})
}
