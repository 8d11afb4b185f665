package http

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/payload"
)

// unwantedWait is how long a body that nobody wants is read, so that its connection can be kept.
const unwantedWait = 100 * time.Millisecond

// conclude says what a response means for its action. It may call hangUp to stop reading.
func (e *endpoint) conclude(response *http.Response, s *device.Secrets, hangUp func()) ([]byte, error) {
	status := response.StatusCode
	// See Other is how a server says that it has carried out a POST (RFC 9110, section 15.4.4).
	done := status/100 == 2 || status == http.StatusSeeOther && e.method != http.MethodGet && !e.answered
	if done && !e.answered {
		defer time.AfterFunc(unwantedWait, hangUp).Stop()
		_, _ = io.CopyN(io.Discard, response.Body, device.MaxPayload)
		return nil, nil
	}
	data, err := io.ReadAll(io.LimitReader(response.Body, device.MaxPayload+1))
	if len(data) <= device.MaxPayload && !e.binary {
		data = payload.InUTF8(data, response.Header.Get("Content-Type"))
	}
	switch {
	case !done:
		return nil, refusal(status, fmt.Errorf("the server answered %d %s%s", status, http.StatusText(status), s.Excerpt(data)))
	case err != nil:
		return nil, component.Failed(s.Clean(fmt.Errorf("the request was carried out, but its answer broke off: %w", err)))
	}
	return data, nil
}

// refusal says what a status leaves certain. A server error may come after the work is done.
func refusal(status int, err error) error {
	switch {
	case status == http.StatusRequestTimeout || status == http.StatusTooManyRequests:
		return component.NotDone(err)
	case status >= http.StatusInternalServerError:
		return err
	default:
		return component.Failed(err)
	}
}

// resending notes that net/http has sent a request again by itself, as it does if a kept connection ends without an answer.
type resending struct{ happened bool }

// doubt takes from an error, which may be nil, any claim that the action did not happen. The server may have acted on the first request.
func (r resending) doubt(err error) error {
	const words = "a first request had no answer and may have taken effect; when it was sent again, "
	switch {
	case !r.happened:
	case errors.Is(err, component.ErrNotDone):
		return errors.New(words + err.Error())
	case errors.Is(err, component.ErrFailed): // It stays final, since every further try may meet the same.
		return fmt.Errorf(words+"%w", err)
	}
	return err
}

// retryAfter is how long a server that refused a request wants to be left alone.
func retryAfter(response *http.Response) time.Duration {
	if response.StatusCode < http.StatusBadRequest {
		return 0
	}
	header := response.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(header, 10, 64); err == nil {
		return time.Duration(min(seconds, uint64(component.LongestRetryAfter/time.Second))) * time.Second
	}
	until, err := http.ParseTime(header)
	if err != nil {
		return 0
	}
	now, err := http.ParseTime(response.Header.Get("Date")) // the two clocks may differ
	if err != nil {
		now = time.Now()
	}
	return min(until.Sub(now), component.LongestRetryAfter)
}
