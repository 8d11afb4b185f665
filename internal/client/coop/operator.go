// Package coop works on many Bodies at once, with one key that each has admitted.
//
// No Body depends on it, and it keeps no progress of its own: each job reads what the Bodies are like
// now and does what is missing, so running it again resumes it.
package coop

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/durable"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

const (
	keyFile       = "key.pem"
	inventoryFile = "inventory.json"
)

// Operator is a key, and the hosts and Bodies that it has met.
type Operator struct {
	Key         ident.Key
	dir         string
	certificate tls.Certificate
	known       inventory
}

// inventory is what lets a survey name the Bodies that no longer answer.
type inventory struct {
	Hosts  map[ident.Key][]string      `json:"hosts"`
	Bodies map[string]protocol.Summary `json:"bodies"`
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
	o := &Operator{dir: dir, known: inventory{Hosts: map[ident.Key][]string{}, Bodies: map[string]protocol.Summary{}}}
	if o.certificate, o.Key, err = transport.Certificate(key); err != nil {
		return nil, err
	}
	text, err := os.ReadFile(filepath.Join(dir, inventoryFile))
	if errors.Is(err, fs.ErrNotExist) {
		return o, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &o.known)
	}
	return o, err
}

// Add notes a host to start from. A survey finds the others through the Bodies that they share.
func (o *Operator) Add(key ident.Key, addr string) { o.known.Hosts[key] = []string{addr} }

// Met reports whether a host is among those that surveys ask.
func (o *Operator) Met(key ident.Key) bool { return len(o.known.Hosts[key]) > 0 }

// Forget drops Bodies that have ended, or that no longer admit this operator.
func (o *Operator) Forget(bodies []Body) error {
	for _, b := range bodies {
		delete(o.known.Bodies, b.Body)
	}
	return o.save()
}

func (o *Operator) save() error {
	text, err := json.Marshal(o.known)
	if err != nil {
		return err
	}
	return write(filepath.Join(o.dir, inventoryFile), text)
}

func write(path string, content []byte) error {
	return durable.Replace(path, ".new-*", func(file *os.File) error {
		_, err := file.Write(content)
		return err
	})
}

// connect prefers the members that are up, and leaves out one that is on its way out.
func (o *Operator) connect(b Body, without ident.Key) *client.Client {
	var up, down []protocol.Contact
	for _, member := range b.Members {
		switch {
		case member.Key == without:
		case member.Up:
			up = append(up, member.Contact)
		default:
			down = append(down, member.Contact)
		}
	}
	return client.WithKey(&o.certificate, b.Body, append(up, down...)...)
}
