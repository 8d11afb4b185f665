package coop

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/durable"
)

const inventoryFile = "inventory.json"

// inventory holds what a job needs to know of those that no longer answer.
type inventory struct {
	Hosts  map[ident.Key][]string `json:"hosts"`
	Bodies map[string]api.Summary `json:"bodies"`
	// Names gives the name under which each Body enrolled, as the co-op's holder last said.
	Names map[string]string `json:"names,omitempty"`
	// Texts gives the program that each Body was last sent, or seen to take up.
	Texts map[string]string `json:"texts"`
	// Own gives the texts that each Body was sent, oldest first, from the last that it is known to have run.
	Own map[string][]string `json:"own,omitempty"`
	// Unsoaked has the Bodies that were sent a program, and have not been watched for a whole soak since.
	Unsoaked map[string]bool `json:"unsoaked,omitempty"`
	// Leaving gives the host that each unfinished Swap meant, whose name may be gone by now.
	Leaving map[string]ident.Key `json:"leaving"`
	// Small lists, for each such Swap, the Bodies that had under three copies before its heir came.
	Small map[string][]string `json:"small,omitempty"`
	// Ended has the Bodies that were forgotten. A member that is left does not bring one back, unless it has a majority.
	Ended map[string]bool `json:"ended"`
}

func (o *Operator) recall() (inventory, error) {
	known := inventory{
		Hosts: map[ident.Key][]string{}, Bodies: map[string]api.Summary{}, Texts: map[string]string{}, Unsoaked: map[string]bool{},
		Leaving: map[string]ident.Key{}, Small: map[string][]string{}, Ended: map[string]bool{}, Own: map[string][]string{},
	}
	path := filepath.Join(o.dir, inventoryFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return known, nil
	} else if err != nil {
		return known, err
	}
	if err := json.Unmarshal(text, &known); err != nil {
		return known, fmt.Errorf("%s: %w", path, err)
	}
	return known, nil
}

// note edits the inventory as it is now. The commands that share a folder take turns.
func (o *Operator) note(edit func(*inventory)) error {
	folder, err := durable.LockFolder(o.dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	known, err := o.recall()
	if err != nil {
		return err
	}
	edit(&known)
	text, err := json.Marshal(known)
	if err != nil {
		return err
	}
	return write(filepath.Join(o.dir, inventoryFile), text)
}

// Forget drops the selected Bodies that have ended, or that no longer admit this operator, and counts them.
// It still knows which programs it gave them, since a Body that is recovered from one runs the same.
func (o *Operator) Forget(ctx context.Context, selection Selection) (int, error) {
	bodies, err := o.Survey(ctx, selection)
	if err != nil {
		return 0, err
	}
	bodies = slices.DeleteFunc(bodies, Body.current)
	return len(bodies), o.note(func(known *inventory) {
		for _, b := range bodies {
			delete(known.Bodies, b.Body)
			delete(known.Texts, b.Body)
			delete(known.Unsoaked, b.Body)
			known.Ended[b.Body] = true
		}
	})
}
