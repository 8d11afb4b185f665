package replica

import (
	"math"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// mostRevocations bounds the list that a greeting carries.
const mostRevocations = 32

// Revocations are records that end credentials, and may have been saved. A View below Height may admit too much.
type Revocations struct {
	// Height is that of the last, or 0.
	Height uint64
	// Listed has them all as JSON, for judge.Outlasts. It is empty if they are too many, or cannot be read.
	Listed string
	// upTo is where the log ended when it was read.
	upTo Position
}

// Revocations returns those among the unapplied entries that an earlier boot logged, or that ReadRevocations has read.
func (r *Replica) Revocations() Revocations {
	if r.revocations.Height != 0 && (r.ledger == nil || r.ledger.Index >= min(r.revocations.upTo.Index, r.log.last())) {
		r.revocations = Revocations{upTo: r.revocations.upTo}
	}
	return r.revocations
}

// ReadRevocations adds those that this boot has logged. Their leader may have saved them, and gone before it could say so.
func (r *Replica) ReadRevocations() {
	switch {
	case r.Ledger() == nil || r.revocations.upTo == r.Last():
	case len(r.writes) > 0: // The log cannot be read until it is at rest.
		r.revocations = Revocations{Height: math.MaxUint64, upTo: Position{Index: r.log.last()}}
	default:
		r.revocations = r.findRevocations()
	}
}

// findRevocations reads the log past the ledger. What it cannot read may end any credential.
func (r *Replica) findRevocations() (found Revocations) {
	var list []judge.Revocation
	height, last := r.ledger.View.Height, r.Last()
	found.upTo = last
	for next := r.ledger.Index + 1; next <= last.Index; {
		entries, err := r.Storage.Log.Entries(next, last.Index+1, offlineBatchBytes)
		if err != nil || len(entries) == 0 {
			return Revocations{Height: math.MaxUint64, upTo: last}
		}
		next += uint64(len(entries))
		for _, entry := range entries {
			commands, err := chainRecords(pb.EntryType(entry.Type), entry.Data)
			if err != nil {
				return Revocations{Height: math.MaxUint64, upTo: last}
			}
			for _, command := range commands {
				if height++; revokes(command) {
					found.Height, list = height, append(list, judge.Revocation{End: command.End, Retire: command.Retire})
				}
			}
		}
	}
	if len(list) > 0 && len(list) <= mostRevocations {
		found.Listed = string(wire.MustJSON(list))
	}
	return found
}

func revokes(c record.Command) bool { return c.End != nil || c.Retire != nil }

// chainRecords returns the commands in an entry that continue the chain.
func chainRecords(kind pb.EntryType, entry []byte) (commands []record.Command, _ error) {
	if kind == pb.EntryConfChangeV2 {
		entry = reconfigurationEntry(entry)
	}
	if len(entry) == 0 {
		return nil, nil
	}
	if unpacked, err := record.UnpackEntry(entry); err != nil {
		return nil, err
	} else if unpacked != nil {
		entry = unpacked
	}
	_, _, records := record.ReadEntry(entry)
	for rec := range records {
		if command, _, beside, err := judge.ReadCommand(rec); err == nil && command.Continues() {
			if command.Update != nil {
				command.Update = judge.WithSeals(*command.Update, beside)
			}
			commands = append(commands, command)
		}
	}
	return commands, nil
}
