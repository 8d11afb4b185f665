package history

import (
	"encoding/csv"
	"encoding/json"
	"io"
	"strconv"
	"strings"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/payload"
)

// CSVHeader is the first line of a query's answer as CSV.
func (q Query) CSVHeader() string {
	if q.Step == "" {
		return "time,key,value\n"
	}
	return "time,key,field,value,min,max,sum,count\n"
}

// WriteCSV writes a line for each point, in which a spreadsheet finds no formula.
func WriteCSV(w io.Writer, points Points) error {
	var line strings.Builder
	quoter := csv.NewWriter(&line)
	for p := range points {
		line.Reset()
		_ = quoter.WriteAll([][]string{p.cells()}) // A Builder never fails.
		if _, err := io.WriteString(w, payload.Defuse(line.String())); err != nil {
			return err
		}
	}
	return nil
}

func (p Point) cells() []string {
	at, text := p.Time.Format("2006-01-02T15:04:05.000Z07:00"), string(p.Value)
	if p.Summary != nil {
		number := func(f float64) string { return component.FloatType.Format(component.Float(f)) }
		return []string{at, p.Key, p.Field, text, number(p.Min), number(p.Max), number(p.Sum), strconv.FormatInt(p.Count, 10)}
	}
	if strings.HasPrefix(text, `"`) {
		_ = json.Unmarshal(p.Value, &text) // What is not JSON stays as it is.
	} else {
		text = payload.DefuseJSON(text)
	}
	return []string{at, p.Key, text}
}
