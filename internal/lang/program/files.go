package program

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// bring makes a file travel with the program, and returns its name in files.
func (o *outline) bring(name string) (string, error) {
	if name = path.Clean(name); !fs.ValidPath(name) {
		return "", errors.New("the file must be in or below the program's folder")
	}
	if _, known := o.files[name]; known {
		return name, nil
	}
	data, err := o.readFile(name)
	if err != nil {
		return "", err
	}
	total := len(data)
	for _, other := range o.files {
		total += len(other)
	}
	if total > MaxFileBytes {
		return "", fmt.Errorf("a program's files may total %d MiB at most", MaxFileBytes>>20)
	}
	o.files[name] = data
	return name, nil
}

// sourceOf returns the text that a range is in.
func (o *outline) sourceOf(at hcl.Range) []byte {
	if text, is := o.imported[at.Filename]; is {
		return text
	}
	return o.source
}

// importFiles defines the groups, types and constants of the files that a body's import lists. Each file counts once.
func (o *outline) importFiles(body *hclsyntax.Body, folder string) {
	attribute := body.Attributes["import"]
	if attribute == nil {
		return
	}
	names, _ := o.constant(term{attribute.Expr, o.top}, value.ListOf(value.StringType))
	for _, item := range names.Items() {
		name, err := o.bring(item.Text())
		if err != nil {
			reject(attribute.Expr.Range(), "%v", err)
		}
		shown := filepath.Join(folder, filepath.FromSlash(name))
		if _, done := o.imported[shown]; done {
			continue
		}
		if o.importedWords += words(o.files[name]); o.importedWords > maxWords {
			reject(attribute.Expr.Range(), "the imported files have more than the limit of %d words, numbers and signs", maxWords)
		}
		library, text, err := Parse(shown, o.files[name])
		if mistakes, is := errors.AsType[Mistakes](err); is {
			panic(mistakes[0])
		}
		o.imported[shown] = text
		o.importBody(library, folder)
	}
}

func (o *outline) importBody(library *hclsyntax.Body, folder string) {
	const only = "an imported file holds only groups, types, constants and an import"
	for _, block := range library.Blocks {
		if !o.define(block) {
			reject(block.TypeRange, only)
		}
	}
	for _, attribute := range Attributes(library) {
		if attribute.Name != "import" {
			reject(attribute.NameRange, only)
		}
	}
	o.importFiles(library, folder)
}
