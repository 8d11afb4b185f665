package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"

	"github.com/hearthnet/bodyline"
)

// startViewer returns a function that draws a chart in another process, as a browser does. In this one,
// collecting a chart's garbage would delay the live values, and that would pass for the hosts' delay.
func (t trial) startViewer(ctx context.Context) (func(bodyline.Query) error, error) {
	viewer := exec.CommandContext(ctx, t.Binary, "-view", t.Hosts()[0].Dir)
	viewer.Stderr = os.Stderr
	queries, inErr := viewer.StdinPipe()
	counts, outErr := viewer.StdoutPipe()
	asking, reading := json.NewEncoder(queries), json.NewDecoder(counts)
	draw := func(q bodyline.Query) error { return errors.Join(asking.Encode(q), reading.Decode(new(int))) }
	return draw, errors.Join(inErr, outErr, viewer.Start())
}

// view answers each query with its number of points, until it fails.
func view(dir string) error {
	client, err := bodyline.Connect(bodyline.Options{Dir: dir})
	for queries := json.NewDecoder(os.Stdin); err == nil; {
		var q bodyline.Query
		if err = queries.Decode(&q); err != nil {
			break
		}
		var points int
		if points, err = chart(context.Background(), client, q); err == nil {
			err = json.NewEncoder(os.Stdout).Encode(points)
		}
	}
	return err
}
