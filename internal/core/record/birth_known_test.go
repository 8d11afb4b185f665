package record

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// See journal/bugs/expiry-up-to-a-second-late.md.
func TestAValueThatComesUnderASecondLateLeavesAWaitAsOld(t *testing.T) {
	const late, wait = 900 * time.Millisecond, time.Minute
	end := view.Noted{At: int64(late + wait), Epoch: 1}
	born := Birth{Noted: view.Noted{Epoch: 1}}.Held(&view.Clock{}, wait, end.At).Birth(end)
	if age := time.Duration(end.At - born.At); age < late {
		t.Errorf("a value that came %v late leaves %v old", late, age)
	}
}
