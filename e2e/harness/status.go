package harness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
)

// commandTimeout is the default of the command's --timeout.
const commandTimeout = 30 * time.Second

// askStatus gives what `bodyline status` would. It starts that only for a folder that has a wrapper or another binary.
func askStatus(t testing.TB, dir string) (bodyline.Status, error) {
	t.Helper()
	launcher, found := Launchers.Load(dir)
	if !found || slices.Equal(launcher.([]string), []string{binary}) {
		client, err := bodyline.Connect(bodyline.Options{Dir: dir})
		if err == nil { // Otherwise dir may be that of `bodyline up`, in which the command finds a host.
			defer client.Close()
			return ownStatus(client)
		}
	}
	r := Attempt(t, "", "status", "--dir", dir, "--json")
	if r.Status != 0 {
		return bodyline.Status{}, errors.New(r.Stdout + r.Stderr)
	}
	return Decode[bodyline.Status](t, r.Stdout)[0], nil
}

// ownStatus fails, as the command does, if another member answers in place of the client's own host.
func ownStatus(client *bodyline.Client) (bodyline.Status, error) {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	status, err := client.Status(ctx)
	if err != nil {
		return bodyline.Status{}, err
	}
	for _, m := range status.Members {
		if m.Name == status.Host && m.Key != client.HomeKey() {
			return *status, fmt.Errorf("the host is not answering, so that is what %s knows", status.Host)
		}
	}
	return *status, nil
}
