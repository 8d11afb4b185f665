package main

import (
	"bytes"
	"image"
	"image/color"
	"image/png"
	"net/url"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
)

const family = "testdata/family.hcl"

// familyHost runs a lone host with the family's program.
func familyHost(t *testing.T) (dir string, host *process) {
	t.Helper()
	dir, host = alone(t)
	succeed(t, "deploy", family, "--dir", dir)
	return dir, host
}

// withPass holds the pass of a link. like reaches the link's host.
func withPass(t *testing.T, like caller, link string) caller {
	t.Helper()
	address, err := url.Parse(link)
	must(t, err)
	like.token = address.Fragment
	return like
}

// signedIn trades that pass for its token, as the page does.
func signedIn(t *testing.T, like caller, link string) caller {
	t.Helper()
	like = withPass(t, like, link)
	like.token = decode[bodyline.Token](t, like.expect("POST /v1/page/login", "", 200, "token"))[0].Token
	return like
}

func TestAFamilyTokenUsesTheTilesAndNothingElse(t *testing.T) {
	t.Parallel()
	dir, _ := familyHost(t)
	watcher := issue(t, dir, "watch")
	phone := signedIn(t, watcher, homeLink(t, dir, "--for", "phone"))
	expect(t, 0, "saved", `{"degrees":19.25,"pin":"hidden"}`, "send", "climate", "--dir", dir)
	expect(t, 0, "saved", `"hidden"`, "send", "safe", "--dir", dir)

	const tile = "POST /v1/page/tiles/"
	phone.expect(tile+"target", "25", 200, "saved")
	if now := phone.expect("GET /v1/page/now", "", 200, `"target":{"json":"25"`); strings.Contains(now, "hidden") || !strings.Contains(now, "19.25") {
		t.Errorf("the page is told %s", now)
	}
	phone.expect(tile+"target", "26", 400, "the most is 25")
	phone.expect(tile+"target", "14", 400, "the least is 15")
	phone.expect(tile+"target", "20 21", 400, "more than one")
	phone.expect(tile+"target", "", 400, "rejected")
	phone.expect(tile+"treat", "3", 400, "not one of the choices")
	phone.expect(tile+"wake", `"soon"`, 400, "time of day")
	phone.expect(tile+"warmth", "5", 403, "not a control")
	phone.expect(tile+"camera", `""`, 403, "not a control")
	phone.expect(tile+"safe", `"open"`, 400, "no tile")
	phone.expect("GET /v1/page/tiles/greeting/picture", "", 400, "not a picture")
	watcher.expect(tile+"lamp", "true", 403, "forbidden")

	// Each route that the host's source names, so that a new one is tried too.
	sources, err := filepath.Glob("../../internal/host/*/*.go")
	must(t, err)
	pattern, wildcard, tried := regexp.MustCompile(`"((?:GET|POST|PUT|DELETE) /(?:v1/|metrics)[^"]*)"`), regexp.MustCompile(`\{[^}]*\}`), 0
	own := regexp.MustCompile(`/v1/page/(tiles|now|logout)|/v1/join`) // A join goes by its invite.
	for _, source := range sources {
		for _, match := range pattern.FindAllStringSubmatch(read(t, source), -1) {
			if route := wildcard.ReplaceAllString(match[1], "lamp"); !own.MatchString(route) && !strings.HasSuffix(source, "_test.go") {
				response := phone.open(route, "")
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
	phone.expect("POST /v1/hook/lamp", "true", 403, "only use the tiles")

	// It outlasts any number of other browsers, and follows the program.
	for range 33 {
		signedIn(t, watcher, homeLink(t, dir))
	}
	phone.expect(tile+"note", `"supper"`, 200, "saved")
	eventually(t, "the greeting", func() bool { return strings.Contains(phone.expect("GET /v1/page/now", "", 200, ""), "Note: supper") })
	redeploy(t, dir, strings.NewReplacer(`tile "note"`, `tile "safe"`, `tile "greeting" {}`, "").Replace(read(t, family)))
	phone.expect(tile+"note", `"supper"`, 400, "no tile")
	phone.expect(tile+"safe", `"open"`, 200, "saved")

	expect(t, 1, "signed in already", "", "page", "--for", "phone", "--dir", dir)
	expect(t, 1, "letters, digits", "", "page", "--for", "a b", "--dir", dir)
	succeed(t, "token", "revoke", "page:phone", "--dir", dir)
	phone.expect(tile+"lamp", "true", 401, "denied")
	phone.expect("GET /v1/page/now", "", 401, "denied")
}

func TestAScannerReadsTheQRCodeAndItsLinkSignsIn(t *testing.T) {
	t.Parallel()
	scanner, err := exec.LookPath("zbarimg")
	if err != nil {
		t.Skip("zbarimg is not installed; apt-get install zbar-tools")
	}
	dir, _ := familyHost(t)
	printed := attempt(t, "", "page", "--for", "küche", "--dir", dir).stderr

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
	must(t, png.Encode(&photo, screen))
	scanned, err := exec.Command(scanner, "--quiet", "--raw", "--nodbus", write(t, "code.png", photo.String())).Output()
	must(t, err)
	signedIn(t, issue(t, dir, "watch"), strings.TrimSpace(string(scanned))).expect("GET /v1/page/now", "", 200, `"role":"family"`)
}

func TestFewerTilesNeverGiveTheFamilyMore(t *testing.T) {
	t.Parallel()
	dir, _ := alone(t)
	const inputs = "variable \"lamp\" { start = false }\nvariable \"code\" { start = 4711 }\n"
	redeploy(t, dir, inputs+`tile "lamp" {}`)
	user := issue(t, dir, "use")
	phone := signedIn(t, user, homeLink(t, dir, "--for", "phone"))
	redeploy(t, dir, inputs)
	eventually(t, "the default page", func() bool { return strings.Contains(user.expect("GET /v1/page/now", "", 200, ""), `"4711"`) })
	phone.expect("POST /v1/page/tiles/code", "0", 400, "no tile")
	phone.expect("GET /v1/page/now", "", 200, `"values":{}`)
	phone.expect("GET /v1/page/tiles", "", 200, `"tiles":[]`)
	expect(t, 1, "has no tiles", "", "page", "--for", "tablet", "--dir", dir)
}

func TestOneNameSignsInOneBrowser(t *testing.T) {
	t.Parallel()
	pi, laptop := withLaptop(t)
	pi.deploy(read(t, family))
	atPi, atLaptop := issue(t, pi.dir, "watch"), issue(t, laptop.dir, "use")
	replaced := withPass(t, atPi, homeLink(t, pi.dir, "--for", "phone"))
	second := withPass(t, atLaptop, homeLink(t, laptop.dir, "--for", "phone"))
	signedIn(t, atPi, homeLink(t, pi.dir, "--for", "phone"))
	second.expect("POST /v1/page/login", "", 401, "by another link")
	pi.do("token", "revoke", "page:phone")
	for _, pass := range []caller{replaced, second} {
		pass.expect("POST /v1/page/login", "", 401, "has been used")
	}
}

func TestAHostThatIsBehindHonoursNoWithdrawnTile(t *testing.T) {
	t.Parallel()
	pi := newDevice(t, "pi").found("storage")
	tv := newDevice(t, "tv").join(pi, "")
	const inputs = "input \"lamp\" { type = bool }\ninput \"door\" { type = bool }\ntile \"lamp\" {}\n"
	pi.deploy(inputs)
	phone := signedIn(t, issue(t, tv.dir, "watch"), homeLink(t, tv.dir, "--for", "phone"))
	for range 4 {
		pi.deploy(inputs + `tile "door" {}`)
		eventually(t, "the tile", func() bool { return strings.Contains(phone.expect("GET /v1/page/tiles", "", 200, ""), "Door") })
		tv.signal(syscall.SIGSTOP)
		status := make(chan int, 1)
		pi.awaitAway("tv")
		go func() {
			defer close(status)
			if response, err := phone.try("POST /v1/page/tiles/door", "true"); err == nil {
				response.Body.Close()
				status <- response.StatusCode
			}
		}()
		pi.deploy(inputs)
		tv.signal(syscall.SIGCONT)
		if got := <-status; got != 400 && got != 503 {
			t.Fatalf("a tap on the withdrawn tile got %d", got)
		}
	}
}
