package upgrade

import (
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/news"
	"github.com/hearthnet/bodyline/internal/lang/resident"
)

// knowsProgram reports whether the host has built the Body's program, if that has one.
func (s sight) knowsProgram() bool {
	return s.View.Program.IsZero() || s.program != nil && s.program.Hash == s.View.Program
}

// retired says why this binary fails its trial, if it would not run a block of the Body's program.
// The command that drives the trial may be of an older release, which cannot know that.
func (in *Installer) retired(s sight) string {
	return in.firstEdit(s, func(instance *component.Instance) error {
		if instance.Retired {
			return instance.Err
		}
		return nil
	})
}

// retiredWorker is retired for what shows only as a worker runs. That can pass, so it is for the command to judge.
func (in *Installer) retiredWorker(s sight) string {
	return in.firstEdit(s, func(instance *component.Instance) error {
		if worker := resident.Of(instance); worker != nil {
			return worker.Retired()
		}
		return nil
	})
}

// loadsWorker reports whether a worker has yet to show that it runs under this binary.
func (s sight) loadsWorker() bool {
	return s.program != nil && slices.ContainsFunc(s.program.Instances, func(instance component.Instance) bool {
		worker := resident.Of(&instance)
		return worker != nil && worker.Loading()
	})
}

func (in *Installer) firstEdit(s sight, editOf func(*component.Instance) error) string {
	if s.program == nil || !s.takesPart() || !s.knowsProgram() {
		return ""
	}
	for c := range s.program.Instances {
		switch edit := editOf(&s.program.Instances[c]); {
		case edit == nil:
		case len(in.host.Bodies()) > 1: // The caller may own only another of them.
			return "the program of one of its Bodies has a " + s.program.Components[c].Kind + " that must be edited first; the changelog says how"
		default:
			return s.program.Components[c].Name + " must be edited first: " + news.OneLine(edit.Error())
		}
	}
	return ""
}

// giveUp ends the trial as it begins. That takes no turn, since the host still has the one in which it restarted.
func (in *Installer) giveUp(why string) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	err := in.process.folder.edit(func(s *State) error {
		s.Trial, s.Failure = nil, why
		return nil
	})
	if err == nil {
		in.restart("going back to the binary from before, because "+why, in.process.release)
	}
	return err
}
