package page

import (
	"bytes"
	"image"
	"image/color"
	"image/png"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// familyHost runs a lone host with the family's program.
func familyHost(t *testing.T) (dir string, host *Process) {
	t.Helper()
	dir, host = Alone(t)
	Succeed(t, "deploy", Family, "--dir", dir)
	return dir, host
}

func TestAFamilyTokenUsesTheTilesAndNothingElse(t *testing.T) {
	t.Parallel()
	dir, _ := familyHost(t)
	watcher := Issue(t, dir, "watch")
	phone := SignedIn(t, watcher, HomeLink(t, dir, "--for", "phone"))
	Expect(t, 0, "saved", `{"degrees":19.25,"pin":"hidden"}`, "send", "climate", "--dir", dir)
	Expect(t, 0, "saved", `"hidden"`, "send", "safe", "--dir", dir)

	const tile = "POST /v1/page/tiles/"
	phone.Expect(tile+"target", "25", 200, "saved")
	if now := phone.Expect("GET /v1/page/now", "", 200, `"target":{"json":"25"`); strings.Contains(now, "hidden") || !strings.Contains(now, "19.25") {
		t.Errorf("the page is told %s", now)
	}
	phone.Expect(tile+"target", "26", 400, "the most is 25")
	phone.Expect(tile+"target", "14", 400, "the least is 15")
	phone.Expect(tile+"target", "20 21", 400, "more than one")
	phone.Expect(tile+"target", "", 400, "rejected")
	phone.Expect(tile+"treat", "3", 400, "not one of the choices")
	phone.Expect(tile+"wake", `"soon"`, 400, "time of day")
	phone.Expect(tile+"warmth", "5", 403, "not a control")
	phone.Expect(tile+"camera", `""`, 403, "not a control")
	phone.Expect(tile+"safe", `"open"`, 400, "no tile")
	phone.Expect("GET /v1/page/tiles/greeting/picture", "", 400, "not a picture")
	watcher.Expect(tile+"lamp", "true", 403, "forbidden")

	// Each route that the host's source names, so that a new one is tried too.
	sources, err := filepath.Glob("../../internal/host/*/*.go")
	Must(t, err)
	pattern, wildcard, tried := regexp.MustCompile(`"((?:GET|POST|PUT|DELETE) /(?:v1/|metrics)[^"]*)"`), regexp.MustCompile(`\{[^}]*\}`), 0
	own := regexp.MustCompile(`/v1/page/(tiles|now|logout)|/v1/join`) // A join goes by its invite.
	for _, source := range sources {
		for _, match := range pattern.FindAllStringSubmatch(Read(t, source), -1) {
			if route := wildcard.ReplaceAllString(match[1], "lamp"); !own.MatchString(route) && !strings.HasSuffix(source, "_test.go") {
				response := phone.Open(route, "")
				if tried++; response.StatusCode != 401 && response.StatusCode != 403 {
					t.Errorf("%s answers %s", route, response.Status)
				}
				response.Body.Close()
			}
		}
	}
	if tried < 50 {
		t.Errorf("only %d routes were found", tried)
	}
	phone.Expect("POST /v1/hook/lamp", "true", 403, "only use the tiles")

	// It outlasts any number of other browsers, and follows the program.
	for range 33 {
		SignedIn(t, watcher, HomeLink(t, dir))
	}
	phone.Expect(tile+"note", `"supper"`, 200, "saved")
	Eventually(t, "the greeting", func() bool { return strings.Contains(phone.Expect("GET /v1/page/now", "", 200, ""), "Note: supper") })
	Redeploy(t, dir, strings.NewReplacer(`tile "note"`, `tile "safe"`, `tile "greeting" {}`, "").Replace(Read(t, Family)))
	phone.Expect(tile+"note", `"supper"`, 400, "no tile")
	phone.Expect(tile+"safe", `"open"`, 200, "saved")

	Expect(t, 1, "signed in already", "", "page", "--for", "phone", "--dir", dir)
	Expect(t, 1, "letters, digits", "", "page", "--for", "a b", "--dir", dir)
	Succeed(t, "token", "revoke", "page:phone", "--dir", dir)
	phone.Expect(tile+"lamp", "true", 401, "denied")
	phone.Expect("GET /v1/page/now", "", 401, "denied")
}

func TestAScannerReadsTheQRCodeAndItsLinkSignsIn(t *testing.T) {
	t.Parallel()
	scanner, err := exec.LookPath("zbarimg")
	if err != nil {
		t.Skip("zbarimg is not installed; apt-get install zbar-tools")
	}
	dir, _ := familyHost(t)
	printed := Attempt(t, "", "page", "--for", "küche", "--dir", dir).Stderr

	// A terminal's cell is twice as high as it is wide.
	const scale = 6
	rows := regexp.MustCompile("\x1b\\[30;107m(.*)\x1b\\[0m").FindAllStringSubmatch(printed, -1)
	screen := image.NewGray(image.Rect(0, 0, scale*len([]rune(rows[0][1])), 2*scale*len(rows)))
	for y := range screen.Rect.Dy() {
		cells, inked := []rune(rows[y/scale/2][1]), []string{"▀█", "▄█"}[y/scale%2]
		for x := range screen.Rect.Dx() {
			if !strings.ContainsRune(inked, cells[x/scale]) {
				screen.Set(x, y, color.White)
			}
		}
	}
	var photo bytes.Buffer
	Must(t, png.Encode(&photo, screen))
	scanned, err := exec.Command(scanner, "--quiet", "--raw", "--nodbus", Write(t, "code.png", photo.String())).Output()
	Must(t, err)
	SignedIn(t, Issue(t, dir, "watch"), strings.TrimSpace(string(scanned))).Expect("GET /v1/page/now", "", 200, `"role":"family"`)
}

func TestFewerTilesNeverGiveTheFamilyMore(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	const inputs = "variable \"lamp\" { start = false }\nvariable \"code\" { start = 4711 }\n"
	Redeploy(t, dir, inputs+`tile "lamp" {}`)
	user := Issue(t, dir, "use")
	phone := SignedIn(t, user, HomeLink(t, dir, "--for", "phone"))
	Redeploy(t, dir, inputs)
	Eventually(t, "the default page", func() bool { return strings.Contains(user.Expect("GET /v1/page/now", "", 200, ""), `"4711"`) })
	phone.Expect("POST /v1/page/tiles/code", "0", 400, "no tile")
	phone.Expect("GET /v1/page/now", "", 200, `"values":{}`)
	phone.Expect("GET /v1/page/tiles", "", 200, `"tiles":[]`)
	Expect(t, 1, "has no tiles", "", "page", "--for", "tablet", "--dir", dir)
}

func TestOneNameSignsInOneBrowser(t *testing.T) {
	t.Parallel()
	pi, laptop := WithLaptop(t)
	pi.Deploy(Read(t, Family))
	atPi, atLaptop := Issue(t, pi.Dir, "watch"), Issue(t, laptop.Dir, "use")
	replaced := WithPass(t, atPi, HomeLink(t, pi.Dir, "--for", "phone"))
	second := WithPass(t, atLaptop, HomeLink(t, laptop.Dir, "--for", "phone"))
	SignedIn(t, atPi, HomeLink(t, pi.Dir, "--for", "phone"))
	second.Expect("POST /v1/page/login", "", 401, "by another link")
	pi.Do("token", "revoke", "page:phone")
	for _, pass := range []Caller{replaced, second} {
		pass.Expect("POST /v1/page/login", "", 401, "has been used")
	}
}

func TestAHostThatIsBehindHonoursNoWithdrawnTile(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	tv := NewDevice(t, "tv").Join(pi, "")
	const inputs = "input \"lamp\" { type = bool }\ninput \"door\" { type = bool }\ntile \"lamp\" {}\n"
	pi.Deploy(inputs)
	phone := SignedIn(t, Issue(t, tv.Dir, "watch"), HomeLink(t, tv.Dir, "--for", "phone"))
	for range 4 {
		pi.Deploy(inputs + `tile "door" {}`)
		Eventually(t, "the tile", func() bool { return strings.Contains(phone.Expect("GET /v1/page/tiles", "", 200, ""), "Door") })
		tv.Signal(syscall.SIGSTOP)
		status := make(chan int, 1)
		pi.AwaitAway("tv")
		go func() {
			defer close(status)
			if response, err := phone.Try("POST /v1/page/tiles/door", "true"); err == nil {
				response.Body.Close()
				status <- response.StatusCode
			}
		}()
		pi.Deploy(inputs)
		tv.Signal(syscall.SIGCONT)
		if got := <-status; got != 400 && got != 503 {
			t.Fatalf("a tap on the withdrawn tile got %d", got)
		}
	}
}
