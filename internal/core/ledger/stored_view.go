package ledger

import "encoding/json"

// StoredHeight returns the height of a checkpoint's view, given its first key, without the area, and that key's value.
func StoredHeight(key, value []byte) (height uint64, ok bool) {
	var stored storedMetadata
	if len(key) == 0 || key[0] != metadataKeys || json.Unmarshal(value, &stored) != nil || stored.Metadata == nil || stored.Metadata.View == nil {
		return 0, false
	}
	return stored.Metadata.View.Height, true
}
