package archive

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"filippo.io/age"

	"github.com/hearthnet/bodyline/internal/host/backup"
	"github.com/hearthnet/bodyline/internal/host/backup/place"
)

const (
	privatePrefix = "AGE-SECRET-KEY-"
	ageMagic      = "age-encryption.org/"
)

// Keys are what the owner brings to a recovery. Each may be empty if it is not needed.
type Keys struct {
	// Identity is the text of a file of age's private keys. A host's key.pem also opens a blind holder's copy.
	Identity       string
	Access, Secret string
}

// Visit opens a place for the machine's own user, whom no allowance binds.
func Visit(where string, keys Keys) (place.Place, error) {
	return place.Open(where, place.Means{
		Path: filepath.Abs,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
		Keys: func() (string, string, error) {
			if keys.Access == "" || keys.Secret == "" {
				return "", "", errors.New("a bucket needs its keys, in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
			}
			return keys.Access, keys.Secret, nil
		},
	})
}

// Find returns where if that is a file, and otherwise the newest backup in that place.
func Find(ctx context.Context, where string, keys Keys) (string, error) {
	if place.IsURL(where) {
		if _, name, err := place.Split(where); err != nil || strings.HasSuffix(name, ".age") || strings.HasSuffix(name, ".backup") {
			return where, err
		}
	} else if info, err := os.Stat(where); err != nil || !info.IsDir() {
		return filepath.Abs(where) // Open reports any fault.
	}
	in, err := Visit(where, keys)
	if err != nil {
		return "", err
	}
	names, err := List(ctx, in, "")
	switch newest := slices.CompactFunc(names, func(a, b Name) bool { return a.Body == b.Body }); {
	case err != nil:
		return "", err
	case len(newest) == 0:
		return "", fmt.Errorf("%s holds no scheduled backup; name a file", where)
	case len(newest) > 1:
		return "", fmt.Errorf("%s holds backups of %d Bodies; name one of those that `bodyline backup list` shows there", where, len(newest))
	default:
		return in.Locate(newest[0].String()), nil
	}
}

// Open checks the whole of a backup, encrypted or not, at a path or URL. What it decrypts is never written to a file.
func Open(ctx context.Context, file string, keys Keys) (*File, error) {
	get := func() (io.ReadCloser, error) { return os.Open(file) }
	if place.IsURL(file) {
		where, name, err := place.Split(file)
		if err != nil {
			return nil, err
		}
		in, err := Visit(where, keys)
		if err != nil {
			return nil, err
		}
		get = func() (io.ReadCloser, error) { return in.Get(ctx, name) }
	}
	opened, err := backup.Open(func(use func(io.Reader) error) error {
		stored, err := get()
		if err != nil {
			return err
		}
		defer stored.Close()
		plain, err := decrypt(bufio.NewReader(stored), keys.Identity)
		if err != nil {
			return err
		}
		return use(plain)
	})
	checked := &File{opened, keys.Identity}
	if err == nil {
		err = checked.check()
	}
	if _, named := errors.AsType[*os.PathError](err); err != nil && !named {
		err = fmt.Errorf("%s: %w", file, err)
	}
	return checked, err
}

func decrypt(stored *bufio.Reader, identity string) (io.Reader, error) {
	if start, err := stored.Peek(len(ageMagic)); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if string(start) != ageMagic {
		return stored, nil
	}
	if identity == "" || isHostKey(identity) {
		return nil, errors.New("the backup is encrypted; give the file of its private key with --identity")
	}
	identities, err := parseIdentities(identity)
	if err != nil {
		return nil, err
	}
	plain, err := age.Decrypt(stored, identities...)
	if _, is := errors.AsType[*age.NoIdentityMatchError](err); is {
		return nil, errors.New("the backup was encrypted to another key")
	}
	return plain, err
}
