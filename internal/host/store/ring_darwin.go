package store

import "errors"

func newSectorWriter(Options, string) (sectorWriter, int64, error) {
	return nil, 0, errors.ErrUnsupported
}
