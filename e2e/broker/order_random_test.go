package broker

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/broker-outputs-swap.md.

var lampSeeds = flag.Uint64("lamp.seeds", 20, "how many random programs with outputs on one topic to run")

var (
	lampInputs       = []string{"a", "b", "c"}
	lampCapabilities = []string{"display", "gpu", "speaker"}
)

// drawLamp returns a program whose outputs all publish what was sent to one topic, and how many paths each input has there.
func drawLamp(random *rand.Rand) (source string, paths map[string]int) {
	names, reaching, paths := slices.Clone(lampInputs), map[string][]string{}, map[string]int{}
	for _, input := range lampInputs {
		source, reaching[input] = source+fmt.Sprintf("input %q { type = int }\n", input), []string{input}
	}
	add := func(kind, name, rest string) {
		var from []string
		for _, i := range random.Perm(len(names))[:1+random.IntN(2)] {
			from, reaching[name] = append(from, names[i]), append(reaching[name], reaching[names[i]]...)
		}
		if random.IntN(2) == 0 {
			rest += fmt.Sprintf("\nneeds = [%q]", lampCapabilities[random.IntN(len(lampCapabilities))])
		}
		source += fmt.Sprintf("%s %q {\nfrom = [%s]\n%s\n}\n", kind, name, strings.Join(from, ", "), rest)
	}
	for i := range 1 + random.IntN(4) {
		add("map", fmt.Sprint("m", i), "to = value")
		names = append(names, fmt.Sprint("m", i))
	}
	for i := range 2 + random.IntN(2) {
		name := fmt.Sprint("out", i)
		add("mqtt_out", name, []string{`topic = "lamp"`, `topic = lower(value < 0 ? "" : "LAMP")`}[random.IntN(2)])
		for _, input := range reaching[name] {
			paths[input]++
		}
	}
	return source, paths
}

// tellToWait follows the advice of a check.
func tellToWait(t *testing.T, source string) string {
	checked := Attempt(t, "", "check", Write(t, "lamp.hcl", source))
	for _, advice := range regexp.MustCompile(`give (\w+) (if_stuck = "wait")`).FindAllStringSubmatch(checked.Stderr, -1) {
		head := fmt.Sprintf("%q {\n", advice[1])
		source = strings.Replace(source, head, head+advice[2]+"\n", 1)
	}
	return source
}

func TestEachSourceKeepsItsOrderOnATopicWhileComponentsComeAndGo(t *testing.T) {
	testkit.Long(t)
	for seed := range *lampSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			source, paths := drawLamp(random)
			source = tellToWait(t, source)
			h := OpenBrokerHosts(t, 1)[0]
			offer := func(some []string) { Succeed(t, "offer", strings.Join(append(some, "storage"), ","), "--dir", h.Dir) }
			Succeed(t, "deploy", "--dir", h.Dir, Write(t, "lamp.hcl", source))
			lamp := ConnectWire(t, h.Addr, Lasting("lamp"))
			lamp.Subscribe("lamp", 0)

			var senders []string
			want, got, count := map[string][]int{}, map[string][]int{}, 0
			for range 16 {
				if random.IntN(2) == 0 {
					offer(slices.DeleteFunc(slices.Clone(lampCapabilities), func(string) bool { return random.IntN(2) == 0 }))
				}
				input, first := lampInputs[random.IntN(len(lampInputs))], len(senders)
				for range 1 + random.IntN(3) {
					want[input] = append(want[input], slices.Repeat([]int{len(senders)}, paths[input])...)
					senders, count = append(senders, input), count+paths[input]
				}
				Expect(t, 0, "saved", Numbers(first, len(senders)-1), "send", input, "--dir", h.Dir)
			}
			offer(slices.Clone(lampCapabilities))
			t.Log(source)
			for range count {
				n, err := strconv.Atoi(string(NextPacket[*packets.Publish](lamp).Payload))
				Must(t, err)
				got[senders[n]] = append(got[senders[n]], n)
			}
			for _, input := range lampInputs {
				if !slices.Equal(got[input], want[input]) {
					t.Errorf("of %s the lamp got %v, not %v", input, got[input], want[input])
				}
			}
		})
	}
}
