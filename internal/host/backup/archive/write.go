package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"filippo.io/age"

	"github.com/hearthnet/bodyline/internal/host/backup"
	"github.com/hearthnet/bodyline/internal/host/backup/place"
)

const maxRecipients = 8

// Recipients reads public keys. Its errors never repeat one, since it may be a private key given by mistake.
func Recipients(keys []string) (recipients []age.Recipient, _ error) {
	if len(keys) == 0 || len(keys) > maxRecipients {
		return nil, fmt.Errorf("give 1 to %d public keys to encrypt to; `bodyline backup key FILE` makes one", maxRecipients)
	}
	for _, key := range keys {
		recipient, err := age.ParseX25519Recipient(key)
		if strings.HasPrefix(key, privatePrefix) {
			return nil, errors.New("that is a private key, which no host may have; give its public key, which starts with age1")
		} else if err != nil {
			return nil, errors.New("a recipient is an X25519 public key of age: age1 and 58 more characters, copied exactly")
		}
		recipients = append(recipients, recipient)
	}
	return recipients, nil
}

// Encrypt passes on what write writes, for the recipients alone.
func Encrypt(w io.Writer, recipients []age.Recipient, write func(io.Writer) error) error {
	sealed, err := age.Encrypt(w, recipients...)
	if err != nil {
		return err
	}
	if err := write(sealed); err != nil {
		return err
	}
	return sealed.Close()
}

// Put stores a backup of source, reads it back, decrypts it and checks it. It returns its size.
// Each piece that goes either way is announced to step, whose error ends the backup.
func Put(ctx context.Context, in place.Place, name Name, source backup.Source, keys []string, step func(bytes int) error) (size int64, _ error) {
	recipients, err := Recipients(keys)
	if err != nil {
		return 0, err
	}
	// The host has no key of the owner's, so it adds one that lasts only for the check.
	passing, err := age.GenerateX25519Identity()
	if err != nil {
		return 0, err
	}
	err = in.Put(ctx, name.String(), func(w io.Writer) error {
		counted := func(bytes int) error {
			size += int64(bytes)
			return step(bytes)
		}
		return Encrypt(io.MultiWriter(w, stepper(counted)), append(recipients, passing.Recipient()), func(w io.Writer) error { return backup.Write(w, source) })
	}, func(stored io.Reader) error {
		plain, err := age.Decrypt(io.TeeReader(stored, stepper(step)), passing)
		if err == nil {
			err = backup.Check(plain)
		}
		if err != nil {
			return fmt.Errorf("reading the backup back: %w", err)
		}
		return nil
	})
	return size, err
}

type stepper func(bytes int) error

func (s stepper) Write(p []byte) (int, error) { return len(p), s(len(p)) }
