package device_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

// echoBody answers with the request's body, and refuses it under /refuse.
func echoBody(t *testing.T) string {
	return serve(t, func(w http.ResponseWriter, r *http.Request) {
		text, _ := io.ReadAll(r.Body)
		if strings.HasPrefix(r.URL.Path, "/refuse") {
			w.WriteHeader(http.StatusUnauthorized)
		}
		_, _ = w.Write(text)
	}).URL
}

func TestASecretIsHiddenHoweverItIsSpelt(t *testing.T) {
	r := newRig(t, `request "it" { ; from = in ; url = %q ; body = value ; secret_headers = { Key = "key" } ; path = ["a"] ; }`, echoBody(t))
	r.secrets["key"] = `ab/c+d"é🔑`
	for _, spelling := range []string{`ab/c+d\"é🔑`, `ab\/c\u002Bd\u0022\u00e9\ud83d\udd11`, `ab%2Fc%2bd%22%C3%A9%F0%9F%94%91`, `YWIvYytkIsOp8J+UkQ==`} {
		r.emitted = nil
		must(t, r.act(`{"a":"<`+spelling+`>"}`))
		equal(t, r.emitted, `"<[secret]>"`)
	}
}

func TestOnlyTheKeysInASecretURLAreHiddenInAnswers(t *testing.T) {
	r := newRig(t, `request "it" { ; from = in ; url_secret = "url" ; body = value ; }`)
	url := echoBody(t)
	const rest = "/berlin-tempelhof/Xk29fPq81LmZ?current=temperature_2m,wind_speed_10m&key=hunter2&sig=a%2Fb%2Bcde"
	r.secrets["url"] = url + rest
	must(t, r.act("berlin-tempelhof temperature_2m Xk29fPq81LmZ hunter2 a/b+cde"))
	equal(t, r.emitted, `"berlin-tempelhof temperature_2m [secret] [secret] [secret]"`)
	r.secrets["url"] = url + "/refuse" + rest
	mentions(t, r.act("berlin-tempelhof hunter2"), `"[secret] [secret]"`)
}

func TestEachLineOfASecretIsHidden(t *testing.T) {
	r := newRig(t, `sensor "it" { ; command = ["sh", "-c", "printenv KEY; exit 1"] ; secret_env = { KEY = "key" } ; }`)
	r.secrets["key"] = "hunter2first\nhunter2second"
	_ = r.start().finish()
	equal(t, r.emitted, `"[secret]"`, `"[secret]"`)
}

func TestAKeyInPlaceOfAUserIsSentAndHidden(t *testing.T) {
	url, requests := record(t, "Authorization")
	r := newRig(t, `http "it" { ; from = in ; url_secret = "url" ; body = "" ; }`)
	r.secrets["url"] = strings.Replace(url, "//", "//hunter2@", 1)
	must(t, r.act(""))
	equal(t, receive(t, requests), "POST /", "Basic aHVudGVyMjo=", "")
	r = newRig(t, `request "it" { ; from = in ; url_secret = "url" ; body = value ; }`)
	r.secrets["url"] = strings.Replace(echoBody(t), "//", "//hunter2@", 1)
	must(t, r.act("hunter2"))
	equal(t, r.emitted, `"[secret]"`)
}

func TestWordsOfASecretURLStayInAnswers(t *testing.T) {
	for query, word := range map[string]string{
		"keyword=kitchen": "kitchen", "signal=temperature": "temperature", "compass=northwest": "northwest", "author=austen": "austen",
		"room=upstairsLivingRoomWindow": "upstairsLivingRoomWindow", "fields=precipitationProbability": "precipitationProbability",
	} {
		r := newRig(t, `request "it" { ; from = in ; url_secret = "url" ; body = value ; }`)
		r.secrets["url"] = echoBody(t) + "/?" + query + "&apikey=hunter2&X-Auth=hunter3&dbpass=hunter4"
		must(t, r.act(word+" hunter2 hunter3 hunter4"))
		equal(t, r.emitted, `"`+word+` [secret] [secret] [secret]"`)
	}
}

func TestASecretURLNeverHidesANameThatTheProgramReads(t *testing.T) {
	r := newRig(t, `request "it" { ; from = in ; url_secret = "url" ; body = value ; path = ["pm2p5Avg24h1"] ; type = optional(int) ; }`)
	r.secrets["url"] = echoBody(t) + "/?sort_key=pm2p5Avg24h1"
	must(t, r.act(`{"pm2p5Avg24h1" : 7}`))
	equal(t, r.emitted, `7`)
	r = newRig(t, `request "it" { ; from = in ; url_secret = "url" ; body = value ; }`)
	r.secrets["url"] = echoBody(t) + "/?apikey=hunter2"
	must(t, r.act(`{"hunter2":1}`))
	equal(t, r.emitted, `"{\"[secret]\":1}"`)
}
