package api

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/report"
	"github.com/hearthnet/bodyline/internal/lang/kinds/history"
)

const queryPattern = "GET /v1/query/{history}"

func (s *Server) routeQuery() {
	s.Handle(queryPattern, protocol.Watch, queryHistory, "since", "end", "step", "key", "field", "limit", "format", "own_copy")
}

func readQuery(r *Request) (q protocol.Query, asCSV bool, err error) {
	given := r.URL.Query()
	q = protocol.Query{History: r.PathValue("history"), Since: given.Get("since"), End: given.Get("end"), Step: given.Get("step"), Field: given.Get("field")}
	if given.Has("key") {
		q.Key = new(given.Get("key"))
	}
	limit, err := r.number("limit")
	if limit != nil && (*limit == 0 || *limit > history.MaxLimit) {
		return q, false, protocol.Errorf(body.Rejected, "limit is from 1 to %d", history.MaxLimit)
	} else if limit != nil {
		q.Limit = int(*limit)
	}
	format := given.Get("format")
	if format != "" && format != "json" && format != "csv" {
		return q, false, protocol.Errorf(body.Rejected, "format is json or csv, not %q", format)
	}
	return q, format == "csv", err
}

// seriesSource refuses before a turn is taken, or members without a copy could each wait for the other's.
func seriesSource(r *Request) (func(context.Context, *host.Body, protocol.Query) (*protocol.Series, error), error) {
	if ownCopy, err := flag(r, "own_copy"); !ownCopy {
		return report.Series, err
	}
	if here := r.Body.View().MemberByKey(r.Grant.Here); here == nil || here.ReplicaID == 0 {
		return nil, report.ErrNoCopy
	}
	return report.OwnSeries, nil
}

func queryHistory(r *Request) (any, error) {
	if !r.Grant.Scope.HasOutput(r.PathValue("history")) {
		return nil, access.ErrConfined
	}
	q, asCSV, err := readQuery(r)
	if err != nil {
		return nil, err
	}
	read, err := seriesSource(r)
	if err != nil {
		return nil, err
	}
	ask := inTurn(func(r *Request) (any, error) { return read(r.Context(), r.Body, q) })
	answer, err := ask(r)
	if err != nil {
		return nil, err
	}
	series, controller := answer.(*protocol.Series), http.NewResponseController(r.Writer)
	if !asCSV {
		setType(r.Writer, "application/json")
		_ = controller.SetWriteDeadline(time.Now().Add(requestTimeout))
		_ = series.WriteJSON(r.Writer) // The caller may have gone.
		history.Recycle(&series.Answer)
		return nil, nil
	}
	if series.Stale {
		return nil, protocol.Errorf(body.Unavailable, "this host reaches no majority, and CSV could not say that it may be out of date; ask for JSON, or use `bodyline query --csv`")
	} else if !series.KeptSince.IsZero() {
		r.Writer.Header().Set("Bodyline-Kept-Since", series.KeptSince.Format(time.RFC3339Nano))
	}
	setType(r.Writer, "text/csv; charset=utf-8")
	_, err = io.WriteString(r.Writer, q.CSVHeader())
	// CSV cannot say that there is more, so it has every part, and a failure breaks the connection.
	for err == nil {
		_ = controller.SetWriteDeadline(time.Now().Add(requestTimeout))
		err = history.WriteCSV(r.Writer, series.Points)
		if history.Recycle(&series.Answer); err == nil && !series.More {
			return nil, nil
		} else if err == nil {
			q = q.After(series.Answer)
			answer, err = ask(r)
			series, _ = answer.(*protocol.Series)
		}
	}
	panic(http.ErrAbortHandler)
}
