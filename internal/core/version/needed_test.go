package version

import "testing"

func TestNeededFindsTheNewestFieldThatIsSet(t *testing.T) {
	type inner struct {
		Old  int
		New  string `since:"6"`
		Next *inner
	}
	type outer struct {
		Added *struct{} `since:"5"`
		List  []inner
		ByKey map[string]*inner
	}
	for _, c := range []struct {
		value *outer
		want  Number
	}{
		{nil, 0},
		{&outer{List: []inner{{Old: 1}}, ByKey: map[string]*inner{"a": nil}}, 0},
		{&outer{Added: &struct{}{}}, 5},
		{&outer{Added: &struct{}{}, List: []inner{{}, {New: "x"}}}, 6},
		{&outer{ByKey: map[string]*inner{"a": {Next: &inner{New: "x"}}}}, 6},
	} {
		if got := Needed(c.value); got != c.want {
			t.Errorf("%+v needs version %d, want %d", c.value, got, c.want)
		}
	}
}
