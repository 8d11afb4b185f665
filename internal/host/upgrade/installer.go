package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/signed"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/news"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/report"
)

const rejoinPoll = 100 * time.Millisecond

// Installer takes a running host through upgrades. It is safe for concurrent use.
//
// An error with the code Busy passes in time, and any other is a refusal.
type Installer struct {
	process *Process
	host    *host.Host

	mu      sync.Mutex
	stage   api.Stage
	failure string
	// leaving is set once the host has been told to stop for a restart.
	leaving bool
	// began is when the host started, and tallies has what it has seen since of each Body, by its tag.
	began   time.Time
	tallies map[string]*tally
}

// Attach makes the Installer of the host that the Process runs, until ctx ends.
func (p *Process) Attach(ctx context.Context, h *host.Host) *Installer {
	in := &Installer{process: p, host: h, stage: api.Steady, failure: p.failure, began: time.Now(), tallies: map[string]*tally{}}
	if p.ceiling != 0 {
		in.stage = api.Restarting
		go in.awaitRejoin(ctx)
	}
	go in.keepWithdrawing(ctx)
	return in
}

// WantsRestart reports whether the host was stopped for Process.Restart.
func (in *Installer) WantsRestart() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.leaving
}

// look returns the host's Bodies by their tags. One that does not answer is an error, and is left out.
func (in *Installer) look(ctx context.Context) (sights map[string]sight, failed error) {
	ctx, cancel := context.WithTimeout(ctx, report.SurveyPatience)
	defer cancel()
	sights = map[string]sight{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, b := range in.host.Bodies() {
		asking.Go(func() {
			status, err := access.MemberStatus(ctx, b)
			s := sight{Status: status}
			if err == nil {
				s.program = b.Program()
				for _, trouble := range report.Describe(status, b, s.program).Troubles {
					s.troubles = append(s.troubles, trouble.Kind)
				}
			}
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failed = errors.New("one of its Bodies does not answer")
			} else {
				sights[tag(b.ID())] = s
			}
		})
	}
	asking.Wait()
	return sights, failed
}

// awaitRejoin tells the guard once the host takes part in each Body that had a majority before. After a later
// start it need only answer, since it may be a laptop that has left the house.
func (in *Installer) awaitRejoin(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(rejoinPoll) {
		state, err := in.process.folder.Read()
		sights, failed := in.look(ctx)
		if err != nil || failed != nil || state.Trial == nil {
			continue
		}
		rejoined := true
		for id, s := range sights {
			if why := in.retired(s); why != "" && in.giveUp(why) == nil {
				return
			}
			_, needed := state.Trial.Before[id]
			rejoined = rejoined && (!needed || state.Trial.Proven || s.Removed || s.rejoined() && s.knowsProgram())
		}
		if rejoined && in.process.folder.editTrial(func(t *Trial) { t.Starts, t.Proven = 0, true }) == nil {
			in.mu.Lock()
			in.stage = api.OnTrial
			in.mu.Unlock()
			return
		}
	}
}

// Installation reports on the host.
func (in *Installer) Installation(ctx context.Context) (*api.Installation, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.leaving {
		_ = in.withdraw(ctx) // An earlier withdrawal may have failed, and the next look tries again.
	}
	found, _, err := in.assess(ctx)
	return found, err
}

func (in *Installer) assess(ctx context.Context) (*api.Installation, map[string]Outlook, error) {
	state, err := in.process.folder.Read()
	if err != nil {
		return nil, nil, err
	}
	found := &api.Installation{
		Release: in.process.release, Platform: signed.Platform, Stage: in.stage, Failure: cmp.Or(in.failure, state.Failure), Sleeps: in.host.Portable(),
		Word: state.Word,
	}
	if found.Failure != "" && state.Offered != nil {
		found.Failed = state.Offered.Release
	}
	for _, b := range in.host.Bodies() {
		if v := b.View(); v.MemberByKey(in.host.Key()) != nil {
			found.Bodies, found.Sleeps = append(found.Bodies, tag(b.ID())), found.Sleeps || v.MemberByKey(in.host.Key()).Sleeper
			for _, m := range v.Members {
				if m.Trying != "" {
					found.Trials = append(found.Trials, api.TrialTag(m.Key, m.Trying))
				}
			}
		}
	}
	onTrial := in.stage == api.OnTrial && state.Trial != nil
	sights, failed := in.look(ctx)
	switch {
	case failed != nil && onTrial:
		found.Trouble = failed.Error()
	case failed != nil:
		found.Obstacle = failed.Error()
	}
	outlooks := map[string]Outlook{}
	for _, id := range slices.Sorted(maps.Keys(sights)) {
		s := sights[id]
		obstacle, pause := s.hindrance(onTrial)
		found.Obstacle, found.Pause = cmp.Or(found.Obstacle, obstacle), cmp.Or(found.Pause, pause)
		if s.rejoined() {
			outlooks[id] = Outlook{Up: s.Up, Troubles: s.troubles}
		}
		if onTrial && s.loadsWorker() { // No command counts that time toward the soak.
			found.Stage = api.Restarting
		}
		if onTrial {
			found.Trouble = cmp.Or(found.Trouble, in.retired(s), in.retiredWorker(s))
			if before, known := state.Trial.Before[id]; known {
				if in.tallies[id] == nil {
					in.tallies[id] = newTally(in.began, before)
				}
				found.Trouble = cmp.Or(found.Trouble, s.trouble(before), in.tallies[id].rising(s, time.Now()))
			}
		}
	}
	return found, outlooks, nil
}

// admit fails unless the host may take a binary.
func (in *Installer) admit(s *State, b signed.Binary) error {
	if err := b.Verify(s.Trusted...); err != nil {
		return fmt.Errorf("it refuses the binary: %w", err)
	}
	switch {
	case in.stage != api.Steady:
		return api.Errorf(body.Busy, "it is in the middle of an upgrade")
	case b.Platform != signed.Platform:
		return fmt.Errorf("it is %s, and the binary is for %s", signed.Platform, b.Platform)
	case !signed.Newer(b.Release, in.process.release):
		return fmt.Errorf("it runs %s, and takes only a newer release than that", in.process.release)
	case s.Kept != nil && signed.Newer(s.Kept.Release, b.Release):
		return fmt.Errorf("it has run %s, and takes no older release than that", s.Kept.Release)
	}
	return nil
}

// Offer readies the host for the pieces of a binary. It keeps those that it has from an earlier offer of the same.
func (in *Installer) Offer(ctx context.Context, b signed.Binary) (has api.Received, err error) {
	largest := access.LargestBody(ctx, in.host)
	in.mu.Lock()
	defer in.mu.Unlock()
	folder := in.process.folder
	err = folder.edit(func(s *State) error {
		if err := in.admit(s, b); err != nil {
			return err
		}
		if trouble := in.host.Health().Storage; trouble != "" {
			return fmt.Errorf("its disk can take no binary: %s", trouble)
		}
		if more := b.Size - folder.offeredBytes(s); more > 0 && access.Cramps(more, in.host.DiskFree(), largest) {
			return errors.New("its disk can take no binary: that would leave too little room for its Bodies")
		}
		s.Offered, s.Trial, s.Failure, in.failure = &b, nil, "", ""
		has.Bytes = folder.offeredBytes(s)
		return nil
	})
	return has, err
}

// Receive stores a piece of the binary that was offered.
func (in *Installer) Receive(digest string, at int64, piece []byte) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	s, err := in.process.folder.Read()
	switch {
	case err != nil:
		return err
	case in.stage != api.Steady || s.Offered == nil || s.Offered.Digest.String() != digest:
		return api.Errorf(body.Busy, "it does not expect that binary")
	case at < 0 || at > s.Offered.Size-int64(len(piece)):
		return errors.New("the piece lies outside the binary")
	}
	file, err := os.OpenFile(in.process.folder.path(s.Offered), os.O_WRONLY|os.O_CREATE, 0o700)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(piece, at)
	// A whole binary in one sync would hold up the log's.
	return errors.Join(err, file.Sync(), file.Close())
}

// Try restarts the host into the binary that it has received, if each of its Bodies can spare it.
func (in *Installer) Try(ctx context.Context, trial api.Trial) error {
	if trial.Patience < time.Second || trial.Patience > time.Hour {
		return errors.New("the patience is from a second to an hour")
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	err := in.process.folder.edit(func(s *State) error {
		if s.Offered == nil || s.Offered.Release != trial.Release {
			return api.Errorf(body.Busy, "it has not been offered that release")
		}
		if err := in.admit(s, *s.Offered); err != nil {
			return err
		}
		if path := in.process.folder.path(s.Offered); s.Offered.Matches(path) != nil {
			_ = os.Remove(path) // The next offer starts afresh.
			return errors.New("what it received is not the binary that was signed")
		}
		before, err := in.mayRestart(ctx, trial.Release, trial.Pause)
		s.Trial = &Trial{Patience: trial.Patience, Ceiling: version.Newest, Before: before}
		return err
	})
	if err == nil {
		in.restart("restarting to try a new binary", trial.Release)
	}
	return err
}

// TakeWord remembers another host's trial, in place of the last.
func (in *Installer) TakeWord(word api.Word) error {
	if word.Trial != "" && len(word.Trial) != len(api.TrialTag(in.host.Key(), "")) {
		return errors.New("that is not the tag of a trial")
	}
	return in.process.folder.edit(func(s *State) error {
		s.Word = word.Trial
		return nil
	})
}

// Judge ends a trial.
func (in *Installer) Judge(ctx context.Context, verdict api.Verdict) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.stage != api.OnTrial || verdict.Release != in.process.release {
		return api.Errorf(body.Busy, "it has no trial of that release to end")
	}
	err := in.process.folder.edit(func(s *State) (err error) {
		if verdict.Keep {
			s.Kept, s.Offered, s.Trial = s.Offered, nil, nil
		} else if _, err = in.mayRestart(ctx, "", verdict.Pause); err == nil {
			s.Trial, s.Failure = nil, record.Clip(news.OneLine(verdict.Failure))
		}
		return err
	})
	switch {
	case err != nil:
	case verdict.Keep:
		in.process.logger.Info("keeping the new binary", "release", verdict.Release)
		in.stage = api.Steady
		in.host.LiftCeiling()
		_ = in.withdraw(ctx) // Installation tries again.
	default:
		in.restart("restarting to go back to the binary from before", verdict.Release)
	}
	return err
}

func (in *Installer) restart(why, release string) {
	in.process.logger.Info(why, "release", release)
	in.stage, in.leaving = api.Restarting, true
	in.process.stop()
}
