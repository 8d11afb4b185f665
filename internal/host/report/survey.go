package report

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

const (
	// SurveyLife is how long one survey serves everybody. Strangers can ask for health, and must
	// not be able to keep the loops busy.
	SurveyLife = time.Second
	// SurveyPatience is how long the Bodies' loops have to answer.
	SurveyPatience = 2 * time.Second
)

// Surveyor keeps the latest survey.
type Surveyor struct {
	mu     sync.Mutex
	latest *api.Survey
	taken  time.Time
}

// Within returns a survey of the host that is no older than age. It keeps what it finds, so that no later report is older than one that has been given.
func (s *Surveyor) Within(h *host.Host, age time.Duration) *api.Survey {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.taken) >= age {
		s.latest = survey(h)
		s.taken = time.Now()
	}
	return s.latest
}

func survey(h *host.Host) *api.Survey {
	ctx, cancel := context.WithTimeout(context.Background(), SurveyPatience)
	defer cancel()
	bodies := h.Bodies()
	statuses := make([]body.Status, len(bodies))
	var asking sync.WaitGroup
	for i, b := range bodies {
		asking.Go(func() {
			var err error
			if statuses[i], err = access.MemberStatus(ctx, b); err != nil {
				statuses[i] = body.Status{View: b.View(), Reason: "the Body does not answer on this host"}
			}
		})
	}
	asking.Wait()

	health := h.Health()
	report := &api.Survey{Storage: health.Storage, Stuck: health.Stuck, Peers: health.Peers, PeersUp: health.PeersUp, Troubled: []api.TroubledBody{}}
	for i, status := range statuses {
		if !status.Removed {
			tally(report, status, bodies[i])
		}
	}
	report.Healthy = report.Storage == "" && report.Stuck == 0
	return report
}

func tally(report *api.Survey, s body.Status, b *host.Body) {
	plan, program := &s.View.Plan, b.Program()
	survives, _ := margin(s)
	report.Bodies++
	report.Epochs += plan.Epoch
	if s.Majority && s.Leader == s.Self.Member {
		report.Leading++
	}
	if s.Majority && survives == 0 {
		report.Fragile++
	}
	if s.CopyTotal > 0 {
		report.Copying++
	}
	for c := range plan.Placement {
		if on, ok := plan.HostOf(c); ok && on == s.Self {
			report.Components++
		}
	}
	// A sync that never returns fails nothing, so only the members that wait for it know.
	if strings.HasSuffix(s.Disk, "stalled") {
		report.Storage = cmp.Or(report.Storage, "the disk has stalled")
	}
	list := troubles(s, b, program)
	if len(list) == 0 {
		return
	}
	trouble := api.TroubledBody{Body: s.View.Body.String(), Troubles: list, Majority: s.Majority, Reason: s.Reason, Disk: s.Disk, Refused: map[string]int{}}
	if program != nil {
		trouble.Program = program.Name
	}
	if !s.Majority {
		trouble.Advice = list[0].Advice
	}
	for _, refusal := range Refusals(s, program) {
		trouble.Refused[refusal.Reason] += len(refusal.Components)
	}
	report.Troubled = append(report.Troubled, trouble)
}

// Outline is Status without a line for each component, so its cost does not grow with it. Only withStops does it ask the leader.
func Outline(ctx context.Context, b *host.Body, withStops bool) (*api.Status, error) {
	status, err := access.MemberStatus(ctx, b)
	if err != nil {
		return nil, err
	}
	outline := Describe(status, b, nil)
	outline.Troubles = troubles(status, b, b.Program())
	if withStops {
		explainStops(ctx, outline, status, b)
	}
	return outline, nil
}
