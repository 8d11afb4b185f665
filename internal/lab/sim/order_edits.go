package sim

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/order"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// EditStory edits a random program while its values wait, and has order.Calm judge the outcome. No seed chooses it.
const EditStory = "order-edits"

// editing is such a run. Its owner gives up each deploy that asks about values which wait.
type editing struct {
	*ordering
	device *device
	// editions has those that were deployed, the present one last.
	editions []*order.Edition
	deploys  []order.Deploy
	// absent has the capabilities that this round has taken away.
	absent []string
	tally  order.Tally
}

func (e *editing) tell() {
	e.device, e.tally = &device{done: map[string]bool{}, given: map[string][]string{}}, order.Tally{}
	e.resources, e.result.Order = e.device, e.tally
	e.gatherKinds(e.device)
	first, err := order.DrawEdition(e.random, e.kinds)
	e.must(err)
	e.program, e.editions = first.Program, []*order.Edition{first}
	e.begin()
	e.deploys = []order.Deploy{{Program: e.first}}
	e.every(200*ms, e.tendLimit)
	for range 2 + e.random.IntN(2) {
		e.round()
	}
	e.comeToRest()
	e.judge()
}

// round sends and deploys while something keeps values waiting.
func (e *editing) round() {
	for range e.random.IntN(3) {
		e.sendAndPause()
	}
	e.absent = nil
	absence := func() heal {
		e.absent = append(e.absent, pick(&e.timeline, order.Capabilities...))
		return e.withdrawEverywhere(e.absent[len(e.absent)-1])
	}
	var heals []heal
	for range e.random.IntN(4) {
		heals = append(heals, pick(&e.timeline, absence, absence, absence, absence, e.fill, e.busyDevice, e.busyDevice)())
	}
	if e.oneIn(4) {
		heals = append(heals, pick(&e.timeline, (*world).kill, (*world).handOver, func(w *world, m *machine) heal { return w.split(m) })(e.world, e.victim()))
	}
	for range 3 + e.random.IntN(5) {
		if e.oneIn(2) {
			e.sendAndPause()
		} else {
			e.edit()
		}
	}
	for _, h := range shuffled(&e.timeline, heals) {
		if h(); e.oneIn(4) {
			e.edit()
		}
	}
	e.wait(e.between(0, 2*time.Second))
}

func (e *editing) sendAndPause() {
	e.sendSome()
	e.wait(e.between(0, pick(&e.timeline, 20*ms, 400*ms, 2500*ms)))
}

func (e *editing) busyDevice() heal {
	e.device.addBusy(1)
	return e.bring("busy device", func() { e.device.addBusy(-1) })
}

// ofOwner matches what a deploy would discard even if no value waited.
var ofOwner = regexp.MustCompile(`^(its (saved )?state|\d+ timers|the present value of .* has already had|the record of which retained messages)`)

// edit tries a new edition or an earlier one, with a dry run first, as the command does.
func (e *editing) edit() {
	present := e.editions[len(e.editions)-1]
	next, from := pick(&e.timeline, e.editions...), program.Deployed{Components: e.deployed.Components, Instances: e.load(e.deployed)}
	edits := []string{"rollback"}
	if next.Compiled.Source == present.Compiled.Source || len(next.Inputs) < len(present.Inputs) || e.oneIn(2) || len(e.editions) > 15 {
		next = present.Edited(e.absent)
		edits = next.Edits
	} else {
		from.Since = e.askCurrent(body.Question{Lineage: ident.Sum(graph.EncodeProgram(next.Compiled))}, nil).Lineage
	}
	e.trace("the owner", "tries", edits, "\n"+next.String())
	deploy := order.Deploy{Program: new(*next.Compiled)}
	var err error
	if deploy.Program.Edit, err = from.Edit(deploy.Program, e.kinds, from.Since != nil); err != nil {
		e.trace("the owner", "is told:", err)
		e.tally["deploys that were mistaken"]++
		return
	}
	deploy.Program.Edit.From = ident.Sum(graph.EncodeProgram(e.deployed))

	dryRun, began, _ := e.whenFinished(nil, func(frontier *record.Frontier) record.Result {
		answer := e.askCurrent(body.Question{Preview: deploy.Program}, frontier)
		return record.Result{Changes: answer.Changes, Frontier: answer.Frontier}
	})
	e.trace("the dry run", "says", fmt.Sprintf("%+v", dryRun))
	var confirmed []string
	for _, change := range dryRun {
		if change.Unfinished || slices.ContainsFunc(change.Discards, func(what string) bool { return !ofOwner.MatchString(what) }) {
			e.tally["deploys that asked"]++
			return
		} else if len(change.Discards) > 0 {
			confirmed, deploy.Began = append(confirmed, change.Component), began
		}
	}
	waited, accepted := e.anyWaits(), false
	_, began, tries := e.whenFinished(confirmed, func(frontier *record.Frontier) (result record.Result) {
		result, accepted = e.submit(&record.Deploy{Program: deploy.Program, Discard: confirmed}, frontier)
		return result
	})
	if e.trace("the deploy", "is accepted:", accepted, "after", tries, "tries"); !accepted {
		e.tally["deploys that asked"]++
		return
	}
	if deploy.DryRun = dryRun; tries > 1 {
		deploy.Began = cmp.Or(deploy.Began, began)
	}
	e.editions, e.deploys, e.deployed = append(e.editions, next), append(e.deploys, deploy), deploy.Program
	for _, c := range e.deployed.Components {
		if slices.Contains(next.Inputs[len(present.Inputs):], order.FirstName(c.Name)) {
			e.openSender(c.Name)
		}
	}
	e.await("the senders to open", settleLimit, func() bool { return len(e.inputs) == len(next.Inputs) })
	e.text += fmt.Sprintf("after %q at %v:\n%s", edits, e.now, next)
	if e.tally["deploys"]++; waited {
		e.tally["deploys while values waited"]++
		for _, edit := range edits {
			e.tally["while values waited: "+edit]++
		}
	}
}

func (e *editing) anyWaits() bool {
	traffic := e.askCurrent(body.Question{Traffic: true}, nil).Traffic
	for _, c := range e.deployed.Components {
		if flow := traffic[c.Name]; flow.Waiting > 0 || flow.Unacknowledged > 0 && c.Kind != "output" {
			return true
		}
	}
	return false
}

// whenFinished repeats an attempt as a host does. began is no later than its first try.
func (e *editing) whenFinished(confirmed []string, attempt func(*record.Frontier) record.Result) (_ []record.Change, began view.Noted, count int) {
	member := e.usefulHost().member
	began = view.Noted{At: member.Time().UnixNano(), Epoch: member.View().Plan.Epoch}
	for tries := (preview.Tries{Confirmed: confirmed}); ; {
		at := e.now
		outcome := attempt(tries.Frontier)
		pause, again := tries.Again(outcome, e.now-at)
		if count++; !again {
			return outcome.Changes, began, count
		}
		e.wait(pause)
	}
}

// asOwner makes a request until it has a verdict. No two are ever under way, so none takes effect after a refusal.
func (e *editing) asOwner(frontier *record.Frontier, request func(m *body.Member, by *body.Caller, done func(*body.Error))) *body.Error {
	for deadline := e.now + settleLimit; e.now < deadline; e.wait(100 * ms) {
		p, answered := e.usefulHost(), false
		var failure *body.Error
		by := &body.Caller{Credential: view.Credential{Key: p.key}, Frontier: frontier}
		p.do(func() { request(p.member, by, func(err *body.Error) { failure, answered = err, true }) })
		if e.run(func() bool { return answered || p.dead }); answered && (failure == nil || failure.Code == body.Rejected) {
			return failure
		}
	}
	e.must(fmt.Errorf("stuck: the owner had no verdict for %v", settleLimit))
	return nil
}

func (e *editing) askCurrent(question body.Question, frontier *record.Frontier) (answer body.Answer) {
	question.Current = true
	if err := e.asOwner(frontier, func(m *body.Member, by *body.Caller, done func(*body.Error)) {
		m.AskFor(by, question, func(a body.Answer, err *body.Error) { answer = a; done(err) })
	}); err != nil {
		e.must(err)
	}
	return answer
}

func (e *editing) submit(deploy *record.Deploy, frontier *record.Frontier) (result record.Result, accepted bool) {
	err := e.asOwner(frontier, func(m *body.Member, by *body.Caller, done func(*body.Error)) {
		m.SubmitFor(by, record.Command{Deploy: deploy}, func(r record.Result, err *body.Error) { result = r; done(err) })
	})
	if err != nil && len(result.Changes) == 0 {
		e.must(err)
	}
	return result, err == nil
}

func (e *editing) judge() {
	founded, log := e.savedLog()
	e.judging = true
	calm := order.NewCalm(e.kinds, e.Sent, e.deploys, founded)
	calm.Tally = e.tally
	e.device.mu.Lock()
	defer e.device.mu.Unlock()
	err, given := e.device.mixed, e.device.given
	for _, at := range slices.Backward(log) {
		err = cmp.Or(err, calm.Apply(at.term, e.entries[at].data))
	}
	for name, values := range e.delivered {
		for seq := range uint64(len(values)) {
			given[name] = append(given[name], strconv.FormatInt(values[seq+1], 10))
		}
	}
	if err == nil {
		err = calm.Finish(given)
	}
	if err != nil {
		e.must(fmt.Errorf("order: %w", err))
	}
}
