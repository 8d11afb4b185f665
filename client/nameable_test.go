package client

import (
	"go/importer"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const module = "github.com/hearthnet/bodyline/"

func TestACallerCanNameEveryTypeThatTheClientTakesOrReturns(t *testing.T) {
	testkit.Long(t)
	public := compiled(t, module+"client", module+"api", module+"component")
	named := map[types.Type]bool{}
	for _, p := range public {
		for _, name := range p.Scope().Names() {
			if declared, ok := p.Scope().Lookup(name).(*types.TypeName); ok && declared.Exported() {
				named[types.Unalias(declared.Type())] = true
			}
		}
	}
	seen := map[types.Type]bool{}
	var walk func(typ types.Type, path string)
	walk = func(typ types.Type, path string) {
		typ = types.Unalias(typ)
		if seen[typ] {
			return
		}
		seen[typ] = true
		switch typ := typ.(type) {
		case *types.Named:
			for argument := range typ.TypeArgs().Types() {
				walk(argument, path)
			}
			from := typ.Obj().Pkg()
			if from == nil || !strings.HasPrefix(from.Path(), module) || from.Name() == "value" && named[typ] {
				return
			}
			if !named[typ.Origin()] {
				t.Errorf("%s needs %s, which has no public name", path, typ)
				return
			}
			walk(typ.Underlying(), path)
			for method := range typ.Methods() {
				if from == public[0] && method.Exported() {
					walk(method.Type(), path+"."+method.Name())
				}
			}
		case *types.Struct:
			for field := range typ.Fields() {
				if field.Exported() {
					walk(field.Type(), path+"."+field.Name())
				}
			}
		case *types.Signature:
			walk(typ.Params(), path)
			walk(typ.Results(), path)
		case *types.Tuple:
			for v := range typ.Variables() {
				walk(v.Type(), path)
			}
		case *types.Map:
			walk(typ.Key(), path)
			walk(typ.Elem(), path)
		case interface{ Elem() types.Type }:
			walk(typ.Elem(), path)
		}
	}
	for _, name := range public[0].Scope().Names() {
		// Only a joining host calls Apply, whose answer has the Body's whole view.
		if token.IsExported(name) && name != "Apply" {
			walk(public[0].Scope().Lookup(name).Type(), name)
		}
	}
}

// compiled loads the types of packages from what the compiler made of them.
func compiled(t *testing.T, paths ...string) (packages []*types.Package) {
	loader := importer.ForCompiler(token.NewFileSet(), "gc", func(path string) (io.ReadCloser, error) {
		file, err := exec.Command("go", "list", "-export", "-f", "{{.Export}}", path).Output()
		if err != nil {
			return nil, err
		}
		return os.Open(strings.TrimSpace(string(file)))
	})
	for _, path := range paths {
		p, err := loader.Import(path)
		if err != nil {
			t.Fatal(err)
		}
		packages = append(packages, p)
	}
	return packages
}
