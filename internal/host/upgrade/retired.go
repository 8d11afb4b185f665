package upgrade

import "github.com/hearthnet/bodyline/internal/core/news"

// knowsProgram reports whether the host has built the Body's program, if that has one.
func (s sight) knowsProgram() bool {
	return s.View.Program.IsZero() || s.program != nil && s.program.Hash == s.View.Program
}

// retired says why this binary fails its trial, if it would not run a block of the Body's program.
// The command that drives the trial may be of an older release, which cannot know that.
func (in *Installer) retired(s sight) string {
	if s.program == nil || !s.takesPart() || !s.knowsProgram() {
		return ""
	}
	for _, instance := range s.program.Instances {
		switch {
		case !instance.Retired:
		case len(in.host.Bodies()) > 1: // The caller may own only another of them.
			return "the program of one of its Bodies has a retired setting; the new release's `upgrade` or `check` gives the edit"
		default:
			return "the program has a retired setting, which must be edited first: " + news.OneLine(instance.Err.Error())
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
