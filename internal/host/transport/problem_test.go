package transport_test

import (
	"strings"
	"testing"
)

// `status` puts "Tried NAME at" before it. See journal/bugs/operator-given-wrong-reasons.md.
func TestTheProblemOfAnEndedSessionBeginsWithAPlace(t *testing.T) {
	phone, server := start(t), start(t)
	phone.run(t, kitchen, true, server)
	server.run(t, kitchen, false, phone).expect("up")
	phone.Close()
	eventually(t, "a problem", func() bool { return server.Links()[0].Problem != "" })
	if problem := server.Links()[0].Problem; !strings.HasPrefix(problem, "its last address: ") {
		t.Errorf("it is %q", problem)
	}
}
