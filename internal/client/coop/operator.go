// Package coop works on many Bodies at once, with one key that each has admitted.
//
// No Body depends on it. Each job reads what the Bodies are like now and does what is missing, so running it
// again resumes it. Of earlier runs it keeps only what they meant, for the Bodies that cannot say.
package coop

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/durable"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

const keyFile = "key.pem"

// Operator is a key, and the hosts and Bodies that it has met.
type Operator struct {
	Key ident.Key
	// Holder is the folder of the host with which homes enrol, if that is on this machine.
	Holder      string
	dir         string
	certificate tls.Certificate
}

// Create makes an operator's key in a folder, unless there is one.
func Create(dir string) (*Operator, error) {
	if _, err := os.Stat(filepath.Join(dir, keyFile)); errors.Is(err, fs.ErrNotExist) {
		key, err := transport.NewPrivateKey()
		if err = errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
			return nil, err
		}
		if err := write(filepath.Join(dir, keyFile), key); err != nil {
			return nil, err
		}
	}
	return Open(dir)
}

// Open reads an operator's folder.
func Open(dir string) (*Operator, error) {
	key, err := os.ReadFile(filepath.Join(dir, keyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no operator's key; make one with `bodyline coop init`", dir)
	}
	if err != nil {
		return nil, err
	}
	o := &Operator{dir: dir}
	o.certificate, o.Key, err = transport.Certificate(key)
	return o, err
}

func write(path string, content []byte) error {
	return durable.Replace(path, ".new-*", func(file *os.File) error {
		_, err := file.Write(content)
		return err
	})
}

// connect prefers the members that are up. It leaves out one that is on its way out, unless no other could answer.
func (o *Operator) connect(b Body, without ident.Key) *client.Client {
	var up, down []api.Contact
	for _, member := range b.Members {
		switch {
		case member.Key == without:
		case member.Up && len(member.Addrs) > 0:
			up = append(up, member.Contact)
		default:
			down = append(down, member.Contact)
		}
	}
	if leaver := b.member(without); leaver != nil && len(up) == 0 {
		up = append(up, leaver.Contact)
	}
	return client.WithKey(&o.certificate, b.Body, slices.Concat(up, down)...)
}
