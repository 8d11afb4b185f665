package file_test

import (
	"encoding/json"
	"reflect"
	"regexp"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

func TestJSONInASpreadsheetsFileKeepsItsValueAndHasNoFormula(t *testing.T) {
	t.Parallel()
	formula := regexp.MustCompile(`[,;\t][ "]*[=+\-@＝]A1`)
	for _, text := range []string{"=A1", `a,=A1;+A1, -A1,"@A1",＝A1`, "\\\t=A1\\", "2027-01-08"} {
		r := rig.New(t, `map "m" { ; from = in ; to = { n = [1, -2], s = ["a", value] } ; } ; file "it" { ; from = m ; path = "log.csv" ; }`)
		want := map[string]any{"n": []any{1.0, -2.0}, "s": []any{"a", text}}
		sent, _ := json.Marshal(want)
		v, err := r.From[0].ParseJSON(sent)
		must(t, err)
		must(t, r.Processor.Process(r, 0, v))
		must(t, r.CarryOut())
		var got struct{ Value any }
		line := r.Lines("log.csv")[0]
		if err := json.Unmarshal([]byte(line), &got); err != nil || !reflect.DeepEqual(got.Value, want) || formula.MatchString(line) {
			t.Errorf("%s was written as %s (%v)", sent, line, err)
		}
	}
}
