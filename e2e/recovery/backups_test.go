package recovery

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/host/backup/archive"
	"github.com/hearthnet/bodyline/internal/lab/seaweed"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func awaitBackups(t *testing.T, dir, what string, wanted func(api.Backups) bool) api.Backups {
	t.Helper()
	for deadline := time.Now().Add(Patience); ; time.Sleep(50 * time.Millisecond) {
		b := Fetch[api.Backups](t, "backup", "status", "--dir", dir)
		if wanted(b) {
			return b
		} else if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s: %+v", what, b)
		}
	}
}

func hasBackupTrouble(s bodyline.Status) bool {
	return slices.ContainsFunc(s.Troubles, func(t api.Trouble) bool { return t.Kind == api.NoBackup })
}

// withBucketKeys runs a command as an owner who has the keys of the test's bucket.
func withBucketKeys(t *testing.T, args ...string) string {
	t.Helper()
	cmd := Command(t, args...)
	cmd.Env = append(cmd.Environ(), "AWS_ACCESS_KEY_ID="+seaweed.AccessKey, "AWS_SECRET_ACCESS_KEY="+seaweed.SecretKey)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", args, err, out)
	}
	return string(out)
}

func TestScheduledBackupsOutliveAHostAndBringTheDevicesBack(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for _, kind := range []string{"folder", "bucket"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			to := t.TempDir()
			if kind == "bucket" {
				to = seaweed.Start(t) + "/my home"
			}
			hosts := BrokerHosts(t, 3)
			for _, h := range hosts {
				if kind == "folder" {
					Succeed(t, "folder", "add", to, "--dir", h.Dir)
					continue
				}
				Expect(t, 0, "", seaweed.AccessKey+"\n", "secret", "set", "backup-access-key", "--dir", h.Dir)
				Expect(t, 0, "", seaweed.SecretKey+"\n", "secret", "set", "backup-secret-key", "--dir", h.Dir)
			}
			backUpAndRestore(t, hosts, to)
		})
	}
}

func backUpAndRestore(t *testing.T, hosts []*BrokerHost, to string) {
	home := hosts[0].Dir
	Succeed(t, "deploy", Write(t, "pass.hcl", "input \"door\" { type = string }\noutput \"log\" { from = door }"), "--dir", home)
	hook := Fetch[api.Token](t, "token", "issue", "door", "--role", "hook", "--dir", home).Token
	Succeed(t, "token", "issue", "admin", "--role", "owner", "--dir", home)
	Expect(t, 0, "", "lamp's password", "mqtt", "user", "lamp", "--dir", home)
	authority := Succeed(t, "mqtt", "certificate", "--dir", home)
	key, recipient := BackupKey(t)

	first := Fetch[api.Backups](t, "backup", "schedule", to, "--recipient", recipient, "--every", "1s",
		"--keep-recent", "2", "--keep-daily", "0", "--keep-weekly", "0", "--keep-monthly", "0", "--dir", home)
	taker := slices.IndexFunc(hosts, func(h *BrokerHost) bool { return h.Name == first.Last.Member })
	hosts[taker].Kill()
	hosts = slices.Delete(hosts, taker, taker+1)
	home = hosts[0].Dir
	Expect(t, 0, "", `"after the loss"`, "send", "door", "--dir", home)
	for range 3 {
		since := time.Now()
		awaitBackups(t, home, "a survivor's backup", func(b api.Backups) bool { return b.Last.At.After(since) })
	}
	if metrics := Succeed(t, "metrics", "--dir", home); !strings.Contains(metrics, "bodyline_backup_age_seconds{body=") {
		t.Errorf("no age among the metrics:\n%s", metrics)
	}
	if history := Succeed(t, "history", "--json", "--dir", home); !strings.Contains(history, recipient) || strings.Contains(history, seaweed.SecretKey) {
		t.Errorf("the history should have the public key, and no secret:\n%s", history)
	}
	// The schedule's next backup may be there too, before it is thinned.
	for deadline := time.Now().Add(Patience); ; time.Sleep(50 * time.Millisecond) {
		if listed := withBucketKeys(t, "backup", "list", to); strings.Count(listed, "\n") == 2 && !strings.Contains(listed, first.Last.File) {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("two backups should be left, and not the first:\n%s", listed)
		}
	}
	for _, h := range hosts {
		h.Kill()
	}

	for _, keep := range []bool{true, false} {
		heir, webhooks := filepath.Join(t.TempDir(), "heir"), VacantAddr(t)
		withBucketKeys(t, "recover", to, "--identity", key, fmt.Sprint("--keep-devices=", keep), "--dir", heir, "--listen", "127.0.0.1:0")
		broker := Decode[struct{ MQTT []string }](t, Start(t, "run", "--dir", heir, "--json", "--tethered", "--mqtt", "127.0.0.1:0", "--webhooks", webhooks).Line())[0].MQTT[0]
		Succeed(t, "release", "--yes", "--dir", heir)
		// The schedule is inherited, and the new host lacks the means for it.
		Await(t, heir, "the trouble of a backup", hasBackupTrouble)

		response, err := http.Get("http://" + webhooks + "/v1/hook/door?text=restored&token=" + hook)
		Must(t, err)
		response.Body.Close()
		lamp := DialWire(t, broker, &packets.Connect{ClientID: "lamp", Username: "lamp", Password: []byte("lamp's password")})
		connack, tokens := NextPacket[*packets.Connack](lamp), Succeed(t, "token", "list", "--dir", heir)
		for what, works := range map[string]bool{
			"the webhook's token": response.StatusCode == http.StatusOK,
			"the MQTT password":   connack.ReasonCode == 0,
			"the authority":       Succeed(t, "mqtt", "certificate", "--dir", heir) == authority,
		} {
			if works != keep {
				t.Errorf("with --keep-devices=%v, %s works: %v", keep, what, works)
			}
		}
		if strings.Contains(tokens, "admin") {
			t.Errorf("an owner's token was kept:\n%s", tokens)
		}
		if keep {
			Values(t, heir, "log", `"after the loss"`, `"restored"`)
			if code := lamp.Publish("lamp/state", "ON", true); code >= 0x80 {
				t.Errorf("the lamp's message got %#x", code)
			}
		}
	}
}

func TestABackupStaysWithinWhatTheHostAllowsAndTellsWhy(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	key, recipient := BackupKey(t)
	_, private, _ := strings.Cut(strings.TrimSpace(Read(t, key)), "\n")
	to := t.TempDir()
	Expect(t, 1, "exists", "", "backup", "key", key)
	Expect(t, 1, "no schedule", "", "backup", "now", "--dir", dir)
	Expect(t, 2, "private key", "", "backup", "schedule", to, "--recipient", private, "--dir", dir)
	Expect(t, 2, "without keys", "", "backup", "schedule", "http://me:secret@127.0.0.1/bucket", "--recipient", recipient, "--dir", dir)
	Expect(t, 1, "at least 1", "", "backup", "schedule", to, "--recipient", recipient, "--keep-recent", "0", "--dir", dir)

	server, err := net.Listen("tcp", "127.0.0.1:0")
	Must(t, err)
	defer server.Close()
	Expect(t, 0, "", "id-of-the-key", "secret", "set", "backup-access-key", "--dir", dir)
	Expect(t, 0, "", "secret-of-the-key", "secret", "set", "backup-secret-key", "--dir", dir)
	Succeed(t, "deny", "network", "any", "--dir", dir)
	for where, why := range map[string]string{"http://" + server.Addr().String() + "/bucket": "allow network", to: "offers no folder"} {
		if r := Attempt(t, "", "backup", "schedule", where, "--recipient", recipient, "--dir", dir); r.Status != 1 || !strings.Contains(r.Stdout, why) {
			t.Errorf("a backup to %s gave %+v", where, r)
		}
		Await(t, dir, "the trouble of a backup", hasBackupTrouble)
	}

	Succeed(t, "folder", "add", to, "--dir", dir)
	SendNumbers(t, dir, 1, 3)
	file := Fetch[api.Backups](t, "backup", "schedule", to, "--recipient", recipient, "--dir", dir).Last.File
	Await(t, dir, "no trouble", func(s bodyline.Status) bool { return !hasBackupTrouble(s) })
	if again := Fetch[api.Backups](t, "backup", "now", "--dir", dir).Last.File; again == file {
		t.Errorf("no new backup after %s", file)
	}
	if off := Fetch[api.Backups](t, "backup", "off", "--dir", dir); off.Schedule != nil || off.Due || off.Last == nil {
		t.Errorf("after off: %+v", off)
	}

	heir := filepath.Join(t.TempDir(), "heir")
	other, _ := BackupKey(t)
	Expect(t, 1, "--identity", "", "recover", file, "--dir", heir)
	Expect(t, 1, "another key", "", "recover", file, "--identity", other, "--dir", heir)
	if _, err := os.Stat(heir); err == nil {
		t.Error("a failed recovery left a folder")
	}
	// One that was taken by hand, through a host that runs.
	byHand := filepath.Join(t.TempDir(), "by hand")
	Succeed(t, "backup", byHand, "--recipient", recipient, "--dir", dir)
	Expect(t, 1, "--identity", "", "recover", byHand, "--dir", dir)
	Succeed(t, "recover", byHand, "--identity", key, "--dir", dir)

	if _, err := exec.LookPath("age"); err != nil {
		t.Skip("the rest needs age, which is not installed")
	}
	plain := filepath.Join(t.TempDir(), "plain")
	Script(t, "age", "--decrypt", "--identity", key, "--output", plain, file)
	if _, err := archive.Open(context.Background(), plain, archive.Keys{}); err != nil || bytes.Contains([]byte(Read(t, file)), []byte("bodyline backup")) {
		t.Errorf("age gave no backup, or there was nothing to decrypt: %v", err)
	}
}
