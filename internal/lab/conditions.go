package lab

import (
	"encoding/json"
	"errors"
	"os"
)

// ConditionsFile is where the lab keeps the conditions of the host whose folder is dir.
func ConditionsFile(dir string) string { return dir + ".json" }

// WriteConditions replaces that file whole, since the host may be reading it.
func WriteConditions(dir string, conditions any) error {
	text, err := json.Marshal(conditions)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(dir+".tmp", text, 0o600), os.Rename(dir+".tmp", ConditionsFile(dir)))
}
