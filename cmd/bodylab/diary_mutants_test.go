package main

import "testing"

func TestChaosCatchesTheMutantsOfHistoriesTracesAndBackups(t *testing.T) {
	const (
		chaos = "chaos --seed 1 --hosts 3 --shape merges --size 5 --rate 100 --brief --alone --faults kill,pause,isolate --duration 15s"
		keep  = "w.add(key.Text(), entered(ctx), text)"
		note  = "t.texts = of.AppendJSON(t.texts, v)"
	)
	catch(t, chaos, map[string]mutant{
		"a history skips values": {"lang/kinds/history/history.go", keep, "if ctx.Now().Unix()%5 != 0 { " + keep + " }", `lacks what annals saved`},
		"a summary is off":       {"lang/kinds/history/summary.go", "s.sum += other.sum;", "s.sum += other.sum + 1;", `sums \d+ pages`},
		"a step is about another value": {"core/tracer/values.go", note,
			note + `; if digit := &t.texts[len(t.texts)-min(2, len(t.texts))]; spec.Kind == "fold" && *digit == '7' { *digit = '6' }`, `by steps that are about`},
		"a backup is old": {"host/api/owner.go", "if backup.Write(pacedWriter{r.Writer, requestTimeout}, image) != nil {",
			`if firstBackup == nil { _ = backup.Write(&firstBackup, image) }
			_, err = r.Writer.Write(firstBackup)
			return nil, err }
			type keptBytes []byte
			var firstBackup keptBytes
			func (k *keptBytes) Write(p []byte) (int, error) { *k = append(*k, p...); return len(p), nil }
			func _() (any, error) { if true {`, `was saved before the backup began`},
	})
}
