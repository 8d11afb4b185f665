package spawn

import (
	"io"
	"strings"
	"testing"
)

func TestOnlyACommandThatAnswersHasAFourthDescriptor(t *testing.T) {
	if cannotConfineHere(t) {
		return
	}
	for _, confinement := range []*Confinement{nil, {Read: SystemFolders}} {
		for _, want := range []string{"", "yes\n"} {
			var got strings.Builder
			c := Command{Path: "/bin/sh", Args: []string{"sh", "-c", "echo yes >&3"}, Stdout: io.Discard, Stderr: io.Discard, Confinement: confinement}
			if want != "" {
				c.Answers = &got
			}
			p, err := Start(c)
			if err != nil {
				t.Fatal(err)
			}
			<-p.Exited
			p.Kill()
			for _, outlet := range []*Outlet{p.Stdout, p.Stderr, p.Answers} {
				if outlet != nil {
					outlet.Detach()
				}
			}
			if got.String() != want || p.Status.Success() != (want != "") {
				t.Errorf("confined by %v, it answered %q with %v, not %q", confinement, &got, p.Status, want)
			}
		}
	}
}
