package process

import "errors"

// Confines reports whether this system can keep a command from the host's own files.
func Confines() bool { return false }

func privileged(string) bool { return false }

func confineThread([]string) error { return errors.ErrUnsupported }
