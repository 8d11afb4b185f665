package broker

import (
	"bytes"
	"crypto/pbkdf2"
	"crypto/sha512"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// backedUpUser returns what a backup shows of an MQTT user.
func backedUpUser(t *testing.T, h *BrokerHost, name string) (user record.BrokerUser) {
	t.Helper()
	file := filepath.Join(t.TempDir(), "backup")
	Succeed(t, "backup", file, "--dir", h.Dir)
	content := []byte(Read(t, file))
	at := bytes.Index(content, fmt.Appendf(nil, `{"name":%q,"hash"`, name))
	if at < 0 {
		t.Fatalf("the backup has no user named %s", name)
	}
	Must(t, json.NewDecoder(bytes.NewReader(content[at:])).Decode(&user))
	return user
}

func TestABackupHasOnlyStrongHashesAndEveryBrokerHostAQuickOne(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	first := BrokerHosts(t, 1)[0]
	check := func(h *BrokerHost) {
		t.Helper()
		for _, name := range []string{"typed", "imported"} {
			for _, try := range []string{"Glow", "glow", "", "glow"} {
				if code := NextPacket[*packets.Connack](DialWire(t, h.Addr, As(name, try, ""))).ReasonCode; (code == 0) != (try == "glow") {
					t.Fatalf("%s with %q got %#x", name, try, code)
				}
			}
		}
	}
	awaitSeals := func(h *BrokerHost, count int) {
		t.Helper()
		for _, name := range []string{"typed", "imported"} {
			Eventually(t, fmt.Sprintf("%s have a strong hash and %d seals", name, count), func() bool {
				user := backedUpUser(t, h, name)
				return strings.HasPrefix(user.Hash, "$argon2id$v=19$m=19456,t=2,") && len(user.Seals) == count
			})
		}
	}
	salt, text := []byte("twelve bytes"), base64.StdEncoding.EncodeToString
	sum, err := pbkdf2.Key(sha512.New, "glow", salt, 101, sha512.Size)
	Must(t, err)
	weak := Write(t, "passwords", "imported:$7$101$"+text(salt)+"$"+text(sum))
	Succeed(t, "mqtt", "import", "--passwords", weak, "--dir", first.Dir)
	Expect(t, 0, "Saved", "glow\n", "mqtt", "user", "typed", "--dir", first.Dir)
	check(first)
	awaitSeals(first, 1)

	// A host that comes later gets its seals though no device connects, and importing again undoes nothing.
	second := NewBrokerHost(t, "second")
	Succeed(t, "join", Fetch[struct{ Code string }](t, "invite", "--dir", first.Dir).Code, "--dir", second.Dir, "--name", second.Name, "--listen", "127.0.0.1:0")
	second.Serve(t)
	awaitSeals(first, 2)
	Succeed(t, "mqtt", "import", "--passwords", weak, "--dir", first.Dir)
	awaitSeals(first, 2)
	check(second)
	Succeed(t, "remove", second.Name, "--shrink", "--dir", first.Dir)
	awaitSeals(first, 1)

	check(first.Recovered(t)) // Its host can open no seal.
}

// journal/bugs/imported-hash-stays-weak.md
func TestAnImportedHashAllowsNoQuickGuessesBeforeItsFirstUse(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := BrokerHosts(t, 1)[0]
	sum, text := sha512.Sum512([]byte("glow"+"twelve bytes")), base64.StdEncoding.EncodeToString
	weak := "$6$" + text([]byte("twelve bytes")) + "$" + text(sum[:])
	Succeed(t, "mqtt", "import", "--passwords", Write(t, "passwords", "imported:"+weak), "--dir", h.Dir)
	c, err := client.Connect(client.Options{Dir: h.Dir})
	Must(t, err)
	defer c.Close()
	Must(t, c.SetMQTTUsers(t.Context(), api.MQTTUser{Name: "posted", Hash: weak}))
	for _, name := range []string{"imported", "posted"} {
		user, digest := backedUpUser(t, h, name), ident.Sum([]byte(weak))
		if strings.Contains(user.Hash, text(sum[:])) || bytes.HasPrefix(digest[:], user.Stamp) {
			t.Errorf("a backup has the weak hash of %s, or its digest: %+v", name, user)
		}
		if code := NextPacket[*packets.Connack](DialWire(t, h.Addr, As(name, "Glow", ""))).ReasonCode; code == 0 {
			t.Errorf("%s got in with a wrong password", name)
		}
		ConnectWire(t, h.Addr, As(name, "glow", ""))
	}
}

// journal/bugs/stolen-broker-host-allows-guesses.md
func TestAHostsFolderOpensNoQuickHash(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := BrokerHosts(t, 1)[0]
	login := func() { ConnectWire(t, h.Addr, As("lamp", "glow", "")) }
	Expect(t, 0, "Saved", "glow\n", "mqtt", "user", "lamp", "--dir", h.Dir)
	login()
	Eventually(t, "a seal", func() bool { return len(backedUpUser(t, h, "lamp").Seals) == 1 })
	before := backedUpUser(t, h, "lamp").Seals
	h.Kill()
	h.Serve(t) // as a thief would
	Eventually(t, "the seal go", func() bool { return len(backedUpUser(t, h, "lamp").Seals) == 0 })
	login()
	Eventually(t, "a new seal", func() bool { return len(backedUpUser(t, h, "lamp").Seals) == 1 })
	for key := range backedUpUser(t, h, "lamp").Seals {
		if before[key] != nil {
			t.Error("the host has the same key after a restart")
		}
	}
}

func TestARestartedHostGetsItsQuickHashesFromAnother(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := BrokerHosts(t, 3)
	Expect(t, 0, "Saved", "glow\n", "mqtt", "user", "lamp", "--dir", hosts[0].Dir)
	ConnectWire(t, hosts[0].Addr, As("lamp", "glow", ""))
	seals := func() []string { return slices.Sorted(maps.Keys(backedUpUser(t, hosts[0], "lamp").Seals)) }
	Eventually(t, "three seals", func() bool { return len(seals()) == 3 })
	before := seals()
	hosts[2].Kill()
	hosts[2].Serve(t)
	Eventually(t, "a seal for its new key in place of the old", func() bool {
		now := seals()
		return len(now) == 3 && !slices.Equal(now, before)
	})
}
