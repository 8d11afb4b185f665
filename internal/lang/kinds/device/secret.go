package device

import (
	"errors"
	"fmt"
	"strings"

	"github.com/hearthnet/bodyline/component"
)

// shortestHidden is the length below which a secret is not looked for in an answer, where it
// would match by chance and change a reading.
const shortestHidden = 6

// secrets fetches the secrets for one action, and keeps them out of whatever it returns.
type secrets struct {
	site  component.Site
	known []string
}

func (s *secrets) get(name string) (string, error) {
	secret, err := s.site.Secret(name)
	if err != nil {
		return "", fmt.Errorf("secret %q: %w", name, err)
	}
	s.add(secret)
	if _, credential, ok := strings.Cut(secret, " "); ok { // as in "Bearer ..."
		s.add(credential)
	}
	return secret, nil
}

func (s *secrets) add(secret string) {
	if secret != "" {
		s.known = append(s.known, secret)
	}
}

func (s *secrets) hide(text string, shortest int) string {
	for _, secret := range s.known {
		if len(secret) >= shortest {
			text = strings.ReplaceAll(text, secret, "[secret]")
		}
	}
	return text
}

// clean returns an error with the same text but for the secrets, and with nothing inside it.
func (s *secrets) clean(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(s.hide(err.Error(), 1))
}

// excerpt quotes the start of what a server or command said about a failure.
func (s *secrets) excerpt(said []byte) string {
	if text := strings.TrimSpace(s.hide(string(said), 1)); text != "" {
		return fmt.Sprintf(": %.200q", text)
	}
	return ""
}

// message makes a message of an answer.
func (s *secrets) message(data []byte) message {
	if len(s.known) > 0 && len(data) <= maxPayload {
		data = []byte(s.hide(string(data), shortestHidden))
	}
	return newMessage(data)
}
