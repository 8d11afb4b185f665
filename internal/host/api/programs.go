package api

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ledger"
)

func describeVersion(kept ledger.Version) protocol.Version {
	version := protocol.Version{Version: kept.Hash.Short(), Filename: kept.Name}
	if kept.Replaced != 0 {
		version.Replaced = time.Unix(0, kept.Replaced).UTC()
	}
	return version
}

func versions(r *Request) (any, error) {
	answer, err := ask(r.Context(), r.Body, body.Question{Versions: true})
	report := protocol.Versions{Versions: []protocol.Version{}}
	for _, kept := range answer.Versions {
		report.Versions = append(report.Versions, describeVersion(kept))
	}
	return report, err
}

func findVersion(kept []ledger.Version, name string) (ledger.Version, error) {
	switch {
	case len(kept) == 0:
		return ledger.Version{}, protocol.Errorf(body.Rejected, "the Body has no program; deploy one first")
	case name == protocol.Running:
		return kept[0], nil
	case name == protocol.Previous && len(kept) == 1:
		return ledger.Version{}, protocol.Errorf(body.Rejected, "the Body keeps no earlier program")
	case name == protocol.Previous:
		return kept[1], nil
	}
	kept = slices.DeleteFunc(kept, func(v ledger.Version) bool { return !strings.HasPrefix(v.Hash.String(), name) })
	if len(kept) != 1 {
		return ledger.Version{}, protocol.Errorf(body.Rejected, "%d of the programs that the Body keeps start with %.70q; `bodyline program --list` shows them", len(kept), name)
	}
	return kept[0], nil
}

func keptProgram(r *Request, name string) (*protocol.Program, error) {
	answer, err := ask(r.Context(), r.Body, body.Question{Versions: true})
	if err != nil {
		return nil, err
	}
	kept, err := findVersion(answer.Versions, name)
	if err != nil {
		return nil, err
	}
	if answer, err = ask(r.Context(), r.Body, body.Question{Program: kept.Hash}); err != nil {
		return nil, err
	} else if len(answer.Program) == 0 {
		return nil, protocol.Errorf(body.Rejected, "the Body no longer keeps the program %s", kept.Hash.Short())
	}
	program := &protocol.Program{Version: describeVersion(kept)}
	return program, json.Unmarshal(answer.Program, program)
}

func programText(r *Request) (any, error) { return keptProgram(r, r.PathValue("version")) }
