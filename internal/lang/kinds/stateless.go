package kinds

import (
	"bytes"
	"encoding/csv"
	"errors"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/payload"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

func buildMerge(b component.Builder) component.Processor {
	b.Port("", b.From())
	return component.Forward{}
}

func buildMap(b component.Builder) component.Processor {
	in := valueOf(b.From())
	to := b.Expr("to", b.Declared(), in)
	b.Port("", to.Type())
	return newRoutine(func(c *expr.Coder, v vm.Place) { c.Emit(0, c.Eval(to, v)) })
}

func buildFilter(b component.Builder) component.Processor {
	of := b.From()
	b.Port("", of)
	when := b.Expr("when", component.BoolType, valueOf(of))
	return newRoutine(func(c *expr.Coder, v vm.Place) { c.If(c.Eval(when, v), true, func() { c.Emit(0, v) }) })
}

func buildRoute(b component.Builder) component.Processor {
	of, all := b.From(), component.Optional(b, "all", false)
	var conditions []*component.Expr
	for _, name := range b.Entries("ports") {
		if name == "other" {
			b.Fail("ports.other", "the port other is always there, and gets what no condition takes")
		}
		b.Port(name, of)
		conditions = append(conditions, b.Expr("ports."+name, component.BoolType, valueOf(of)))
	}
	other := b.Port("other", of)
	route := newRoutine(func(c *expr.Coder, v vm.Place) {
		taken := c.Allocate(component.BoolType)
		set := func(to bool) { c.Assign(taken, vm.Constant(component.Bool(to)), component.BoolType) }
		set(false)
		for port, condition := range conditions {
			try := func() { c.If(c.Eval(condition, v), true, func() { set(true); c.Emit(port, v) }) }
			if all {
				try()
			} else {
				c.If(taken, false, try)
			}
		}
		c.If(taken, false, func() { c.Emit(other, v) })
	})
	route.picksOnePort = !all
	return route
}

// textSteps is the price of parsing or formatting one byte.
const textSteps = 3

func buildParse(b component.Builder) component.Processor {
	if from := b.From(); !from.Equal(component.StringType) && !from.Equal(component.BytesType) {
		b.Fail("from", "parse reads string or bytes, but this emits %s", from)
	}
	of, zone := b.Type("type"), b.Zone()
	path, skipMissing := component.Optional[[]string](b, "path", nil), component.Optional(b, "skip_missing", false)
	b.Port("", of)
	return component.ProcessFunc(func(ctx component.Context, _ int, text component.Value) error {
		if err := ctx.Evaluator().Spend(textSteps * int64(text.Len())); err != nil {
			return err
		}
		v, err := payload.Read(of, text.Bytes(), ctx.Now().In(zone), path...)
		if err == nil {
			ctx.Emit(0, v)
		} else if skipMissing && errors.Is(err, payload.ErrMissing) {
			return nil
		}
		return err
	})
}

func buildFormat(b component.Builder) component.Processor {
	of := b.From()
	write := (*vm.Machine).JSON
	switch choice(b, "as", "json", "text", "csv") {
	case "text":
		write = (*vm.Machine).Format
	case "csv":
		write = csvWriter(b, of)
	}
	b.Port("", component.StringType)
	format := func(m *vm.Machine, args []component.Value) component.Value {
		if err := m.Spend(textSteps * int64(args[0].Size())); err != nil {
			vm.Fail(err)
		}
		return write(m, of, args[0])
	}
	return newRoutine(func(c *expr.Coder, v vm.Place) { c.Emit(0, c.Call(component.StringType, format, v)) })
}

func csvWriter(b component.Builder, of *component.Type) func(*vm.Machine, *component.Type, component.Value) component.Value {
	var columns []int
	for _, name := range component.Required[[]string](b, "columns") {
		field, found := of.FieldIndex(name)
		if !found {
			b.Fail("columns", "%s has no field %q", of, name)
		}
		columns = append(columns, field)
	}
	return func(m *vm.Machine, _ *component.Type, record component.Value) component.Value {
		cells, length := make([]string, len(columns)), 0
		for i, field := range columns {
			if cell := record.Index(field); !cell.IsNull() {
				cells[i] = m.Format(of.Fields()[field].Type, cell).Text()
			}
			if length += len(cells[i]); length > shape.MaxValueBytes {
				vm.Failf("the line is longer than the limit of %d MiB", shape.MaxValueBytes>>20)
			}
		}
		var line bytes.Buffer
		_ = csv.NewWriter(&line).WriteAll([][]string{cells}) // a buffer never fails
		return component.String(payload.Defuse(string(bytes.TrimSuffix(line.Bytes(), []byte("\n")))))
	}
}
