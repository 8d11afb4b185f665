package order

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

// BrokerTopic is the one to which all of a Program's mqtt_outs publish. Each adds its number to ten times the value.
const BrokerTopic = "order"

// checkPublished judges what a subscriber has got. The broker is a join of the mqtt_outs, which may include later values.
func (j *Judge) checkPublished(payloads []int64) {
	var outs []int
	for c, described := range j.graph.Components {
		if described.Broker != nil {
			outs = append(outs, c)
		}
	}
	var published []*call
	counts := make([]int, len(outs))
	for _, payload := range payloads {
		which := payload % 10
		handed := j.parts[outs[which]].handed
		if counts[which] == len(handed) {
			continue
		}
		from := handed[counts[which]].from
		if counts[which]++; from.took.Int() != payload/10 {
			j.failf(from.component, "published %d as number %d, but its calls give %d", payload/10, counts[which], from.took.Int())
			return
		}
		// The log does not say what was stopped as the broker took it.
		later := &call{component: from.component, number: from.number, placed: placed{from.at(j.clock), j.runners, from.first}, cause: from, ahead: from.ahead}
		later.stopped, later.away = j.everStopped, j.everAway
		j.Trace(j.name(from.component), "is published", later)
		j.checkMeetingInBroker(published, later)
		published = append(published, later)
	}
	for which, c := range outs {
		if handed := len(j.parts[c].handed); counts[which] < handed {
			j.failf(c, "published %d of its %d values", counts[which], handed)
		}
	}
	j.Tally["published values"] += len(published)
}

func (j *Judge) checkMeetingInBroker(published []*call, later *call) {
	laters := j.carriers(j.ancestry(later.cause))
	for _, first := range slices.Backward(published[max(0, len(published)-recentCalls):]) {
		if first.component == later.component || j.isAheadOf(first, later) {
			continue
		}
		if parted, _ := lastShared(j.carriers(j.ancestry(first.cause)), laters); parted == nil {
			continue
		}
		// The log does not say by which clock the broker went.
		belongsAfter := first.Compare(&later.Origin) > 0 && isAfter(first.cause.clock, first, later) && isAfter(later.cause.clock, first, later)
		belongsAfter = belongsAfter && j.runnersOf[later.first.Epoch] <= first.cause.epoch // or later began after first was handed over
		if rule := j.brokenRule(first, later, belongsAfter, first.Time == later.Time); rule != "" && !j.wasPassedOnTheWay(first, laters) {
			j.breach(first, later, "the broker published "+j.name(first.component)+"'s", rule)
		}
	}
}

// wasPassedOnTheWay reports whether a join on the way to first's output was told to let others pass, and did so with the value of this ancestry.
// The output may also have done so for that join's sake.
func (j *Judge) wasPassedOnTheWay(first *call, ancestry []*call) bool {
	isOfIt := func(made *call) bool { return made.passed && slices.Contains(ancestry, made.cause) }
	if j.hasGivenUp(first.source(), first.component) && slices.ContainsFunc(j.parts[first.component].calls[first.number+1:], isOfIt) {
		return true
	}
	for c := range j.parts[first.component].upstream {
		if j.graph.Components[c].IfStuck == shape.Pass && slices.ContainsFunc(j.parts[c].calls, isOfIt) {
			return true
		}
	}
	return false
}
