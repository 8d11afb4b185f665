package payload_test

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/payload"
)

const (
	form  = "application/x-www-form-urlencoded"
	parts = "multipart/form-data; boundary=b"
)

func part(disposition, content string) string {
	return "--b\r\nContent-Disposition: form-data; " + disposition + "\r\n\r\n" + content + "\r\n"
}

var calls = []struct{ typ, query, contentType, content, want string }{
	// JSON of the very type is not touched.
	{"optional(string)", "", form, `"none"`, `"none"`},
	{"string", "text=+a%26b+&id=7", "", "", `" a&b "`},
	{"bytes", "", "application/json", `"AP8="`, `"AP8="`},
	{"{ value = int }", `value={"value":1}`, "", "", `{"value":1}`},
	{"optional({ a = int })", "value=null", "", "", "null"},
	{"int", "", "", "\ufeff1\r\n", "1"},

	{"{ wet = bool }", "", form, `{"wet":"ON","rssi":-61}`, `{"wet":true}`},
	{"{ temp = float, hum = optional(int) }", "temp=21.5&id=shed", "", "", `{"hum":null,"temp":21.5}`},
	{"{ room = string, temp = float }", "room=hall&temp=1", "application/json", `{"temp":2.5}`, `{"room":"hall","temp":2.5}`},
	{"{ room = optional(string), temp = float }", "room=hall", "", `{"temp":2.5}`, `{"room":"hall","temp":2.5}`},
	{"{ text = string, value = int }", "text=a&value=3", "", "", `{"text":"a","value":3}`},
	{"{ tempf = float }", "tempf=1", "text/plain", "PASSKEY=x&tempf=41.2\n", `{"tempf":41.2}`},
	{"{ who = string }", "", form + "; charset=ISO-8859-1", "who=J%F6rg+B", `{"who":"Jörg B"}`},
	{"{ on = list(int), off = list(int) }", "on=1&on=2&off=3", "", "", `{"off":[3],"on":[1,2]}`},
	{"{ payload = { event = string } }", "", form, "payload=%7B%22event%22%3A%22play%22%7D", `{"payload":{"event":"play"}}`},
	{"{ at = time }", "at=2026-07-14+06:30", "", "", `{"at":"2026-07-14T04:30:00Z"}`},
	{"{ a = optional(int) }", "", "", "", `{"a":null}`},
	{"map(float)", "a=1.5&b=2.5", "", "", `{"a":1.5,"b":2.5}`},
	{"{ door = int, pic = bytes }", "", parts, part(`name="door"`, "2") + part(`name="pic"; filename="a.jpg"`, "\x00\xff") + "--b--\r\n", `{"door":2,"pic":"AP8="}`},

	{"bytes", "", parts, part(`name="pic"; filename="a.jpg"`, "\x00\xff") + "--b--\r\n", `"AP8="`},
	{"bytes", "", "image/jpeg", "\x00\xff", `"AP8="`},
	{"string", "", form, "tempf=41.2&humidity=88", `"tempf=41.2&humidity=88"`},
	{"string", "", "text/plain", "Someone rang\n", `"Someone rang"`},
	{"string", "temp=5.1&id=100%", "", "", `"temp=5.1&id=100%"`},
	{"string", "", "", "", `""`},
	{"float", "temp=21.5", "", "", "21.5"},
	{"float", "text=21.5", "", "", "21.5"},
	{"float", "", form, "temp=21.5", "21.5"},
	{"string", "", parts, part(`name="message"`, "") + "--b--\r\n", `""`},
	{"optional(bool)", "on=", "", "", "null"},
	{"bool", "off", "", "", "false"},
	{"bool", "value=ON", "", "", "true"},
	{"bool", "", "", "", "true"},
	{"optional(bool)", "", "", "", "null"},

	{"{ a = optional(string) }", "id=1", "", `{"a":"unknown"}`, `{"a":"unknown"}`},
	{"bytes", "text=hello!", "", "", "! "},
	{"string", "text=50%", "", "", "! the query"},
	{"{ a = optional(int) }", "text=hello", "", "", "! none of the fields"},
	{"{ a = optional(int) }", "", "text/xml", `<?xml version="1.0"?><a>1</a>`, "! want an object"},
	{"map(string)", "", "", `<a b="1"/>`, "! want an object"},
	{"bool", "value=", "", "", "! no reading"},
	{"bool", "state=", "", "", "! no reading"},
	{"list(string)", "", form, "people=", "! no reading"},
	{"bytes", "", parts, part(`name="pic"; filename="a.jpg"`, "") + "--b--\r\n", "! no reading"},
	{"int", "", "", "", "! no reading"},
	{"float", "", form, "21,5", "! want float"},
	{"float", "temp=21.5&hum=40", "", "", "! hum, temp"},
	{"int", "value=1&value=2", "", "", "! several"},
	{"string", "text=%FF", "", "", "! UTF-8"},
	{"{ a = int }", "a=1&a=2", "", "", "! a list of 2"},
	{"{ a = int, b = optional(int) }", "a=1&b=4%", "", "", "! the query"},
	{"{ a = int, b = int }", "a=1", "", "", "! b"},
	{"{ a = int }", "a=1", "", `{"a":`, "! invalid JSON"},
	{"{ a = optional(int) }", "", parts, part(`name="a"`, "12"), "! the form"},
}

var inSummer = time.Date(2026, 7, 14, 12, 0, 0, 0, time.FixedZone("", 2*3600))

func TestCalls(t *testing.T) {
	for _, c := range calls {
		typ, err := component.ParseType(c.typ)
		if err != nil {
			t.Fatal(err)
		}
		text, err := payload.Call{Query: c.query, ContentType: c.contentType, Content: []byte(c.content)}.JSON(typ, inSummer)
		if words, refused := strings.CutPrefix(c.want, "! "); refused && (err == nil || !strings.Contains(err.Error(), words)) || !refused && string(text) != c.want {
			t.Errorf("%+q gave %s, %v", c, text, err)
		}
	}
}

func FuzzACallGivesAValueOfItsTypeOrAnError(f *testing.F) {
	for i, c := range calls {
		f.Add(uint8(i), c.query, c.contentType, []byte(c.content))
	}
	f.Fuzz(func(t *testing.T, like uint8, query, contentType string, content []byte) {
		typ, _ := component.ParseType(calls[int(like)%len(calls)].typ)
		if text, err := (payload.Call{Query: query, ContentType: contentType, Content: content}).JSON(typ, inSummer); err == nil {
			if _, err := typ.ParseJSON(text); err != nil {
				t.Fatalf("%s is no %s: %v", text, typ, err)
			}
		}
	})
}
