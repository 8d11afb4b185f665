package process

import "testing"

func TestOnlyALineThatIsMeantAsTheAnswerIsTakenForIt(t *testing.T) {
	for line, want := range map[string]bool{
		`{"id": 4711, "emit": [1]}`:   true,
		` {"id":4711}`:                true,
		`{"emit": [NaN], "id": 4711}`: true,

		`{"id": 4710, "emit": [1]}`:   false,
		`{"ready": true}`:             false,
		`info: handling {"id": 4711}`: false,
	} {
		if got := (&exchange{id: 4711}).isAnswer(lineOf(line)); got != want {
			t.Errorf("%q is the answer: %v", line, got)
		}
	}
}
