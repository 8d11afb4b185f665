package device_test

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const picture = "\xff\xd8\x00=\r\n\xff\xd9"

var pictureAsText = base64.StdEncoding.EncodeToString([]byte(picture))

// pictures makes bytes of what the rig's input gets.
const pictures = `map "picture" { ; from = in ; to = base64decode(value) ; } ; `

func sendPicture(t *testing.T, r *rig.Rig) {
	t.Helper()
	must(t, r.Processor.Process(r, 0, value.Bytes([]byte(picture))))
	must(t, r.Outbox.Check(r.Handed[0]))
	must(t, r.CarryOut())
}

func TestAServerGetsBytesAsTheyAre(t *testing.T) {
	t.Parallel()
	url, requests := rig.Record(t, "Content-Type")
	for _, c := range []struct{ kind, attributes, contentType, body string }{
		{"http", `body = value ; headers = { Content-Type = "image/jpeg" }`, "image/jpeg", picture},
		{"http", "", "application/octet-stream", picture},
		{"notify", "", "application/octet-stream", picture},
		{"request", `method = "POST"`, "application/octet-stream", picture},
		{"http", `headers = { Content-Type = "application/json" }`, "application/json", `"` + pictureAsText + `"`},
		{"http", "body = [value]", "application/json", `["` + pictureAsText + `"]`},
		{"http", "body = base64encode(value)", "text/plain; charset=utf-8", pictureAsText},
	} {
		sendPicture(t, rig.New(t, pictures+`%s "it" { ; from = picture ; url = %q ; %s ; }`, c.kind, url, c.attributes))
		rig.Equal(t, rig.Receive(t, requests), "POST /", c.contentType, c.body)
	}
}

func TestACommandGetsBytesAsTheyAre(t *testing.T) {
	t.Parallel()
	r := rig.New(t, pictures+`exec "it" { ; from = picture ; command = ["cat"] ; stdin = value ; type = bytes ; }`)
	sendPicture(t, r)
	rig.Equal(t, r.Emitted, `"`+pictureAsText+`"`)
}

func TestAFileGetsBytesAsTheyAre(t *testing.T) {
	t.Parallel()
	for mode, want := range map[string]string{"append": picture + picture, "replace": picture} {
		r := rig.New(t, pictures+`file "it" { ; from = picture ; path = "a" ; line = value ; mode = %q ; }`, mode)
		sendPicture(t, r)
		sendPicture(t, r)
		data, err := os.ReadFile(filepath.Join(r.Folder, "a"))
		must(t, err)
		rig.Equal(t, []string{string(data)}, want)
	}
}

func TestAnEditDoesNotMakeWaitingTextPassForBytes(t *testing.T) {
	t.Parallel()
	const text, bytes = `file "it" { ; from = in ; path = "a" ; line = value ; }`, `file "it" { ; from = in ; path = "a" ; line = bytes(value) ; }`
	tooLargeToMakeAgain := strings.Repeat("AAAA", 300_000)
	rig.Mentions(t, rig.Waits(t, tooLargeToMakeAgain, text, bytes).CarryOut(), "an edit has changed")
	rig.Mentions(t, rig.Waits(t, tooLargeToMakeAgain, bytes, text).CarryOut(), "an edit has changed")
}

func TestABrokerGetsBytesAsTheyAre(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	published := broker.Subscribe("#")
	sendPicture(t, rig.New(t, pictures+`mqtt_out "it" { ; from = picture ; broker = %q ; topic = "a" ; }`, broker.URL))
	rig.Equal(t, []string{rig.Receive(t, published)}, "a "+picture)
}
