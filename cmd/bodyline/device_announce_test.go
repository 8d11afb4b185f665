package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

func announcedAt(t *testing.T, url string) (file string) {
	return write(t, "house.hcl", fmt.Sprintf("variable \"armed\" {\n start = false\n announce = { broker = %q }\n}\n", url))
}

// See journal/bugs/broker-restart-erases-announcement.md.
func TestAValueIsAnnouncedAgainToABrokerThatHasForgottenIt(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	dir, _ := alone(t)
	succeed(t, "deploy", announcedAt(t, broker.URL), "--dir", dir)
	announced := func() bool { return strings.Contains(attempt(t, "", "discover", broker.URL).stdout, "home_set_armed") }
	eventually(t, "the announcement", announced)
	broker.Stop()
	broker.Restart()
	eventually(t, "the announcement after the restart", announced)
}

// See journal/bugs/restore-leaves-announced-value-wrong.md.
func TestARecoveredBodyAnnouncesItsOwnValue(t *testing.T) {
	t.Parallel()
	outside := openBrokerHosts(t, 1)[0]
	dir, host := alone(t)
	succeed(t, "deploy", announcedAt(t, "mqtt://"+outside.addr), "--dir", dir)
	succeed(t, "deploy", write(t, "viewer.hcl", `mqtt_in "heard" {
			topic = "bodyline/home/armed"
			type  = bool
		}
		changed "shown" { from = heard }
		output "out" { from = shown }`), "--dir", outside.dir)
	values(t, outside.dir, "out", "false")
	file, heir := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "heir")
	succeed(t, "backup", file, "--dir", dir)
	expect(t, 0, "", "true", "send", "armed", "--dir", dir)
	values(t, outside.dir, "out", "true")
	host.stop()

	succeed(t, "recover", file, "--dir", heir, "--listen", "127.0.0.1:0")
	runHost(t, heir)
	await(t, heir, "a settled Body", settled)
	succeed(t, "release", "--yes", "--dir", heir)
	values(t, outside.dir, "out", "false")
}

// See journal/bugs/announced-value-absent-after-rename.md.
func TestAnEntityGoesWithItsAnnounce(t *testing.T) {
	t.Parallel()
	for _, outside := range []bool{false, true} {
		t.Run(fmt.Sprint("outside=", outside), func(t *testing.T) {
			t.Parallel()
			host := openBrokerHosts(t, 1)[0]
			url, announce := "mqtt://"+host.addr, "announce = true"
			if outside {
				url = testbroker.Start(t).URL
				announce = fmt.Sprintf("announce = { broker = %q }", url)
			}
			variable := func(name string, attributes ...string) string {
				return fmt.Sprintf("variable %q {\nstart = false\n%s\n}\n", name, strings.Join(attributes, "\n"))
			}
			for _, step := range []struct{ program, entities string }{
				{variable("a", announce) + variable("b", announce) + variable("c", announce) + `mqtt_in "all" { topic = "#" }`, "abc"},
				{variable("a") + variable("b", announce) + variable("c", announce), "bc"},
				{variable("c", announce) + variable("d", announce, `renamed_from = "b"`), "cd"},
				{variable("a", announce) + variable("c", announce), "ac"},
				{variable("a"), ""},
			} {
				succeed(t, "deploy", write(t, "house.hcl", step.program), "--yes", "--dir", host.dir)
				eventually(t, fmt.Sprintf("just the entities %q", step.entities), func() bool {
					found, entities := attempt(t, "", "discover", url).stdout, ""
					for _, name := range []string{"a", "b", "c", "d"} {
						if strings.Contains(found, "home_set_"+name) {
							entities += name
						}
					}
					return entities == step.entities
				})
			}
		})
	}
}

func TestAnEntityLeavesTheBrokerThatItsBlockHasLeft(t *testing.T) {
	t.Parallel()
	old, next := testbroker.Start(t), testbroker.Start(t)
	if known.Bug(t, "the entity stays") {
		return
	}
	dir, _ := alone(t)
	announced := func(url string) bool {
		return strings.Contains(attempt(t, "", "discover", url).stdout, "home_set_armed")
	}
	for _, url := range []string{old.URL, next.URL} {
		succeed(t, "deploy", announcedAt(t, url), "--yes", "--dir", dir)
		eventually(t, "the announcement", func() bool { return announced(url) })
	}
	if announced(old.URL) {
		t.Error("the entity stays")
	}
}

// See journal/bugs/broker-restart-erases-announcement.md.
func TestAValueIsAnnouncedAgainOverALoginsOnlyConnection(t *testing.T) {
	t.Parallel()
	addr, reservation, err := lab.ReserveAddr()
	must(t, err)
	defer reservation.Close()
	ip, port, _ := strings.Cut(addr, ":")
	broker := testbroker.Start(t, "listener "+port+" "+ip, "use_username_as_clientid true")
	if known.Bug(t, "the entity is gone") {
		return
	}
	dir, _ := alone(t)
	redeploy(t, dir, fmt.Sprintf("variable \"armed\" {\nstart = false\nannounce = { broker = { url = %q, username = \"home\" } }\nfrom = in\n}\ninput \"in\" { type = bool }", "mqtt://"+addr))
	announced := func() bool { return strings.Contains(attempt(t, "", "discover", broker.URL).stdout, "armed") }
	eventually(t, "the announcement", announced)
	broker.Stop()
	broker.Restart()
	if time.Sleep(2 * time.Second); !announced() {
		t.Error("the entity is gone")
	}
}
