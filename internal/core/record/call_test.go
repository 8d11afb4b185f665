package record

import "testing"

func TestAFailureBelongsOnlyToTheCallInItsValuesOwnField(t *testing.T) {
	for value, want := range map[string]string{
		`{"call":"b"}`:                                   "b",
		`{"before":{"call":"a"},"call":"b"}`:             "b",
		`{"call":"b","request":{"call":"a"}}`:            "b",
		`{"request":{"before":{"call":"a"},"call":"b"}}`: "b",
		`{"before":{"call":"a"},"id":"b"}`:               "",
		`{"request":{"id":"b","request":{"call":"a"}}}`:  "",
		`{"call":7,"request":{"call":"a"}}`:              "",
		`[{"call":"a"}]`:                                 "",
	} {
		if _, id := ReadFailedCall([]byte(`{"component":"price","cause":"no","value":` + value + `}`)); id != want {
			t.Errorf("the failure of %s belongs to %q, and not to %q", value, id, want)
		}
	}
}
