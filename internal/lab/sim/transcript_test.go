package sim

import (
	"cmp"
	"flag"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var rewrite = flag.Bool("rewrite", false, "put what happens in place of what the transcripts expect")

// A transcript has comments, commands after "> ", and what they print. Its first command says how many
// hosts there are. All hold; A leads at first. It must read the same whatever the seed, and keep every promise.
func TestTranscripts(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	paths, _ := filepath.Glob("testdata/*.txt")
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(5) {
				want := readFile(t, path)
				var hosts int
				if _, err := fmt.Sscanf(want[strings.Index(want, "> ")+2:], "hosts %d", &hosts); err != nil {
					t.Fatal(err)
				}
				var got string
				result := runStory(Config{Seed: seed, Story: "transcript"}, func(*world) story {
					return story{"transcript", hosts, hosts, func(w *world) { got = w.recite(want) }}
				})
				if result.Failure != "" {
					t.Fatalf("seed %d: %s", seed, result.Failure)
				} else if *rewrite && seed == 0 {
					writeFile(t, path, got)
				} else if got != want {
					t.Fatalf("seed %d reads:\n%s", seed, got)
				}
			}
		})
	}
}

// recital is a transcript being played.
type recital struct {
	*world
	cast []*machine
	// heals has the faults in force, by the command that made each.
	heals map[string]heal
}

func (w *world) recite(transcript string) string {
	w.await("all to hold", settleLimit, func() bool { return w.settled() && len(w.holders()) == len(w.machines) })
	w.wait(3 * time.Second) // for any hand-over of the lead
	r := &recital{w, append([]*machine{w.leader()}, without(w.machines, w.leader())...), map[string]heal{}}
	var out strings.Builder
	for line := range strings.Lines(transcript) {
		if command, is := strings.CutPrefix(line, "> "); is {
			out.WriteString(line + r.do(strings.TrimSpace(command)))
		} else if line == "\n" || line[0] == '#' {
			out.WriteString(line)
		}
	}
	return out.String()
}

func (r *recital) do(command string) string {
	verb, rest, _ := strings.Cut(command, " ")
	var hosts []*machine
	for i, m := range r.cast {
		if slices.Contains(strings.Fields(rest), role(i)) {
			hosts = append(hosts, m)
		}
	}
	each := func(fault func(*machine) heal) {
		for _, m := range hosts {
			r.heals[verb+" "+role(slices.Index(r.cast, m))] = fault(m)
		}
	}
	if (verb == "wipe" || strings.HasPrefix(verb, "put-back")) && !r.mayHarm(hosts[0]) {
		r.fail("no disk may be harmed just now, so %q would only kill its host", command)
	}
	switch verb {
	case "hosts":
	case "kill":
		each(r.kill)
	case "power-off":
		each(r.blackOut)
	case "isolate":
		each(func(m *machine) heal { return r.split(m) })
	case "stall-disk":
		each(r.stallDisk)
	case "put-back-image":
		each(r.reimage)
	case "wipe":
		each(r.emptyDisk)
	case "put-back-files":
		each(r.copyBack)
	case "cut":
		r.heals["cut "+rest[:1]] = r.cutLink(hosts[0], hosts[1])
	case "decline":
		r.decline(hosts...)
	case "replace":
		r.cast = append(r.cast, r.replace(hosts[0]))
	case "join":
		r.cast = append(r.cast, r.join(r.cast[0].offers, func() {}))
	case "settle":
		r.settle()
	case "rest":
		r.rest(15 * time.Second)
	case "await":
		moment := map[string]func() bool{"joint": r.joint, "end-of-joint": func() bool { return !r.joint() }}[rest]
		if !r.watchFor(settleLimit, moment) {
			r.fail("stuck: waited for %s", rest)
		}
	case "slow-disk":
		for _, m := range hosts {
			m.drive.typical = 8 * ms
		}
	case "holders":
		r.wait(6 * time.Second)
		return r.holderRoles()
	case "take-images":
		r.takeBackups()
	case "undo":
		fault, _, _ := strings.Cut(rest, " ")
		for _, m := range hosts {
			r.heals[fault+" "+role(slices.Index(r.cast, m))]()
		}
	case "be-lax":
		r.choose(view.Settings{LaxRollCall: true})
	case "vouch":
		r.vouch(hosts[0])
	case "forgo-promises":
		r.outsidePromises = true
	case "status":
		r.wait(6 * time.Second)
		return r.status()
	default:
		r.fail("there is no command %q", command)
	}
	return ""
}

func role(i int) string { return string(rune('A' + i)) }

// holderRoles names the holders in the newest saved record, and any that are on their way out.
func (r *recital) holderRoles() string {
	roles := func(holders []view.Holder) (list []string) {
		for _, h := range holders {
			list = append(list, role(slices.Index(r.cast, r.machine(h.Name))))
		}
		return slices.Sorted(slices.Values(list))
	}
	roster := r.newest.Roster()
	if len(roster.Outgoing) > 0 {
		return fmt.Sprintln("from", roles(roster.Outgoing), "to", roles(roster.Holders))
	}
	return fmt.Sprintln(roles(roster.Holders))
}

func (r *recital) status() (lines string) {
	var names []string
	for i, m := range r.cast {
		names = append(names, m.name, role(i))
	}
	for i, m := range r.cast {
		if m.running() && !m.gone {
			reason := strings.NewReplacer(names...).Replace(cmp.Or(m.process.member.Status().Reason, "has a leader"))
			lines += role(i) + ": " + roleList.ReplaceAllStringFunc(firstClause.FindString(reason), sortRoles) + "\n"
		}
	}
	return lines
}

var firstClause, roleList = regexp.MustCompile(`^[^:;]*`), regexp.MustCompile(`\b[A-H]( (and|or) [A-H])+\b`)

// sortRoles hides the order of the hosts' true names, which the seed decides.
func sortRoles(list string) string {
	joint := " " + strings.Fields(list)[1] + " "
	return strings.Join(slices.Sorted(slices.Values(strings.Split(list, joint))), joint)
}
