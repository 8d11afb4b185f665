package hostdir

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
)

// IdentityFolder is inside a host's folder, and the others are inside IdentityFolder.
const (
	IdentityFolder = "identity"
	KeyFile        = "key.pem"
	SettingsFile   = "host.json"
	BodiesFolder   = "bodies"
)

// ReadText reads a file that a person may have saved, with or without a byte-order mark.
func ReadText(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	return bytes.TrimPrefix(data, []byte("\uFEFF")), err
}

// ReadJSON decodes such a file.
func ReadJSON(path string, value any) error {
	data, err := ReadText(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	return nil
}
