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
}

// Revocations returns those among the entries that an earlier boot logged and this one has yet to apply.
func (r *Replica) Revocations() Revocations {
	if r.revocations.Height != 0 && (r.ledger == nil || r.Replayed()) {
		r.revocations = Revocations{}
	}
	return r.revocations
}

// findRevocations reads the log past the ledger. What it cannot read may end any credential.
func (r *Replica) findRevocations() (found Revocations) {
	var list []judge.Revocation
	height := r.ledger.View.Height
	for next := r.ledger.Index + 1; next <= r.loaded; {
		entries, err := r.Storage.Log.Entries(next, r.loaded+1, offlineBatchBytes)
		if err != nil || len(entries) == 0 {
			return Revocations{Height: math.MaxUint64}
		}
		next += uint64(len(entries))
		for _, entry := range entries {
			commands, err := chainRecords(pb.EntryType(entry.Type), entry.Data)
			if err != nil {
				return Revocations{Height: math.MaxUint64}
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
		if command, _, _, err := judge.ReadCommand(rec); err == nil && command.Continues() {
			commands = append(commands, command)
		}
	}
	return commands, nil
}
