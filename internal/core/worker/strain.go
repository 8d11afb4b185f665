package worker

import "time"

type strain struct{ finishedAt time.Duration }

// Waited has no effect.
func (w *Worker) Waited(time.Duration) {}
