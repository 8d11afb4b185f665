package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds/history"
)

func FuzzSeriesJSONAgreesWithTheLibrary(f *testing.F) {
	f.Add(`{"end":"2026-01-05T12:00:00Z","zone":"UTC","points":[]}`)
	f.Add(`{"stale":true,"more":true,"next":"2026-01-05T13:00:00.5+01:00","points":[
		{"time":"2026-01-05T12:00:00.001+01:00","key":"a\"\n<ü","value":{"b":[1,null]}},
		{"time":"2026-01-05T12:00:00.001+01:00","field":"c","value":0.1,"min":-1e-300,"max":1e300,"sum":0.30000000000000004,"count":3},
		{"time":"2026-01-06T00:00:00Z","value":"text"}]}`)
	point := `{"time":"2026-01-06T00:00:00Z","key":"k","value":2,"min":1,"max":3,"sum":4,"count":2}`
	f.Add(`{"points":[` + strings.Repeat(point+",", 2*pieceBytes/len(point)) + point + `]}`)
	f.Fuzz(func(t *testing.T, text string) {
		var given, want, written, read Series
		_ = new(Series).ReadJSON(strings.NewReader(text)) // It may fail, but not panic.
		if json.Unmarshal([]byte(text), &given) != nil || given.Points == nil {
			return
		}
		for i := range given.Points { // An answer's are in one zone.
			given.Points[i].Time = given.Points[i].Time.In(given.Next.Location())
		}
		plain, err := json.Marshal(given)
		if err != nil || json.Unmarshal(plain, &want) != nil {
			return
		}
		var ours bytes.Buffer
		if err := errors.Join(want.WriteJSON(&ours, history.Listed(want.Points)), json.Unmarshal(ours.Bytes(), &written)); err != nil || !reflect.DeepEqual(written, want) {
			t.Errorf("wrote %s for %s: %v", ours.Bytes(), plain, err)
		}
		for end := range min(ours.Len()-1, 1000) { // Each failure leaves a part, as a lost host does before another answers.
			if read.ReadJSON(bytes.NewReader(ours.Bytes()[:end])) == nil {
				t.Fatalf("took %s for a whole answer", ours.Bytes()[:end])
			}
		}
		if err := read.ReadJSON(&ours); err != nil || !reflect.DeepEqual(read, want) {
			t.Errorf("read %s as %+v: %v", plain, read, err)
		}
	})
}
