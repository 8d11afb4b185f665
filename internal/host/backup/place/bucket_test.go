package place

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestOneOutageOfABucketHasOneReason(t *testing.T) {
	testkit.Long(t)
	in, err := Open("http://127.0.0.1/backups", Means{
		Dial: func(context.Context, string) (net.Conn, error) { return nil, errors.New("it is down") },
		Keys: func() (string, string, error) { return "a", "b", nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	put := func(name string) error { return in.Put(t.Context(), name, func(io.Writer) error { return nil }, nil) }
	if first, second := put("first"), put("second"); first == nil || second == nil || first.Error() != second.Error() {
		t.Fatalf("the reasons are %v and %v", first, second)
	}
}

// The library treats these two providers apart, by their names. Every dial here ends at a stand-in on loopback.
func TestABackupReachesTheLargeProviders(t *testing.T) {
	for where, server := range map[string]string{
		"http://storage.googleapis.com/backups":            "storage.googleapis.com:80",
		"http://s3.eu-west-1.amazonaws.com/backups":        "s3.eu-west-1.amazonaws.com:80",
		"http://s3.amazonaws.com/backups":                  "s3.us-east-1.amazonaws.com:80",
		"http://s3.amazonaws.com/backups?region=eu-west-1": "s3.eu-west-1.amazonaws.com:80",
	} {
		var stored sync.Map
		standIn := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Last-Modified", "Tue, 01 Jan 2030 03:00:00 GMT")
			switch content, _ := io.ReadAll(r.Body); r.Method {
			case http.MethodPost:
				_, _ = io.WriteString(w, "<Result><Bucket>backups</Bucket><UploadId>1</UploadId></Result>")
			case http.MethodPut:
				stored.Store(r.URL.Path, content)
			default:
				if content, found := stored.Load(r.URL.Path); found {
					_, _ = w.Write(content.([]byte))
				}
			}
		}))
		t.Cleanup(standIn.Close)
		in, err := Open(where, Means{
			Dial: func(_ context.Context, address string) (net.Conn, error) {
				if address != server {
					return nil, errors.New(address + " is not allowed")
				}
				return net.Dial("tcp", standIn.Listener.Addr().String())
			},
			Keys: func() (string, string, error) { return "a", "b", nil },
		})
		if err != nil {
			t.Fatal(err)
		}
		var back []byte
		err = in.Put(t.Context(), "file",
			func(w io.Writer) (err error) { _, err = io.WriteString(w, "content"); return err },
			func(r io.Reader) (err error) { back, err = io.ReadAll(r); return err })
		if err != nil || string(back) != "content" {
			t.Errorf("%s gave %q back, and %v", where, back, err)
		}
	}
}
