package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host/backup"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

const (
	maxDeployBytes = 48 << 20
	minLimitBytes  = 1 << 20
)

func (s *Server) compile(ctx context.Context, request protocol.DeployRequest) (*shape.Program, error) {
	if err := s.intake.programs.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.intake.programs.Release(1)
	checked, err := program.Compile(cmp.Or(request.Filename, "program.hcl"), []byte(request.Source), s.registry, program.Among(request.Files))
	if err != nil {
		return nil, protocol.Errorf(protocol.Invalid, "%v", err)
	}
	return checked, nil
}

func (s *Server) deploy(r *Request) (any, error) {
	if r.ContentLength < 0 || r.ContentLength > protocol.LargeBytes {
		done, err := takeTurn(r.Context(), r.intake.lines, 1, nil)
		if err != nil {
			return nil, err
		}
		defer done()
	}
	var request protocol.DeployRequest
	if err := r.decodeUpTo(maxDeployBytes, &request); err != nil {
		return nil, err
	}
	checked, err := s.compile(r.Context(), request)
	if err != nil {
		return nil, err
	}
	if request.DryRun {
		answer, err := ask(r.Context(), r.Body, body.Question{Preview: checked})
		return deployment(checked, answer.Changes), err
	}
	result, err := submit(r.Context(), r.Body, ledger.Command{Deploy: &ledger.Deploy{Program: checked, Discard: request.Discard}})
	report := deployment(checked, result.Changes)
	if err != nil {
		if failure := asFailure(err); failure.Code == body.Rejected && len(report.Discarding()) > 0 {
			return nil, protocol.Errorf(protocol.Unconfirmed, "%s", failure.Reason)
		}
		return nil, err
	}
	// Whatever the caller does next through this host should meet the new program, placed.
	ctx, cancel := context.WithTimeout(r.Context(), catchUp)
	defer cancel()
	hash := ident.Sum(ledger.EncodeProgram(checked))
	_ = untilBuilt(ctx, r.Body, func() bool {
		built := r.Body.Program()
		return r.Body.View().Plan.Program == hash && built != nil && built.Hash == hash
	})
	report.Deployed = true
	return report, nil
}

func deployment(checked *shape.Program, changes []ledger.Change) *protocol.Deployment {
	report := &protocol.Deployment{Kept: []string{}, Changes: append([]ledger.Change{}, changes...)}
	changed := map[string]bool{}
	for _, change := range changes {
		changed[change.Component] = true
	}
	for _, c := range checked.Components {
		if !changed[c.Name] {
			report.Kept = append(report.Kept, c.Name)
		}
	}
	return report
}

func settle(r *Request) (any, error) {
	var settlement protocol.Settlement
	if err := r.Decode(&settlement); err != nil {
		return nil, err
	}
	settlement.Last = cmp.Or(settlement.Last, settlement.First)
	answer, err := ask(r.Context(), r.Body, body.Question{Losses: true})
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(answer.Doubts, func(d ledger.Doubt) bool {
		return d.Component == settlement.Component && settlement.First <= d.Seq && d.Seq <= settlement.Last
	}) {
		return nil, protocol.Errorf(body.Rejected, "%s has no such value in doubt; `bodyline losses` lists them", settlement.Component)
	}
	_, err = submit(r.Context(), r.Body, ledger.Command{Settle: &settlement})
	return done, err
}

func present(s ledger.Settings) protocol.Settings {
	return protocol.Settings{LimitBytes: cmp.Or(s.LimitBytes, ledger.DefaultLimitBytes), StrictRollCall: s.StrictRollCall}
}

func settings(r *Request) (any, error) { return present(r.Body.View().Settings), nil }

func set(r *Request) (any, error) {
	var change protocol.SettingsChange
	if err := r.Decode(&change); err != nil {
		return nil, err
	}
	next := r.Body.View().Settings
	if change.LimitBytes != nil {
		if next.LimitBytes = *change.LimitBytes; next.LimitBytes < minLimitBytes {
			return nil, protocol.Errorf(body.Rejected, "the limit must be at least 1 MiB")
		}
	}
	if change.StrictRollCall != nil {
		next.StrictRollCall = *change.StrictRollCall
	}
	return present(next), save(r.Context(), r.Body, ledger.Command{Settings: &next}, func(v *ledger.View) bool { return v.Settings == next })
}

func writeBackup(r *Request) (any, error) {
	if view := r.Body.View(); !slices.ContainsFunc(view.Members, func(m ledger.Member) bool { return m.Key == r.Grant.here && m.Seat != 0 }) {
		return nil, protocol.Errorf(body.Unavailable, "this host keeps no copy of the Body; ask a holder")
	}
	// The image must be closed, so it is waited for even if the caller goes.
	image, err := onLoop(context.WithoutCancel(r.Context()), r.Body, (*body.Member).Backup)
	if err != nil {
		return nil, err
	}
	defer image.Close()
	ctx, cancel := r.Grant.While(r.Context())
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = http.NewResponseController(r.Writer).SetWriteDeadline(time.Now()) })()
	setType(r.Writer, "application/octet-stream")
	if backup.Write(r.Writer, image) != nil {
		panic(http.ErrAbortHandler) // The caller must not take what it has for a whole file.
	}
	return nil, nil
}
