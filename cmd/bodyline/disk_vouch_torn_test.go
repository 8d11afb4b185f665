package main

import (
	"os"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
)

func isVouchable(s bodyline.Status) bool { return s.Vouchable }

// journal/bugs/second-cut-hides-lost-write.md
func TestALostWriteIsReportedAfterAVouchAndAKill(t *testing.T) {
	t.Parallel()
	a := mains(t, "a").found("storage")
	b := mains(t, "b").join(a, "storage")
	a.await("a standby", func(s bodyline.Status) bool { return s.Settled && len(s.Standbys) == 1 })
	a.do("deploy", sums)
	killTogether(a, b)
	a.damageLastWrite()
	a.impose("sync_delay", "200ms") // so that the kill comes between the election and the report
	a.reboot().await("a wait", isVouchable)
	a.do("vouch")
	eventually(t, "an election is won", func() bool { return strings.Contains(a.host.stderr.String(), "leading") })
	a.kill()
	a.impose("sync_delay", "0s")
	a.run().await("a report", reportsLostWrite)
}

func TestALostWriteIsReportedAfterAVouchForAMovedFolder(t *testing.T) {
	t.Parallel()
	a, moved := mains(t, "a").found("storage"), mains(t, "a")
	a.kill()
	a.damageLastWrite()
	must(t, os.RemoveAll(moved.dir))
	must(t, os.CopyFS(moved.dir, os.DirFS(a.dir)))
	moved.reboot().await("doubt", isVouchable)
	moved.do("vouch")
	moved.await("a report", reportsLostWrite)
}
