package api

import (
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

func TestHalfOfASurrogatePairIsRefusedAndNotReplaced(t *testing.T) {
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(PassOnText)
	token := Fetch[bodyline.Token](t, "token", "issue", "in", "--role", "hook", "--dir", pi.Dir)
	hook := Caller{T: t, Host: token.Hosts[0], Token: token.Token}
	for _, half := range []string{`"\ud800"`, `"a\ude00 and more"`, `"\ud83d\u0041"`} {
		hook.Expect("POST /v1/hook/in", half, 400, "surrogate")
		Expect(t, 1, "surrogate", half, "send", "in", "--dir", pi.Dir)
	}
	pi.Send("in", `"\ud83d\ude00"`, `"\\ud800"`)
	Values(t, pi.Dir, "out", `"😀"`, `"\\ud800"`)
}
