package api

import (
	"context"
	"errors"
	"net/http"
	"strconv"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/backup"
)

// writeSealed is for a blind holder's own operator, who has its disk anyway.
func (s *Server) writeSealed(r *Request) (any, error) {
	bodies := s.gate.Candidates(r.Context(), r.URL.Query().Get("body"))
	if len(bodies) != 1 {
		return nil, api.Errorf(body.Rejected, "give the whole id of one of this host's Bodies")
	}
	image, err := access.OnLoop(context.WithoutCancel(r.Context()), bodies[0], (*body.Member).SealedBackup)
	if err != nil {
		return nil, err
	}
	if image == nil {
		image, err = bodies[0].ShelvedCopy(r.Context())
	}
	if err == nil {
		defer image.Close()
		err = image.Each(func(_, _ []byte) bool { return r.Context().Err() == nil }) // No reason can be given once the file has begun.
	}
	if errors.Is(err, replica.ErrNoCopy) {
		return nil, api.Errorf(body.Rejected, "this host has no sealed copy of the Body")
	} else if err != nil {
		return nil, api.Errorf(body.Rejected, "this host cannot read its sealed copy of the Body: %v", err)
	}
	r.Writer.Header().Set(api.LeftOutHeader, strconv.Itoa(len(image.LeftOut())))
	setType(r.Writer, "application/octet-stream")
	if backup.Write(pacedWriter{r.Writer, requestTimeout}, image) != nil {
		panic(http.ErrAbortHandler) // The caller must not take what it has for a whole file.
	}
	return nil, nil
}
