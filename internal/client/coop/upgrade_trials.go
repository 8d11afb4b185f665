package coop

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/durable"
)

// trialsFile lists the hosts that may be on trial. A host enters it before it is told to try, so that
// a later run can tell one that has fallen silent from one that was off all along.
const trialsFile = "trials.json"

type trial struct {
	Release string `json:"release"`
	Sleeps  bool   `json:"sleeps,omitempty"`
}

func readTrials(dir string) (map[ident.Key]trial, error) {
	trials, path := map[ident.Key]trial{}, filepath.Join(dir, trialsFile)
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &trials)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return trials, nil
}

// resume follows each poll until a majority of holders has answered one, and takes up the trials of the hosts that are silent.
// A trial that is not listed was begun elsewhere, and so may that of any silent host have been.
func (r *upgrading) resume(ctx context.Context) (err error) {
	if r.listed, err = readTrials(r.Dir); err != nil {
		return err
	}
	answers := func(i int) bool { return r.news[i] != nil || r.plan.Has(i) }
	r.plan.Doubt = r.lacksMajority(answers, "have answered")
	r.informed = r.plan.Doubt == ""
	elsewhere := false
	for i, news := range r.news {
		onTrial := r.plan.Trying(i) || news != nil && news.Stage == api.OnTrial && news.Release == r.Release
		elsewhere = elsewhere || onTrial && r.listed[r.targets[i].Key].Release != r.Release
	}
	for i, t := range r.targets {
		switch listed, is := r.listed[t.Key]; {
		case r.news[i] != nil:
		case is && (listed.Release == r.Release || r.Release == ""):
			r.plan.Resume(i, listed.Sleeps)
		case elsewhere && !t.sleeps:
			r.plan.Resume(i, false)
		}
	}
	return nil
}

// listTrials brings the file up to date for this run's hosts. Other runs may share it.
func (r *upgrading) listTrials() error {
	changes := map[ident.Key]trial{}
	for i, t := range r.targets {
		was, now := r.listed[t.Key], trial{}
		switch trying := r.plan.Trying(i); {
		case trying && (r.Release == "" || r.plan.Refusal(i) != ""), !trying && !r.plan.Heard(i):
			now = was
		case trying:
			now = trial{r.Release, r.plan.Sleeps(i)}
		}
		if now != was {
			changes[t.Key], r.listed[t.Key] = now, now
		}
	}
	if len(changes) == 0 {
		return nil
	}
	if err := editTrials(r.Dir, changes); err != nil {
		return fmt.Errorf("cannot note which hosts are on trial: %w", err)
	}
	return nil
}

func editTrials(dir string, changes map[ident.Key]trial) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	folder, err := durable.LockFolder(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	trials, err := readTrials(dir)
	if err != nil {
		return err
	}
	for key, now := range changes {
		trials[key] = now
		if now == (trial{}) {
			delete(trials, key)
		}
	}
	if len(trials) == 0 {
		return os.RemoveAll(filepath.Join(dir, trialsFile))
	}
	text, err := json.Marshal(trials)
	if err != nil {
		return err
	}
	return write(filepath.Join(dir, trialsFile), text)
}
