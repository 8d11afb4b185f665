package api

import (
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const notes = `
input "write" { type = { name = string, text = string } }
fold "notes" {
  from   = write
  key    = value.name
  start  = ""
  next   = value.text
  emit   = value.name
  forget = state == ""
}
output "written" { from = notes }
`

func TestKeysArePagedWholeAndForgottenThroughALostHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	b, c := NewDevice(t, "b").Join(a, "storage"), NewDevice(t, "c").Join(a, "storage")
	a.HeldBy("a", "b", "c")
	a.Deploy(strings.Replace(notes, "forget", "# forget", 1))
	want, sent := map[string]string{}, 0
	write := func(d *Device, texts map[string]string) {
		var lines []string
		for name, text := range texts {
			lines = append(lines, fmt.Sprintf(`{"name":%q,"text":%q}`, name, text))
			if want[name] = text; text == "" {
				delete(want, name)
			}
		}
		d.Send("write", lines...)
		sent += len(lines)
		d.Do("recv", "written", "--after", fmt.Sprint(sent-1), "--watch", "--stream", streamOf(d, "written"), "--count", "1")
	}
	first, second := map[string]string{"long": strings.Repeat("l", 26<<10)}, map[string]string{}
	for n := range 350 {
		name := fmt.Sprintf("é/%d &", n)
		if first[name] = fmt.Sprint(n); n%7 == 0 {
			second[name] = ""
		}
	}
	for n := range 3 { // These are blobs, and fill more than one answer.
		first[fmt.Sprint("huge", n)] = strings.Repeat(fmt.Sprint(n), 2<<20)
	}
	write(a, first)
	a.Deploy(notes)
	write(a, second)
	a.Kill()
	c.AwaitAway("a")
	c.Await("a majority", func(s api.Status) bool { return s.Majority })

	check := func(how string, keys map[string]json.RawMessage) {
		t.Helper()
		for name, text := range want {
			if string(keys[name]) != `"`+text+`"` {
				t.Fatalf("%s, key %q has %.40s, want %.40s", how, name, keys[name], text)
			}
		}
		if len(keys) != len(want) {
			t.Fatalf("%s, there are %d keys, want %d", how, len(keys), len(want))
		}
	}
	show := func(d *Device, args ...string) api.Standing {
		return Fetch[api.Values](t, append([]string{"show", "notes", "--dir", d.Dir}, args...)...).Components[0]
	}
	check("by show --all", show(b, "--all").Keys)
	if page := show(c); len(page.Keys) != 100 || !strings.Contains(string(page.Keys["long"]), "too large") || len(show(c, "--after", *page.LastKey).Keys) != 100 {
		t.Errorf("show gives %d keys up to %q, and %.40s", len(page.Keys), *page.LastKey, page.Keys["long"])
	}
	if got := show(c, "huge1").Keys["huge1"]; len(got) != len(want["huge1"])+2 {
		t.Errorf("a key that is named shows as %.40s", got)
	}

	reader, paged := c.Confined("reader", "--role", "watch"), map[string]json.RawMessage{}
	for page := (api.Standing{MoreKeys: true, LastKey: new("")}); page.MoreKeys; {
		page = Decode[api.Values](t, reader.Expect("GET /v1/values/notes?whole=true&limit=43&after="+url.QueryEscape(*page.LastKey), "", 200, ""))[0].Components[0]
		if len(page.Keys) == 0 || len(page.Keys) > 43 {
			t.Fatalf("a page has %d keys", len(page.Keys))
		}
		for name, text := range page.Keys {
			if paged[name] != nil {
				t.Fatalf("key %q came twice", name)
			}
			paged[name] = text
		}
	}
	check("page by page", paged)
	reader.Expect("GET /v1/values/notes?limit=10001", "", 400, "limit is from 1")
}

func TestAnEmptyKeyIsShownAndPagedLikeAnyOther(t *testing.T) {
	t.Parallel()
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(notes)
	d.Send("write", `{"name":"","text":"nameless"}`, `{"name":"a","text":"named"}`)
	d.Do("recv", "written", "--count", "2")
	if got := d.Do("show", "notes", ""); !strings.Contains(got, "nameless") || strings.Contains(got, "named") {
		t.Errorf("the empty key shows as %s", got)
	}
	if got := d.Do("show", "notes", "--after", ""); strings.Contains(got, "nameless") || !strings.Contains(got, "named") {
		t.Errorf("the keys after it show as %s", got)
	}
	d.Confined("reader", "--role", "watch").Expect("GET /v1/values/notes?limit=1", "", 200, `"last_key":""`)
}

func streamOf(d *Device, output string) string {
	return Fetch[struct{ Stream string }](d.T, "recv", output, "--watch", "--after", "0", "--count", "1", "--dir", d.Dir).Stream
}
