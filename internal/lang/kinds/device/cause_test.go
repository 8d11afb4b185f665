package device_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

func echoPath(t *testing.T) string {
	return rig.Serve(t, func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.URL.Path) }).URL
}

func TestAWaitingValueKeepsItsMeaningThroughAnEdit(t *testing.T) {
	url := echoPath(t)
	block := func(of, path, more string) string {
		return fmt.Sprintf(`input "v" { type = %s } ; request "it" { ; from = v ; url = "%s%s" ; %s ; }`, of, url, path, more)
	}
	const two, three, named = `enum("hall", "study")`, `enum("attic", "hall", "study")`, `url_path = [value] ; emit = "${request} ${value}"`
	for name, c := range map[string]struct{ before, after, want string }{
		"a wider type": {block(two, "", named), block(three, "", named), `"hall /hall"`},
		"its rollback": {block(three, "", named), block(two, "", named), `"hall /hall"`},
		"a first emit": {block(two, "", "url_path = [value]"), block(two, "", named), `"hall /hall"`},
	} {
		t.Run(name, func(t *testing.T) {
			r := rig.Waits(t, "hall", c.before, c.after)
			must(t, r.CarryOut())
			rig.Equal(t, r.Emitted, c.want)
		})
	}
	err := rig.Waits(t, "hall", block(two, "", named), block("int", "/v2", "")).CarryOut()
	rig.Mentions(t, err, "was not carried out")
	rig.Equal(t, []string{rig.Fate(err)}, "failed")
}

func TestAWaitingCommandNeverGetsAMixOfTwoProgramsArguments(t *testing.T) {
	const before = `exec "it" { ; from = in ; command = ["echo"] ; args = ["lamp", value] ; }`
	r := rig.Waits(t, "on", before, `exec "it" { ; from = in ; command = ["echo", "lamp"] ; args = [value] ; }`)
	rig.Mentions(t, r.CarryOut(), "was not carried out")
	rig.Equal(t, r.Emitted)
	r = rig.Waits(t, "on", before, `exec "it" { ; from = in ; command = ["echo", "hall"] ; args = ["lamp", value] ; }`)
	must(t, r.CarryOut())
	rig.Equal(t, r.Emitted, `"hall lamp on"`)
}

func TestAnOrderOfFormat2IsCarriedOutAsItWasMade(t *testing.T) {
	r := rig.New(t, `request "it" { ; from = in ; url = %q ; emit = "${request} ${value}" ; }`, echoPath(t))
	order, err := r.Outbox.ParseJSON([]byte(`{"path":["old"],"query":{},"title":"","body":"","request":"AWE="}`))
	must(t, err)
	r.Handed = []component.Value{order}
	must(t, r.CarryOut())
	rig.Equal(t, r.Emitted, `"a /old"`)
}

func TestAWaitingLineIsWrittenByOneProgram(t *testing.T) {
	const block = `file "it" { ; from = in ; path = %q ; line = "%s ${value}" ; }`
	before := fmt.Sprintf(block, "old", "old")
	rig.Mentions(t, rig.Waits(t, "on", before, fmt.Sprintf(block, "new", "new")).CarryOut(), "was not carried out")
	r := rig.Waits(t, "on", before, fmt.Sprintf(block, "old", "new"))
	must(t, r.CarryOut())
	rig.Equal(t, r.Lines("old"), "old on")
	rig.Equal(t, []string{r.Shape.LineField}, "line")
}

func TestAProgramThatWasDeployedWithBareLinesWritesThem(t *testing.T) {
	const block = `file "it" { ; from = in ; path = "out" ; line = value ; }`
	r := rig.New(t, block)
	p, err := rig.Compile(block)
	must(t, err)
	p.Language, p.Components[1].Outbox = 0, "string"
	r.Instance = program.Load(p, kinds.Builtin())[1]
	must(t, r.Err)
	must(t, r.Act("on"))
	rig.Equal(t, r.Lines("out"), "on")
}

func TestALineWithoutItsCauseLeavesAFileOfJSONWhole(t *testing.T) {
	r := rig.New(t, `file "it" { ; from = in ; path = "out" ; }`)
	order, err := r.Outbox.ParseJSON([]byte(`{"line":"on"}`))
	must(t, err)
	r.Handed = []component.Value{order}
	must(t, r.CarryOut())
	rig.Equal(t, r.Lines("out"), `{"seq":1,"epoch":3,"token":"t0k","value":"on"}`)
}

func TestAValueTooLargeToCarryOutlastsAnEditOfItsDestination(t *testing.T) {
	large := strings.Repeat("x", 1<<20+1)
	file := func(path, more string) string {
		return fmt.Sprintf(`file "it" { ; from = in ; path = %q ; %s ; }`, path, more)
	}
	for line, want := range map[string]string{"": `{"seq":1,"epoch":3,"token":"t0k","value":"` + large + `"}`, "line = value": large} {
		r := rig.Waits(t, large, file("old", line), file("new", line))
		must(t, r.CarryOut())
		if got := r.Lines("new"); len(got) != 1 || got[0] != want {
			t.Errorf("with %q, the file has %.60q", line, got)
		}
	}

	url := echoPath(t)
	request := func(path, more string) string {
		return fmt.Sprintf(`request "it" { ; from = in ; url = "%s%s" ; %s ; }`, url, path, more)
	}
	r := rig.Waits(t, large, request("/v1", `url_path = ["lamp"]`), request("/v2", `url_path = ["lamp"] ; emit = upper(value)`))
	must(t, r.CarryOut())
	rig.Equal(t, r.Emitted, `"/V2/LAMP"`)

	// Half of this one would come from each program.
	rig.Mentions(t, rig.Waits(t, large, request("/v1", `url_path = ["lamp"]`), request("/v1/lamp", "")).CarryOut(), "was not carried out")
	rig.Mentions(t, rig.Waits(t, large, request("", ""), request("", `method = "POST"`)).CarryOut(), "was not carried out")
}
