package host

import (
	"io/fs"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/state-bad-sector.md
func TestAMemberThatCannotReadItsDiskSaysWhatToDo(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := form(t, runHosts(t, 1))[0]
	eventually(t, "advice", func() bool {
		if run := b.Current(); run != nil && run.mount.store != nil {
			run.end(&fs.PathError{Op: "read", Path: "000007.sst", Err: syscall.EIO})
			return false
		}
		said := make(chan string, 1)
		if b.Call(t.Context(), func(m *body.Member) { said <- m.Status().Disk }) != nil {
			return false
		}
		trouble := <-said
		return strings.Contains(trouble, "000007.sst") && strings.Contains(trouble, "backup")
	})
	eventually(t, "a leader, once reads work again", func() bool {
		run, led := b.Current(), make(chan bool, 1)
		return run != nil && run.mount.store != nil && b.Call(t.Context(), func(m *body.Member) { led <- m.Status().Majority }) == nil && <-led
	})
}
