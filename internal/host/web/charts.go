package web

import (
	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/shape"
	hostapi "github.com/hearthnet/bodyline/internal/host/api"
	"github.com/hearthnet/bodyline/internal/host/report"
)

// spans each give about as many points as a phone can draw.
var spans = map[string]api.Query{
	"hour":  {Since: "1h", Step: "1m"},
	"day":   {Since: "24h", Step: "10m"},
	"week":  {Since: "7d", Step: "1h"},
	"month": {Since: "30d", Step: "4h"},
	"year":  {Since: "365d", Step: "1d"},
}

var coarser = map[string]string{"1m": "1h", "10m": "1h", "1h": "1d", "4h": "1d"}

var stepSeconds = map[string]int{"1m": 60, "10m": 600, "1h": 3600, "4h": 4 * 3600, "1d": 24 * 3600}

// chartSeries has the Step in seconds, by which the page tells where values are missing.
type chartSeries struct {
	api.Series
	Step int `json:"step"`
}

func chart(r *hostapi.Request, _ *home, t *boardTile) (any, error) {
	query, known := spans[r.URL.Query().Get("span")]
	if t.As != shape.Chart {
		return nil, api.Errorf(body.Rejected, "%s is not a chart", t.Label)
	} else if !known {
		return nil, api.Errorf(body.Rejected, "span is hour, day, week, month or year")
	}
	if query.History, query.Field = t.From, t.Field; t.Key != "" {
		query.Key = &t.Key
	}
	found, err := report.Series(r.Context(), r.Body, query)
	// Summaries outlast the values, and those of days outlast those of hours.
	if longer := coarser[query.Step]; err == nil && !found.KeptSince.IsZero() && longer != "" {
		query.Step = longer
		found, err = report.Series(r.Context(), r.Body, query)
	}
	if err != nil {
		return nil, err
	}
	found.Points = found.Each.List()
	return chartSeries{found.Series, stepSeconds[query.Step]}, nil
}
