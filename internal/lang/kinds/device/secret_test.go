package device_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

// echoBody answers with the request's body, and refuses it under /refuse.
func echoBody(t *testing.T) string {
	return rig.Serve(t, func(w http.ResponseWriter, r *http.Request) {
		text, _ := io.ReadAll(r.Body)
		if strings.HasPrefix(r.URL.Path, "/refuse") {
			w.WriteHeader(http.StatusUnauthorized)
		}
		_, _ = w.Write(text)
	}).URL
}

func TestASecretIsHiddenHoweverItIsSpelt(t *testing.T) {
	r := rig.New(t, `request "it" { ; from = in ; url = %q ; body = value ; secret_headers = { Key = "key" } ; path = ["a"] ; }`, echoBody(t))
	r.Secrets["key"] = `ab/c+d"é🔑`
	for _, spelling := range []string{`ab/c+d\"é🔑`, `ab\/c\u002Bd\u0022\u00e9\ud83d\udd11`, `ab%2Fc%2bd%22%C3%A9%F0%9F%94%91`, `YWIvYytkIsOp8J+UkQ==`} {
		r.Emitted = nil
		must(t, r.Act(`{"a":"<`+spelling+`>"}`))
		rig.Equal(t, r.Emitted, `"<[secret]>"`)
	}
}

func TestOnlyTheKeysInASecretURLAreHiddenInAnswers(t *testing.T) {
	r := rig.New(t, `request "it" { ; from = in ; url_secret = "url" ; body = value ; }`)
	url := echoBody(t)
	const rest = "/berlin-tempelhof/Xk29fPq81LmZ?current=temperature_2m,wind_speed_10m&key=hunter2&sig=a%2Fb%2Bcde"
	r.Secrets["url"] = url + rest
	must(t, r.Act("berlin-tempelhof temperature_2m Xk29fPq81LmZ hunter2 a/b+cde"))
	rig.Equal(t, r.Emitted, `"berlin-tempelhof temperature_2m [secret] [secret] [secret]"`)
	r.Secrets["url"] = url + "/refuse" + rest
	rig.Mentions(t, r.Act("berlin-tempelhof hunter2"), `"[secret] [secret]"`)
}

func TestEachLineOfASecretIsHidden(t *testing.T) {
	r := rig.New(t, `sensor "it" { ; command = ["sh", "-c", "printenv KEY; exit 1"] ; secret_env = { KEY = "key" } ; }`)
	r.Secrets["key"] = "hunter2first\nhunter2second"
	_ = r.Start().Finish()
	rig.Equal(t, r.Emitted, `"[secret]"`, `"[secret]"`)
}

func TestAKeyInPlaceOfAUserIsSentAndHidden(t *testing.T) {
	url, requests := rig.Record(t, "Authorization")
	r := rig.New(t, `http "it" { ; from = in ; url_secret = "url" ; body = "" ; }`)
	r.Secrets["url"] = strings.Replace(url, "//", "//hunter2@", 1)
	must(t, r.Act(""))
	rig.Equal(t, rig.Receive(t, requests), "POST /", "Basic aHVudGVyMjo=", "")
	r = rig.New(t, `request "it" { ; from = in ; url_secret = "url" ; body = value ; }`)
	r.Secrets["url"] = strings.Replace(echoBody(t), "//", "//hunter2@", 1)
	must(t, r.Act("hunter2"))
	rig.Equal(t, r.Emitted, `"[secret]"`)
}

func TestWordsOfASecretURLStayInAnswers(t *testing.T) {
	for query, word := range map[string]string{
		"keyword=kitchen": "kitchen", "signal=temperature": "temperature", "compass=northwest": "northwest", "author=austen": "austen",
		"room=upstairsLivingRoomWindow": "upstairsLivingRoomWindow", "fields=precipitationProbability": "precipitationProbability",
	} {
		r := rig.New(t, `request "it" { ; from = in ; url_secret = "url" ; body = value ; }`)
		r.Secrets["url"] = echoBody(t) + "/?" + query + "&apikey=hunter2&X-Auth=hunter3&dbpass=hunter4"
		must(t, r.Act(word+" hunter2 hunter3 hunter4"))
		rig.Equal(t, r.Emitted, `"`+word+` [secret] [secret] [secret]"`)
	}
}

func TestASecretURLNeverHidesANameThatTheProgramReads(t *testing.T) {
	r := rig.New(t, `request "it" { ; from = in ; url_secret = "url" ; body = value ; path = ["pm2p5Avg24h1"] ; type = optional(int) ; }`)
	r.Secrets["url"] = echoBody(t) + "/?sort_key=pm2p5Avg24h1"
	must(t, r.Act(`{"pm2p5Avg24h1" : 7}`))
	rig.Equal(t, r.Emitted, `7`)
	r = rig.New(t, `request "it" { ; from = in ; url_secret = "url" ; body = value ; }`)
	r.Secrets["url"] = echoBody(t) + "/?apikey=hunter2"
	must(t, r.Act(`{"hunter2":1}`))
	rig.Equal(t, r.Emitted, `"{\"[secret]\":1}"`)
}
