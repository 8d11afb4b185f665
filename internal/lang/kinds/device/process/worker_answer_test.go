package process

import "testing"

func TestOnlyAnObjectWithTheRequestsIDIsItsAnswer(t *testing.T) {
	const answer = `{"id": 4711, "emit": [1]}`
	for line, want := range map[string]string{
		answer:                                answer,
		`{"id":4711}`:                         `{"id":4711}`,
		`{"emit":[{"id":1}],"id":4711}`:       `{"emit":[{"id":1}],"id":4711}`,
		"loading..." + answer:                 answer,
		"{50%}\r" + answer + "\r":             answer,
		"options {} {" + answer:               answer,
		`{"id": 4711, "emit": [], "sate": 1}`: `{"id": 4711, "emit": [], "sate": 1}`,
		`{"emit": [NaN], "id": 4711}`:         `{"emit": [NaN], "id": 4711}`,

		`request 4711 has state {}`:                    "",
		`request 4711 has state {"state": 3}`:          "",
		`request 4711 has state {'n': 3}`:              "",
		`{"id": 47110}`:                                "",
		`{"id": 1, "emit": [4711]}`:                    "",
		`{"level": "info", "id": 4711}`:                "",
		`{"got": {"id": 4711}}`:                        "",
		`info: handling {"id": 4711}`:                  "",
		`{"id": 4711} has begun`:                       "",
		`{"level":"info","id":4711,"state":"begun"}`:   "",
		`{"level":"warn","id":4711,"error":"slow"}`:    "",
		`{"state": 1, "now": "x", "id": 4711}`:         "",
		`{"id": 4711, "now": "x", "value": "cut sh...`: "",
		`will say {"id": 4711, "emit": [1, ...`:        "",
	} {
		if got := (&exchange{id: 4711}).answerIn([]byte(line)); string(got) != want {
			t.Errorf("%q gave the answer %q", line, got)
		}
	}
}
