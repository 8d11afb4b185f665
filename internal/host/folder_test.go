package host

import (
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

func TestAFolderHasOneHostAndKeepsItsKeyAndPort(t *testing.T) {
	options := testOptions(t, "host")
	if _, err := hostdir.Inspect(options.Dir); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("inspecting nothing gave %v", err)
	}
	options.Advertise = []string{"pi.home"}
	first := open(t, options)
	if _, err := Open(options); !errors.Is(err, ErrLocked) || !Running(options.Dir) {
		t.Fatalf("opening twice gave %v", err)
	}
	must(t, first.Close())
	options.Listen, options.Advertise = "", nil
	second := open(t, options)
	_, port, _ := net.SplitHostPort(first.Local())
	if second.Key() != first.Key() || !slices.Equal(second.Addrs(), []string{"pi.home:" + port}) {
		t.Fatalf("reopened as %s at %v", second.Key().Short(), second.Addrs())
	}
}

func TestAHostThatLosesItsPortSaysSo(t *testing.T) {
	options := testOptions(t, "host")
	first := open(t, options)
	must(t, first.Close())
	squatter, err := net.Listen("tcp", first.Local())
	must(t, err)
	defer squatter.Close()
	var log strings.Builder
	options.Logger = slog.New(slog.NewTextHandler(&log, nil))
	must(t, open(t, options).Close())
	if !strings.Contains(log.String(), "port was taken") {
		t.Errorf("it said %q", log.String())
	}
}

func TestTheIdentityIsPrivate(t *testing.T) {
	h := open(t, testOptions(t, "host"))
	b, err := h.Init("host", storageOnly)
	must(t, err)
	must(t, b.Resources().SetSecret("password", "x"))
	must(t, filepath.Walk(filepath.Join(h.Dir(), identityFolder), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		return err
	}))
}

func TestADamagedIdentityIsNamedAndLeftAlone(t *testing.T) {
	for _, damage := range []struct{ file, content, want string }{
		{settingsFile, `{"format": 5}`, "has format 5"},
		{settingsFile, `{"format": 1, "listen": "kitchen"}`, `cannot listen on "kitchen"`},
		{settingsFile, `{`, "is damaged"},
		{keyFile, "junk", "is damaged"},
		{filepath.Join(bodiesFolder, "x.json"), `{}`, "is damaged"},
	} {
		options := testOptions(t, "host")
		must(t, open(t, options).Close())
		path := filepath.Join(options.Dir, identityFolder, damage.file)
		must(t, writeFile(path, []byte(damage.content)))
		_, err := Open(options)
		if err == nil || !strings.Contains(err.Error(), path) || !strings.Contains(err.Error(), damage.want) {
			t.Errorf("%s holding %s gave %v", damage.file, damage.content, err)
		}
		if after, _ := os.ReadFile(path); string(after) != damage.content || Running(options.Dir) {
			t.Errorf("%s was changed, or the folder left locked", damage.file)
		}
	}
}

func TestWrongAddressesAreRefused(t *testing.T) {
	for _, listen := range []string{"7447", "host", "host:99999", "host:http"} {
		if hostdir.CheckAddresses(listen, nil) == nil {
			t.Errorf("listening on %q was accepted", listen)
		}
	}
	for _, advertise := range [][]string{{""}, {"0.0.0.0"}, {":1"}, {"a:0"}, {"a b"}, {"https://a"}, {"a", None}} {
		if hostdir.CheckAddresses("", advertise) == nil {
			t.Errorf("advertising %q was accepted", advertise)
		}
	}
	must(t, hostdir.CheckAddresses("[::]:0", []string{"pi.local", "10.0.0.2:1", "fd00::1", "[fd00::1]:2"}))
}

func TestAWildcardAdvertisesTheInterfaces(t *testing.T) {
	wildcard := settings{Bound: netip.MustParseAddrPort("[::]:7")}
	for ips, want := range map[string]string{
		"fd00::2 127.0.0.1 fe80::1 192.168.1.9": "192.168.1.9:7 [fd00::2]:7",
		"127.0.0.1":                             "127.0.0.1:7",

		"172.17.0.1@docker0 172.18.0.1@br-a 172.19.0.1@br-b 172.20.0.1@br-c 172.21.0.1@br-d 172.22.0.1@br-e 172.23.0.1@br-f 172.24.0.1@br-g " +
			"192.168.1.9@br0 fd00::2@eth0": "192.168.1.9:7 [fd00::2]:7 172.17.0.1:7 172.18.0.1:7 172.19.0.1:7 172.20.0.1:7 172.21.0.1:7 172.22.0.1:7",
	} {
		got := wildcard.advertised(func() []netip.Addr {
			names := map[netip.Addr]string{}
			for field := range strings.FieldsSeq(ips) {
				ip, name, _ := strings.Cut(field, "@")
				names[netip.MustParseAddr(ip)] = name
			}
			return byReach(names)
		})
		if strings.Join(got, " ") != want {
			t.Errorf("with %s: got %v, want %s", ips, got, want)
		}
	}
}

func resources(dir string) Resources {
	return Resources{host: dir, dir: filepath.Join(dir, identityFolder)}
}

func TestSecrets(t *testing.T) {
	dir := t.TempDir()
	must(t, resources(dir).SetSecret("пароль", " a\nb "))
	names, err := resources(dir).Secrets()
	must(t, err)
	if value, err := resources(dir).Secret("пароль"); value != " a\nb " || !slices.Equal(names, []string{"пароль"}) {
		t.Fatalf("got %q, %v among %v", value, err, names)
	}
	must(t, resources(dir).RemoveSecret("пароль"))
	for name, want := range map[string]string{"пароль": "no secret named", "../key.pem": "cannot name", "": "cannot name"} {
		if _, err := resources(dir).Secret(name); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("secret %q gave %v", name, err)
		}
	}
}

func TestAMissingFolderKeepsNoOtherFromChanging(t *testing.T) {
	p, unplugged, photos := resources(t.TempDir()), t.TempDir(), t.TempDir()
	must(t, p.SetFolders([]string{unplugged, photos}))
	must(t, os.Remove(unplugged))
	must(t, p.SetFolders([]string{unplugged}))
	if _, err := p.Path(photos); err == nil {
		t.Error("the folder is still offered")
	}
	if p.SetFolders([]string{unplugged + "2"}) == nil {
		t.Error("a folder that never existed is offered")
	}
}

func TestAFolderWhoseNameCannotBeStoredIsRefused(t *testing.T) {
	odd := filepath.Join(t.TempDir(), "caf\xe9")
	if os.Mkdir(odd, 0o700) != nil {
		t.Skip("this file system takes only UTF-8")
	}
	if resources(t.TempDir()).SetFolders([]string{odd}) == nil {
		t.Error("it is offered")
	}
}

func TestPathsStayInsideTheOfferedFolders(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	must(t, err)
	offered := filepath.Join(root, "home")
	dir := filepath.Join(offered, "host")
	must(t, makeFolder(dir))
	must(t, makeFolder(offered+"2"))
	if _, err := resources(dir).Path("log"); err == nil {
		t.Fatal("a path was allowed with no folder offered")
	}
	must(t, resources(dir).SetFolders([]string{offered}))
	must(t, os.Symlink(root, filepath.Join(offered, "out")))
	must(t, os.Symlink(filepath.Join(root, "absent"), filepath.Join(offered, "dangling")))
	for name, want := range map[string]string{
		"new/log":                     offered + "/new/log",
		offered + "/log":              offered + "/log",
		"out/home/log":                offered + "/log",
		"../log":                      "",
		offered + "2/log":             "",
		"out/log":                     "",
		"host/0123.backup":            "",
		"host/0123.backup.partial-7":  "",
		"dangling":                    "",
		"host/identity/folders.json":  "",
		"host/identity/secrets/plant": "",
	} {
		if got, err := resources(dir).Path(name); got != want || (err == nil) != (want != "") {
			t.Errorf("%s gave %q, %v; want %q", name, got, err, want)
		}
	}
}

func TestConditionsAreReadAgainOnASignal(t *testing.T) {
	options, path := testOptions(t, "host"), filepath.Join(t.TempDir(), "conditions.json")
	options.Conditions = nil
	t.Setenv(ConditionsVariable, path)
	for _, wrong := range []string{`{"lnk": "home"}`, `{"link": "fast"}`, `{"sync_delay": "4"}`, `{} {}`} {
		must(t, writeFile(path, []byte(wrong)))
		if _, err := Open(options); err == nil || !strings.Contains(err.Error(), path) {
			t.Fatalf("%s gave %v", wrong, err)
		}
	}
	must(t, writeFile(path, []byte("\uFEFF{}\r\n")))
	h := run(t, options)
	must(t, writeFile(path, []byte(`{"clock_offset": "-48h"}`)))
	must(t, syscall.Kill(os.Getpid(), syscall.SIGUSR1))
	eventually(t, "the clock is set back", func() bool { return time.Since(h.wall()) > 47*time.Hour })
}
