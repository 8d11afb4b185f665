package device_test

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

// See journal/bugs/url-secret-answer.md.
func TestAKeyOfPlainWordsIsHiddenOnceItIsASecretOfItsOwn(t *testing.T) {
	for naming, want := range map[string]string{``: `"purple-kitchen"`, `secret_headers = { X-Topic = "topic" } ;`: `"[secret]"`} {
		r := rig.New(t, `request "it" { ; from = in ; url_secret = "url" ; body = value ; %s }`, naming)
		r.Secrets["url"], r.Secrets["topic"] = echoBody(t)+"/purple-kitchen?key=hunter2", "purple-kitchen"
		must(t, r.Act("purple-kitchen"))
		rig.Equal(t, r.Emitted, want)
	}
}
