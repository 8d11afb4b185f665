package history

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
)

// Link is one continuity record, with its SHA-256 in hexadecimal.
type Link struct {
	Height uint64
	Hash   string
	// Record is a JSON object whose "prev" is the hash of the record before.
	Record string
}

// Chain checks a host's copy of the continuity chain: its first record, and some later ones.
func (c *Checker) Chain(host, body string, links []Link) {
	for i, link := range links {
		var record struct{ Prev string }
		sum := sha256.Sum256([]byte(link.Record))
		switch {
		case json.Unmarshal([]byte(link.Record), &record) != nil || hex.EncodeToString(sum[:]) != link.Hash:
			c.Report(Fork, "%s has a record at height %d that does not match its hash", host, link.Height)
		case i == 0 && link.Hash != body:
			c.Report(Fork, "%s has a chain that starts with %s, not with the Body's identity", host, link.Hash)
		case i > 0 && link.Height == links[i-1].Height+1 && record.Prev != links[i-1].Hash:
			c.Report(Fork, "%s has a record at height %d that does not follow the one before", host, link.Height)
		}
		c.Record(host, link.Height, link.Hash)
	}
}
