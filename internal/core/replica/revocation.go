package replica

import (
	"math"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// Revocation is the height of the last record that ends a credential, among those that an earlier boot logged and this one
// has yet to apply, or else 0. Such a record may have been saved, so a View below that height may admit too much.
func (r *Replica) Revocation() uint64 {
	if r.revocation != 0 && (r.ledger == nil || r.Replayed()) {
		r.revocation = 0
	}
	return r.revocation
}

// findRevocation reads the log past the ledger. What it cannot read may end any credential.
func (r *Replica) findRevocation() (found uint64) {
	height := r.ledger.View.Height
	for next := r.ledger.Index + 1; next <= r.loaded; {
		entries, err := r.Storage.Log.Entries(next, r.loaded+1, offlineBatchBytes)
		if err != nil || len(entries) == 0 {
			return math.MaxUint64
		}
		next += uint64(len(entries))
		for _, entry := range entries {
			if pb.EntryType(entry.Type) == pb.EntryConfChangeV2 {
				entry.Data = reconfigurationEntry(entry.Data)
			}
			commands, err := chainRecords(entry.Data)
			if err != nil {
				return math.MaxUint64
			}
			for _, command := range commands {
				if height++; command.End != nil || command.Retire != nil {
					found = height
				}
			}
		}
	}
	return found
}

// chainRecords returns the commands in an entry that continue the chain.
func chainRecords(entry []byte) (commands []record.Command, _ error) {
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
