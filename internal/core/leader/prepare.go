package leader

import (
	"runtime"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/query"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
)

// Nothing runs from a deploy's record until the hosts have built its program. So they build it first, while the old
// one goes on, and the leader decodes it apart from the loop. See journal/deploy-pause.md.

// preparePatience is the longest that a deploy waits for a slow host, whose components then pause until it is done.
const preparePatience = 2 * time.Second

// preparation is a deploy's, before it enters the log.
type preparation struct {
	leader *Leader
	// deploy is nil until it is encoded. Its graph, if it has one, stays known to graph.Decode while it is held here.
	deploy *record.Deploy
	graph  *graph.Graph
	// number is 0 until the members have been told, and until is when they are no longer awaited.
	number uint64
	told   []*streamServer
	until  time.Duration
}

func (p *preparation) encode(plain *record.Deploy) {
	var encoded *record.Deploy
	var decoded *graph.Graph
	p.leader.member.Env.Go(func() {
		encoded = plain.Encoded()
		decoded, _ = graph.Decode(encoded.StoredProgram()) // The verdict says what is wrong with it.
	}, func() { p.deploy, p.graph = encoded, decoded })
}

// prepare has a pending deploy wait for its preparation.
func (l *Leader) prepare(waiting *pending, command *record.Command) {
	p, enter := &preparation{leader: l}, waiting.enter
	p.encode(command.Deploy)
	waiting.ready, waiting.enter = p.isReady, func() {
		command.Deploy = p.deploy
		enter()
		p.end()
	}
}

func (p *preparation) isReady() bool {
	l := p.leader
	if p.deploy == nil {
		return false
	}
	if p.number == 0 {
		p.tell()
	}
	return !slices.ContainsFunc(p.told, func(link *streamServer) bool {
		return !link.closed && link.prepared < p.number && l.speculative.View.Plan.Employs(link.host)
	}) || l.member.Due(p.until)
}

func (p *preparation) tell() {
	l := p.leader
	l.preparations++
	p.number, p.until = l.preparations, l.member.Now+preparePatience
	if v := l.speculative.View; p.graph == nil || p.graph.Hash == v.Program || v.Program.IsZero() {
		return
	}
	for _, link := range l.servers {
		if link.greeted && !link.remote {
			link.Put(msg.DownPrepare, p.number, p.deploy.StoredProgram())
			p.told = append(p.told, link)
		}
	}
}

// end lets the members forget a program that was refused.
func (p *preparation) end() {
	for _, link := range p.told {
		if l := p.leader; !link.closed && l.speculative.View.Program != p.graph.Hash && l.preparations == p.number {
			link.Put(msg.DownPrepare, p.number, nil)
		}
	}
}

// answerPreview is answerAsLeader for a question with a program, which is first decoded apart from the loop.
func (link *streamServer) answerPreview(operation uint64, question query.Question) {
	l, by := link.leader, link.caller
	p := &preparation{leader: l}
	p.encode(&record.Deploy{Program: question.Preview})
	link.await(pending{ready: func() bool { return p.deploy != nil }, enter: func() {
		link.answerAsLeader(operation, func() msg.Reply {
			defer runtime.KeepAlive(p)
			reply := l.answer(question)
			if answer := reply.Answer; answer != nil {
				checked := preview.CheckPreview(l.present(), question.Preview, answer.Changes, l.deployFacts(by))
				answer.Changes, answer.Frontier = checked.Changes, checked.Frontier
			}
			return reply
		})
	}})
}

func (l *Leader) deployFacts(by *service.Caller) preview.Facts {
	facts := preview.Facts{Offers: l.offers(), Queued: l.queuedForInputs()}
	if by != nil {
		facts.Frontier = by.Frontier
	}
	return facts
}
