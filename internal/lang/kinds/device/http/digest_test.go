package http_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

func TestDigestRepeatsTheServersWordsExactly(t *testing.T) {
	for _, said := range []string{"realm=\"Entr\xe9e\"", "realm=\"a\tb\u00a0c\"", `realm="a\"b\\c"`, `opaque=""`} {
		server := rig.Serve(t, func(w http.ResponseWriter, r *http.Request) {
			if !strings.Contains(r.Header.Get("Authorization"), said) {
				w.Header().Set("WWW-Authenticate", `Digest nonce="n", qop="auth", `+said)
				w.WriteHeader(http.StatusUnauthorized)
			}
		})
		r := rig.New(t, `request "it" { ; from = in ; url = %q ; username = "admin" ; password_secret = "key" ; }`, server.URL)
		r.Secrets["key"] = "hunter2"
		if err := r.Act("a"); err != nil {
			t.Errorf("%q: %v", said, err)
		}
	}
}
