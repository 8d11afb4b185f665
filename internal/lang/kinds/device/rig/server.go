package rig

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func Serve(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server
}

// Record serves requests, and describes each by its line, some headers and its body.
func Record(t *testing.T, headers ...string) (url string, requests <-chan []string) {
	all := make(chan []string, 10)
	return Serve(t, func(_ http.ResponseWriter, request *http.Request) {
		parts := []string{request.Method + " " + request.RequestURI}
		for _, name := range headers {
			parts = append(parts, request.Header.Get(name))
		}
		body, _ := io.ReadAll(request.Body)
		all <- append(parts, string(body))
	}).URL, all
}
