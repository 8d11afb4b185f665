package examples

import (
	"os"
	"regexp"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

func readDocs(t *testing.T, pages ...string) (text []byte) {
	for _, page := range pages {
		content, err := os.ReadFile("../docs/" + page + ".md")
		if err != nil {
			t.Fatal(err)
		}
		text = append(text, content...)
	}
	return text
}

func TestTheManualsProgramsCheck(t *testing.T) {
	for _, block := range regexp.MustCompile("(?s)```hcl\n(.*?)```").FindAllSubmatch(readDocs(t, "programs", "components"), -1) {
		if _, err := program.Compile("manual", block[1], kinds.Builtin(), nil); err != nil {
			t.Errorf("%v\n%s", err, block[1])
		}
	}
}

func TestTheManualNamesEveryKindAndFunction(t *testing.T) {
	manual := readDocs(t, "programs", "components", "devices", "custom-kinds")
	for _, name := range append(kinds.Builtin().Names(), expr.Functions()...) {
		if !regexp.MustCompile("[`\n]" + name + "(`|\\(| \")").Match(manual) {
			t.Errorf("%s is not in the manual", name)
		}
	}
}
