// Package layouts ties each stored field to the version that added it, so that one version means one format.
//
// Only tests import it.
package layouts

import (
	"cmp"
	"encoding"
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/version"
)

// firstVersion stands for the fields that have no tag.
const firstVersion = 4

var extend = flag.Bool("extend", false, "add new fields to testdata/fields.txt")

// listFields gives a line for each field that a value of type t can hold in JSON, under its path.
func listFields(t reflect.Type, path string, since version.Number, add func(string)) {
	switch {
	case t.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
		add(fmt.Sprint(path, " text ", since))
	case t.Kind() == reflect.Pointer:
		listFields(t.Elem(), path, since, add)
	case t.Kind() == reflect.Slice || t.Kind() == reflect.Array:
		listFields(t.Elem(), path+"[]", since, add)
	case t.Kind() == reflect.Map:
		listFields(t.Elem(), path+"{}", since, add)
	case t.Kind() == reflect.Struct && t.NumField() > 0:
		for field := range t.Fields() {
			switch name, _, _ := strings.Cut(field.Tag.Get("json"), ","); {
			case field.Anonymous && name == "":
				listFields(field.Type, path, max(since, version.Since(field)), add)
			case field.IsExported() && name != "-":
				listFields(field.Type, path+"."+cmp.Or(name, field.Name), max(since, version.Since(field)), add)
			}
		}
	default:
		add(fmt.Sprint(path, " ", t.Kind(), " ", since))
	}
}

// Check compares the types of these values with testdata/fields.txt, which has the name, type and first version of each field.
func Check(t *testing.T, roots map[string]any) {
	const file = "testdata/fields.txt"
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	stored := strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' })
	var present []string
	add := func(line string) { present = append(present, line) }
	for name, root := range roots {
		listFields(reflect.TypeOf(root), name, firstVersion, add)
	}
	for _, line := range stored {
		if !slices.Contains(present, line) {
			t.Errorf("stored data may hold %q, which has changed or gone", line)
		}
	}
	for _, line := range present {
		switch {
		case slices.Contains(stored, line):
		case !strings.HasSuffix(line, fmt.Sprint(" ", version.Newest)):
			t.Errorf(`the new field %q needs the tag since:"%d"`, line, version.Newest)
		case !*extend:
			t.Errorf("%q is new: if version %d is released, begin the next; then run this test with -extend", line, version.Newest)
		}
	}
	if slices.Sort(present); *extend && !t.Failed() {
		if err := os.WriteFile(file, []byte(strings.Join(present, "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}
