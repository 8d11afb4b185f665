package sensor

import "errors"

// peek cannot look into a pipe here.
func peek(int, []byte) (int, error) { return 0, errors.ErrUnsupported }
