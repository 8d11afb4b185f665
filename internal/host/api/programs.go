package api

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

func describeVersion(kept ledger.Version) api.Version {
	version := api.Version{Version: kept.Hash.Short(), Filename: kept.Name}
	if kept.Replaced != 0 {
		version.Replaced = time.Unix(0, kept.Replaced).UTC()
	}
	return version
}

func versions(r *Request) (any, error) {
	answer, err := access.Ask(r.Context(), r.Body, body.Question{Versions: true})
	report := api.Versions{Versions: []api.Version{}, Stale: answer.Own}
	for _, kept := range answer.Versions {
		report.Versions = append(report.Versions, describeVersion(kept))
	}
	return report, err
}

func findVersion(kept []ledger.Version, name string) (ledger.Version, error) {
	switch {
	case len(kept) == 0:
		return ledger.Version{}, api.Errorf(body.Rejected, "the Body has no program; deploy one first")
	case name == api.Running:
		return kept[0], nil
	case name == api.Previous && len(kept) == 1:
		return ledger.Version{}, api.Errorf(body.Rejected, "the Body keeps no earlier program")
	case name == api.Previous:
		return kept[1], nil
	}
	kept = slices.DeleteFunc(kept, func(v ledger.Version) bool { return !strings.HasPrefix(v.Hash.String(), name) })
	if len(kept) != 1 {
		return ledger.Version{}, api.Errorf(body.Rejected, "%d of the programs that the Body keeps start with %.70q; `bodyline program --list` shows them", len(kept), name)
	}
	return kept[0], nil
}

func keptProgram(r *Request, name string) (*api.Program, error) {
	kept, stale, err := keptVersion(r, name)
	if err != nil {
		return nil, err
	}
	return textOf(r, kept, stale)
}

func keptVersion(r *Request, name string) (kept ledger.Version, stale bool, err error) {
	// A rollback builds on the answer. The barrier shows that the leader who gives it has not been deposed.
	if name == api.Previous {
		if _, err := access.Submit(r.Context(), r.Body, record.Command{Barrier: &struct{}{}}); err != nil {
			return kept, false, access.WithDoubt(err, false)
		}
	}
	answer, err := access.Ask(r.Context(), r.Body, body.Question{Versions: true, Current: name == api.Previous})
	if err != nil {
		return kept, false, err
	}
	if kept, err = findVersion(answer.Versions, name); err != nil && answer.Own {
		err = api.Errorf(body.Unavailable, "this host reaches no majority, and as far as it knows: %v", err)
	}
	return kept, answer.Own, err
}

func textOf(r *Request, kept ledger.Version, stale bool) (*api.Program, error) {
	program := &api.Program{Version: describeVersion(kept), Stale: stale}
	return program, readKept(r.Context(), r.Body, kept.Hash, program)
}

func readKept(ctx context.Context, b *host.Body, hash ident.Hash, into any) error {
	answer, err := access.Ask(ctx, b, body.Question{Program: hash})
	if err != nil {
		return err
	} else if len(answer.Program) == 0 {
		return api.Errorf(body.Rejected, "the Body no longer keeps the program %s", hash.Short())
	}
	return json.Unmarshal(answer.Program, into)
}

// lineageOf says what the deploys up to the running program have done to a kept one. Those before
// format 3 left no record, and are retraced from their programs.
func lineageOf(r *Request, hash, running ident.Hash) (*shape.Lineage, error) {
	var since [][]shape.Component
	for {
		answer, err := access.Ask(r.Context(), r.Body, body.Question{Lineage: hash, Versions: true, Current: true})
		if err != nil {
			return nil, err
		} else if answer.LookedAt != running {
			return nil, api.Errorf(body.Rejected, "%s", record.ErrOvertaken.Reason)
		} else if answer.Lineage != nil && since == nil {
			return answer.Lineage, nil
		}
		var kept shape.Program
		if err := readKept(r.Context(), r.Body, hash, &kept); err != nil {
			return nil, err
		}
		if since = append(since, kept.Components); answer.Lineage != nil {
			return handover.Retrace(since, answer.Lineage), nil
		}
		age := slices.IndexFunc(answer.Versions, func(v ledger.Version) bool { return v.Hash == hash })
		hash = answer.Versions[max(age-1, 0)].Hash
	}
}

func programText(r *Request) (any, error) { return keptProgram(r, r.PathValue("version")) }
