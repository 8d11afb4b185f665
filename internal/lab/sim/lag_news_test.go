package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/lag"
	"github.com/hearthnet/bodyline/internal/core/msg"
)

func TestOnlyTheLeaderIsGreetedForEachStepOfLag(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 3, scripted(3, func(*world) {}, func(w *world) {
		w.rest(5 * time.Second)
		leader, hungry := w.leader(), w.follower()
		other, greetings := without(w.machines, leader, hungry)[0], map[ident.Key]int{}
		hungry.alter = func(to ident.Key, message []byte) []byte {
			if message[0] == msg.KindGreeting {
				greetings[to]++
			}
			return message
		}
		starve := func(hunger lag.Hunger) {
			hungry.amend(func(c *msg.Condition) { c.Shared, c.Hunger = true, hunger })
			w.wait(200 * ms)
		}
		const steps = 10
		for range steps / 2 {
			starve(lag.Starving)
			starve(lag.Fed)
		}
		if greetings[leader.key] < steps || greetings[other.key] >= steps/2 {
			w.fail("%d steps took %d greetings to the leader, and %d to another follower", steps, greetings[leader.key], greetings[other.key])
		}
		clear(greetings)
		if starve(lag.MostHunger); greetings[other.key] == 0 {
			w.fail("the other follower has not heard that %s is slow", hungry.name)
		}
		starve(lag.Fed)
	}))
}
