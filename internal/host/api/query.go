package api

import (
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/report"
	"github.com/hearthnet/bodyline/internal/lang/kinds/history"
)

const queryPattern = "GET /v1/query/{history}"

func (s *Server) routeQuery() {
	s.Handle(queryPattern, api.Watch, queryHistory, "since", "end", "step", "key", "field", "limit", "format", "own_copy")
}

func readQuery(r *Request) (q api.Query, asCSV bool, err error) {
	given := r.URL.Query()
	q = api.Query{History: r.PathValue("history"), Since: given.Get("since"), End: given.Get("end"), Step: given.Get("step"), Field: given.Get("field")}
	if given.Has("key") {
		q.Key = new(given.Get("key"))
	}
	limit, err := r.number("limit")
	if limit != nil && (*limit == 0 || *limit > history.MaxLimit) {
		return q, false, api.Errorf(body.Rejected, "limit is from 1 to %d", history.MaxLimit)
	} else if limit != nil {
		q.Limit = int(*limit)
	}
	format := given.Get("format")
	if format != "" && format != "json" && format != "csv" {
		return q, false, api.Errorf(body.Rejected, "format is json or csv, not %q", format)
	}
	return q, format == "csv", err
}

func queryHistory(r *Request) (any, error) {
	if !r.Grant.Scope.HasOutput(r.PathValue("history")) {
		return nil, access.ErrConfined
	}
	q, asCSV, err := readQuery(r)
	if err != nil {
		return nil, err
	}
	ownCopy, err := flag(r, "own_copy")
	if err != nil {
		return nil, err
	}
	// This is refused before a turn is taken, or members without a copy could each wait for the other's.
	if here := r.Body.View().MemberByKey(r.Grant.Here); ownCopy && (here == nil || here.ReplicaID == 0) {
		return nil, report.ErrNoCopy
	} else if asCSV {
		return nil, writeCSV(r, q, ownCopy)
	}
	found, err := findInTurn(r, q, true)
	if errors.Is(err, report.ErrNoCopy) && !ownCopy {
		return nil, report.AskHolder(r.Context(), r.Body, q, func(answer io.Reader) error {
			if _, err := io.Copy(startAnswer(r, "application/json"), answer); err != nil {
				panic(http.ErrAbortHandler) // The caller sees what it would have, had it asked the holder itself.
			}
			return nil
		})
	} else if err == nil {
		_ = found.WriteJSON(startAnswer(r, "application/json"), found.Each) // The caller may have gone.
	}
	return nil, err
}

func findInTurn(r *Request, q api.Query, ownCopy bool) (*report.Found, error) {
	find := report.Series
	if ownCopy {
		find = report.OwnSeries
	}
	answer, err := inTurn(func(r *Request) (any, error) { return find(r.Context(), r.Body, q) })(r)
	found, _ := answer.(*report.Found)
	return found, err
}

// startAnswer gives the caller a limited time to read what is written next.
func startAnswer(r *Request, contentType string) io.Writer {
	setType(r.Writer, contentType)
	_ = http.NewResponseController(r.Writer).SetWriteDeadline(time.Now().Add(requestTimeout))
	return r.Writer
}

func writeCSV(r *Request, q api.Query, ownCopy bool) error {
	const csv = "text/csv; charset=utf-8"
	found, err := findInTurn(r, q, ownCopy)
	switch {
	case err != nil:
		return err
	case found.Stale:
		return api.Errorf(body.Unavailable, "this host reaches no majority, and CSV could not say that it may be out of date; ask for JSON, or use `bodyline query --csv`")
	case !found.KeptSince.IsZero():
		r.Writer.Header().Set("Bodyline-Kept-Since", found.KeptSince.Format(time.RFC3339Nano))
	}
	_, err = io.WriteString(startAnswer(r, csv), q.CSVHeader())
	// CSV cannot say that there is more, so it has every part, and a failure breaks the connection.
	for first := found.Series; err == nil; {
		if err = history.WriteCSV(startAnswer(r, csv), found.Each); err == nil && !found.More {
			return nil
		} else if err == nil {
			q = q.After(found.Answer)
			if found, err = findInTurn(r, q, ownCopy); err == nil {
				err = found.Continues(&first)
			}
		}
	}
	panic(http.ErrAbortHandler)
}
