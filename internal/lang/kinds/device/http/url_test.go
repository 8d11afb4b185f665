package http

import "testing"

func TestASpaceInAConstantQueryIsEscaped(t *testing.T) {
	u, err := parseURL("http://plug/cm?cmnd=Power On&a=b%20c+d")
	if err != nil || u.RequestURI() != "/cm?cmnd=Power%20On&a=b%20c+d" {
		t.Fatalf("got %v, and %v", u, err)
	}
}
