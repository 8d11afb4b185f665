package device_test

import (
	"net/url"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

func TestASecretIsHiddenInJSONInsideAURL(t *testing.T) {
	r := rig.New(t, `request "it" { ; from = in ; url = %q ; body = value ; secret_headers = { Key = "key" } ; }`, echoBody(t))
	for secret, spelt := range map[string]string{
		"élan vital": `\u00e9lan vital`, `say"when/`: `say\"when\/`, `back\"slash`: `back\\\"slash`,
		"door🔑": `door\ud83d\udd11`, "twicé": `twic\\u00e9`, `only\\url`: `only\\url`,
	} {
		r.Secrets["key"], r.Emitted = secret, nil
		must(t, r.Act("<"+url.QueryEscape(spelt)+">%5C%"))
		rig.Equal(t, r.Emitted, `"<[secret]>%5C%"`)
	}
}
