package payload

import "testing"

func TestNoCellIsAFormula(t *testing.T) {
	for line, want := range map[string]string{
		`=1+1`:                    `'=1+1`,
		`a,+b,-c,@d, =e,＝f`:       `a,'+b,'-c,'@d,' =e,'＝f`,
		`"=SUM(1,2)","a,=b"`:      `"'=SUM(1,2)","a,=b"`,
		`"-1,2+A1",-1+1,-E1`:      `"'-1,2+A1",'-1+1,'-E1`,
		"a;=1\t=2,\"b;=3\n=4\"":   "a;'=1\t'=2,\"b;'=3\n'=4\"",
		`5" nail,=1,"a""",=2`:     `5" nail,'=1,"a""",'=2`,
		`x,"a;""=1"`:              `x,"a;'""=1"`,
		`-3.5,"-3,5",+7,-1e-7,-,`: `-3.5,"-3,5",+7,-1e-7,-,`,
		``:                        ``,
	} {
		if got := Defuse(line); got != want || Defuse(got) != got {
			t.Errorf("%q: got %q and then %q, want %q", line, got, Defuse(got), want)
		}
	}
}
