package http_test

import (
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

const posting = `http "it" { ; from = in ; url = %q ; headers = { content-type = %q } ; body = %s ; }`

func TestABodyHasTheFormThatItsContentTypeStates(t *testing.T) {
	t.Parallel()
	const form = "application/x-www-form-urlencoded"
	url, requests := rig.Record(t)
	for _, c := range []struct{ contentType, body, want string }{
		{form, `{ text = value, n = [1, 2], none = null, more = { a = true } }`, "more=%7B%22a%22%3Atrue%7D&n=1&n=2&text=T%C3%BCr+%26+%2B2"},
		{form, `{ for k in [value] : k => 1 }`, "T%C3%BCr+%26+%2B2=1"},
		{form, `"text=${urlencode(value)}"`, "text=T%C3%BCr%20%26%20%2B2"},
		{form + "; charset=ISO-8859-1", `{ text = value }`, "text=T%FCr+%26+%2B2"},
		{"text/plain; charset=ISO-8859-1", `value`, "T\xfcr & +2"},
		{"text/plain; charset=utf-8", `{ text = value }`, `{"text":"Tür & +2"}`},
	} {
		must(t, rig.New(t, posting, url, c.contentType, c.body).Act("Tür & +2"))
		rig.Equal(t, rig.Receive(t, requests), "POST /", c.want)
	}
	rig.Mentions(t, rig.New(t, posting, url, "text/plain; charset=latin1", "value").Expect("门", "failed"), "charset")
	_, err := rig.Compile(fmt.Sprintf(posting, url, "text/xml", "{ text = value }"))
	rig.Mentions(t, err, "write the body as text")
}

func TestAMultipartFormHasItsBytesAsFiles(t *testing.T) {
	t.Parallel()
	url, requests := rig.Record(t, "Content-Type")
	must(t, rig.New(t, posting, url, "multipart/form-data", `{ caption = value, photo = base64decode("/9j/AA==") }`).Act("a\r\n--b"))
	request := rig.Receive(t, requests)
	_, parameters, err := mime.ParseMediaType(request[1])
	must(t, err)
	parts := multipart.NewReader(strings.NewReader(request[2]), parameters["boundary"])
	for _, want := range [][]string{{"caption", "", "", "a\r\n--b"}, {"photo", "photo", "image/jpeg", "\xff\xd8\xff\x00"}} {
		part, err := parts.NextPart()
		must(t, err)
		data, err := io.ReadAll(part)
		must(t, err)
		rig.Equal(t, []string{part.FormName(), part.FileName(), part.Header.Get("Content-Type"), string(data)}, want...)
	}
}

func TestAWrongCharsetDoesNotGarbleUTF8(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ charset, answer, want string }{
		{"us-ascii", `["Störung"]`, "Störung"},
		{"ISO-8859-1", "Störung", "Störung"},
		{"windows-1251", `["Авария"]`, "Авария"},
		{"ISO-8859-1", "[\"St\xf6rung\"]", "Störung"},
		{"windows-1251", "\xcd\xb3", "Ні"},
		{"GBK", "[\"\xd7\xb4\xcc\xac\"]", "状态"},
	} {
		server := rig.Serve(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json; charset="+c.charset)
			_, _ = io.WriteString(w, c.answer)
		})
		r := rig.New(t, `request "it" { ; from = in ; url = %q ; type = list(string) ; }`, server.URL)
		must(t, r.Act(""))
		rig.Equal(t, r.Emitted, `["`+c.want+`"]`)
	}
}

func TestAProgramFromBeforeVersion4SendsWhatItDid(t *testing.T) {
	t.Parallel()
	url, requests := rig.Record(t)
	for _, stated := range []string{"text/xml", "application/x-www-form-urlencoded", "multipart/form-data"} {
		for body, want := range map[string]string{"{ a = value }": `{"a":"on"}`, "[value]": `["on"]`} {
			_ = rig.Former(t, posting, url, stated, body).Expect("on", "done")
			rig.Equal(t, rig.Receive(t, requests), "POST /", want)
		}
	}
	r := rig.Former(t, `input "raw" { type = bytes } ; http "it" { ; from = raw ; url = %q ; body = value ; }`, url)
	testkit.Must(t, errors.Join(r.Processor.Process(r, 0, component.Bytes([]byte{1, 2})), r.CarryOut()))
	rig.Equal(t, rig.Receive(t, requests), "POST /", "AQI=")
}
