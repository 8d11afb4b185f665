package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// Verify checks that history starts with the record that names the Body, and that each later
// record follows the one before it, apart from the one fold after the first.
func Verify(body ident.Body, history []Link) error {
	if len(history) == 0 || history[0].Height != 1 || history[0].Hash != body {
		return errors.New("the history does not start with this Body's first record")
	}
	for i, link := range history {
		var command Command
		if ident.Sum(link.Record) != link.Hash || json.Unmarshal(link.Record, &command) != nil {
			return fmt.Errorf("record %d does not match its hash", link.Height)
		}
		folded := i == 1 && link.Height > 2
		if i > 0 && !folded && (link.Height != history[i-1].Height+1 || command.Prev != history[i-1].Hash) {
			return fmt.Errorf("record %d does not follow record %d", link.Height, history[i-1].Height)
		}
	}
	return nil
}

// Newest folds a history further, to its first record and about maxBytes of the latest.
func Newest(history []Link, maxBytes int) []Link {
	for i := len(history) - 1; i > 0; i-- {
		if maxBytes -= len(history[i].Record); maxBytes < 0 && i < len(history)-1 {
			return slices.Delete(history, 1, i+1)
		}
	}
	return history
}

// Link is one record of the continuity chain. Hash is the SHA-256 of Record, which is a
// Command in JSON whose Prev is the Hash before. The first Hash is the Body's identity.
type Link struct {
	Height uint64     `json:"height"`
	Time   int64      `json:"time"`
	Hash   ident.Hash `json:"hash"`
	Record []byte     `json:"record"`
}
