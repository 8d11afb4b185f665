package api

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"maps"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/limits"
	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/screen"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/stream"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

const maxDeployBytes = 48 << 20

// previewed is the program of the last dry run, which the deploy that follows need not check again.
type previewed struct {
	request api.DeployRequest
	dialect program.Dialect
	checked *shape.Program
}

func (p *previewed) is(request api.DeployRequest, dialect program.Dialect) bool {
	return p != nil && p.dialect == dialect && p.request.Filename == request.Filename &&
		p.request.Source == request.Source && maps.EqualFunc(p.request.Files, request.Files, bytes.Equal)
}

func (s *Server) compile(ctx context.Context, request api.DeployRequest, dialect program.Dialect) (*shape.Program, error) {
	if last := s.previewed.Swap(nil); last.is(request, dialect) {
		return last.checked, nil
	}
	if err := s.intakes.Programs.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.intakes.Programs.Release(1)
	checked, err := dialect.Compile(cmp.Or(request.Filename, "program.hcl"), []byte(request.Source), s.registry, program.Among(request.Files))
	if err != nil {
		return nil, api.Errorf(api.Invalid, "%v", err)
	}
	if request.DryRun {
		s.previewed.Store(&previewed{request, dialect, checked})
	}
	return checked, nil
}

func (s *Server) deploy(r *Request) (any, error) {
	if r.ContentLength < 0 || r.ContentLength > protocol.LargeBytes {
		done, err := r.intake.AwaitLine(r.Context(), requestTimeout)
		if err != nil {
			return nil, err
		}
		defer done()
		r.Request.Body = io.NopCloser(stream.DuringTurn(r.Request.Body, r.cutReading))
	}
	var request api.DeployRequest
	if err := r.decodeUpTo(maxDeployBytes, &request); err != nil {
		return nil, err
	}
	if request.DryRun {
		return s.deployRequest(r, request)
	}
	return r.change(func(r *Request) (any, error) { return s.deployRequest(r, request) })
}

func (s *Server) deployRequest(r *Request, request api.DeployRequest) (*api.Deployment, error) {
	if request.Version == "" {
		return s.deployText(r, request, true, ident.Hash{})
	}
	if request.Source != "" {
		return nil, api.Errorf(api.Invalid, "give source or version, not both")
	}
	version, stale, err := keptVersion(r, request.Version)
	if err != nil {
		return nil, err
	}
	kept, err := textOf(r, version, stale)
	if err != nil {
		return nil, err
	}
	request.Filename, request.Source, request.Files = kept.Filename, kept.Source, kept.Files
	return s.deployText(r, request, kept.AsWritten, version.Hash)
}

// deployText deploys a program, which in a rollback is the kept one named back. It starts again if this host's program turns out to be behind.
func (s *Server) deployText(r *Request, request api.DeployRequest, asWritten bool, back ident.Hash) (*api.Deployment, error) {
	if err := checkShare(r, request); err != nil {
		return nil, err
	}
	// Every member must be able to build the program, so its language is the Body's version, and not this build's.
	dialect := program.Dialect{Language: max(r.Body.View().Version, version.Oldest), AsWritten: asWritten, Kept: !back.IsZero()}
	checked, err := s.compile(r.Context(), request, dialect)
	if err == nil {
		err = checkQuotas(r.Body.View(), checked)
	}
	if err != nil {
		return nil, err
	}
	for {
		var report *api.Deployment
		if checked, err = s.withEdit(r, *checked, back); err == nil {
			err = checkReplaces(request.Replaces, checked.Edit.From)
		}
		if err == nil {
			report, err = deployChecked(r, checked, request)
		}
		if err == nil || checked == nil || access.AsFailure(err).Reason != record.ErrOvertaken.Reason {
			return report, err
		}
		ctx, cancel := context.WithTimeout(r.Context(), access.CatchUp)
		late := access.UntilBuilt(ctx, r.Body, func() bool { return r.Body.View().Program != checked.Edit.From })
		if cancel(); late != nil {
			return nil, err
		}
	}
}

// checkShare refuses a program that, with those kept for a rollback, would not leave the values their part of what a holder allows the Body.
func checkShare(r *Request, request api.DeployRequest) error {
	size := int64(len(request.Source))
	for _, file := range request.Files {
		size += int64(len(file))
	}
	least := r.Body.View().LeastShare()
	if least == nil {
		return nil
	}
	room, mostKept := limits.ForPrograms(least.DiskShare), least.DiskShare/ledger.ProgramShare
	if size+mostKept > room {
		answer, err := access.Ask(r.Context(), r.Body, body.Question{Versions: true})
		if err != nil {
			return err
		}
		for _, kept := range answer.Versions {
			if mostKept -= int64(kept.Bytes); mostKept >= 0 {
				room -= int64(kept.Bytes)
			}
		}
	}
	if size > room {
		return api.Errorf(body.Rejected, "the program takes %s, and the Body may store %s (`bodyline allow disk` on %s), of which values and earlier programs leave it %s",
			humanize.IBytes(uint64(size)), humanize.IBytes(uint64(least.DiskShare)), least.Name, humanize.IBytes(uint64(room)))
	}
	return nil
}

// withEdit adds to a program what becomes of the state of the deployed one. It returns the program
// also if it finds that another has been deployed since.
func (s *Server) withEdit(r *Request, next shape.Program, back ident.Hash) (*shape.Program, error) {
	if next.Edit = new(shape.Edit); r.Body.View().Program.IsZero() {
		return &next, nil
	}
	running, err := access.Deployed(r.Context(), r.Body)
	if err != nil {
		return nil, err
	}
	from := program.Deployed{Components: running.Components, Instances: running.Instances}
	if next.Edit.From = running.Hash; !back.IsZero() {
		if from.Since, err = lineageOf(r, back, running.Hash); err != nil {
			return &next, err
		}
	}
	if names := from.Changers(&next); len(names) > 0 {
		answer, err := access.Ask(r.Context(), r.Body, body.Question{Bookmarks: names, Current: true})
		if err != nil {
			return nil, err
		}
		from.Bookmarks = answer.Bookmarks
	}
	if err := s.intakes.Programs.Acquire(r.Context(), 1); err != nil {
		return nil, err
	}
	defer s.intakes.Programs.Release(1)
	if next.Edit, err = from.Edit(&next, s.registry, !back.IsZero()); err != nil {
		return nil, api.Errorf(api.Invalid, "%v", err)
	}
	next.Edit.From = running.Hash
	return &next, nil
}

// whenFinished repeats an attempt while the old program may yet finish values that it lists, and returns the last.
func whenFinished(ctx context.Context, confirmed []string, attempt func(context.Context) (record.Result, error)) ([]record.Change, error) {
	for tries, asking := (preview.Tries{Confirmed: confirmed}), ctx; ; {
		began := time.Now()
		outcome, err := attempt(asking)
		pause, again := tries.Again(outcome, time.Since(began))
		if !again {
			return outcome.Changes, err
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return outcome.Changes, err
		}
		caller := *access.CallerOf(ctx)
		caller.Frontier = tries.Frontier
		asking = access.WithCaller(ctx, &caller)
	}
}

func deployChecked(r *Request, checked *shape.Program, request api.DeployRequest) (*api.Deployment, error) {
	if request.DryRun {
		changes, err := whenFinished(r.Context(), nil, func(ctx context.Context) (record.Result, error) {
			answer, err := access.Ask(ctx, r.Body, body.Question{Preview: checked, Current: true})
			return record.Result{Changes: answer.Changes, Frontier: answer.Frontier}, err
		})
		return deployment(r.Body.View(), checked, changes), err
	}
	changes, err := whenFinished(r.Context(), request.Discard, func(ctx context.Context) (record.Result, error) {
		return access.Submit(ctx, r.Body, record.Command{Deploy: &record.Deploy{Program: checked, Discard: request.Discard}})
	})
	report := deployment(r.Body.View(), checked, changes)
	if err != nil {
		if failure := access.AsFailure(err); failure.Code == body.Rejected && len(report.Discarding()) > 0 {
			return nil, api.Errorf(api.Unconfirmed, "%s", failure.Reason)
		}
		return nil, err
	}
	// Whatever the caller does next through this host should meet the new program, placed.
	ctx, cancel := context.WithTimeout(r.Context(), access.CatchUp)
	defer cancel()
	hash := ident.Sum(graph.EncodeProgram(checked))
	_ = access.UntilBuilt(ctx, r.Body, func() bool {
		built := r.Body.Program()
		return r.Body.View().Plan.Program == hash && built != nil && built.Hash == hash
	})
	report.Deployed = true
	return report, nil
}

func deployment(v *view.View, checked *shape.Program, changes []record.Change) *api.Deployment {
	report := &api.Deployment{Kept: []string{}, Changes: append([]record.Change{}, changes...), Strangers: screen.Strangers(v, checked)}
	changed := map[string]bool{}
	for _, change := range changes {
		changed[change.Name()] = change.Action != "removed"
	}
	for _, c := range checked.Components {
		if !changed[c.Name] {
			report.Kept = append(report.Kept, c.Name)
		}
	}
	return report
}
