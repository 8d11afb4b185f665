package api

import (
	"bufio"
	"cmp"
	"encoding/json"
	"io"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/go-faster/jx"

	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/kinds/history"
)

// Reflection over a chart's points takes several times as long as finding them, so these two write and read the points themselves.

// pieceBytes of an answer are sent while the next are written.
const pieceBytes = 64 << 10

const lastLine = "]}"

// WriteJSON writes what means the same as encoding/json's text would, with these points. Each point has a line of its own, so that a
// client can read the first while the rest are written.
func (s *Series) WriteJSON(to io.Writer, points history.Points) error {
	head := wire.MustJSON(struct {
		*Series
		Points []Point `json:"points,omitempty"`
	}{Series: s})
	w := jx.Writer{Buf: slices.Grow(head[:len(head)-1], pieceBytes+1024)}
	w.RawStr(`,"points":[`)
	var at []byte
	var last time.Time
	for p := range points {
		if len(w.Buf) >= pieceBytes {
			if _, err := w.WriteTo(to); err != nil {
				return err
			}
			w.Reset()
		}
		if at != nil {
			w.Comma()
		}
		if w.RawStr("\n"); at == nil || !p.Time.Equal(last) {
			at, last = p.Time.AppendFormat(at[:0], time.RFC3339Nano), p.Time
		}
		writePoint(&w, at, p)
	}
	_, err := to.Write(append(w.Buf, "\n"+lastLine+"\n"...))
	return err
}

func writePoint(w *jx.Writer, at []byte, p *Point) {
	w.Buf = append(append(append(w.Buf, `{"time":"`...), at...), '"')
	text := func(label, text string) {
		if text != "" {
			w.RawStr(label)
			w.StrEscape(text)
		}
	}
	number := func(label string, number float64) {
		w.RawStr(label)
		w.Float64(number)
	}
	text(`,"key":`, p.Key)
	text(`,"field":`, p.Field)
	if w.Buf = append(append(w.Buf, `,"value":`...), p.Value...); p.Summary != nil {
		number(`,"min":`, p.Min)
		number(`,"max":`, p.Max)
		number(`,"sum":`, p.Sum)
		w.Buf = strconv.AppendInt(append(w.Buf, `,"count":`...), p.Count, 10)
	}
	w.ObjEnd()
}

// ReadJSON reads what WriteJSON writes, as it comes.
func (s *Series) ReadJSON(from io.Reader) error {
	lines := bufio.NewScanner(from)
	lines.Buffer(make([]byte, pieceBytes), math.MaxInt)
	err := s.readLines(lines)
	return cmp.Or(lines.Err(), err)
}

func (s *Series) readLines(lines *bufio.Scanner) error {
	*s = Series{}
	lines.Scan()
	err := json.Unmarshal([]byte(lines.Text()+lastLine), s)
	r, d := pointReader{names: map[string]string{}}, new(jx.Decoder)
	for err == nil && lines.Scan() {
		if string(lines.Bytes()) == lastLine && !lines.Scan() {
			return nil
		}
		if len(s.Points) == cap(s.Points) { // append would copy them five times over.
			s.Points = slices.Grow(s.Points, len(s.Points))
		}
		s.Points = append(s.Points, Point{})
		r.Point = &s.Points[len(s.Points)-1]
		d.ResetBytes(lines.Bytes())
		err = d.ObjBytes(r.field)
	}
	return cmp.Or(err, io.ErrUnexpectedEOF)
}

// pointReader remembers the last time and its text, and all keys and fields, since many points share them.
type pointReader struct {
	*Point
	at    time.Time
	text  jx.Raw
	names map[string]string
	// Summaries and values are allocated many at a time.
	spare  []history.Summary
	values []byte
}

func (r *pointReader) name(d *jx.Decoder) (string, error) {
	text, err := d.StrBytes()
	name, known := r.names[string(text)]
	if !known {
		name = string(text)
		r.names[name] = name
	}
	return name, err
}

func (r *pointReader) field(d *jx.Decoder, name []byte) (err error) {
	switch string(name) {
	case "key":
		r.Key, err = r.name(d)
		return err
	case "field":
		r.Field, err = r.name(d)
		return err
	}
	d.Next() // passes any space
	raw, err := d.Raw()
	if err != nil {
		return err
	}
	switch string(name) {
	case "time":
		if string(raw) != string(r.text) {
			r.text, err = append(r.text[:0], raw...), r.at.UnmarshalJSON(raw)
		}
		r.Time = r.at
	case "value":
		r.Value = slices.Clip(wire.Keep(&r.values, raw))
	case "min":
		r.summary().Min, err = strconv.ParseFloat(wire.View(raw), 64)
	case "max":
		r.summary().Max, err = strconv.ParseFloat(wire.View(raw), 64)
	case "sum":
		r.summary().Sum, err = strconv.ParseFloat(wire.View(raw), 64)
	case "count":
		r.summary().Count, err = strconv.ParseInt(wire.View(raw), 10, 64)
	}
	return err
}

func (r *pointReader) summary() *history.Summary {
	if r.Summary == nil {
		if len(r.spare) == 0 {
			r.spare = make([]history.Summary, 256)
		}
		r.Summary, r.spare = &r.spare[0], r.spare[1:]
	}
	return r.Summary
}
