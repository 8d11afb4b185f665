package http

import (
	"net/http"
	"net/url"
	"strings"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// login says how a block gives its name and password.
type login struct {
	// Without a username, they are those in the secret URL, if it has any.
	username, passwordSecret string
	// digestOnly keeps the password itself from ever being sent.
	digestOnly bool
}

func newLogin(b component.Builder) (l login) {
	if b.Has("username") || b.Has("password_secret") {
		l.username, l.passwordSecret = component.Required[string](b, "username"), component.Required[string](b, "password_secret")
		if l.username == "" || strings.Contains(l.username, ":") {
			b.Fail("username", "a username cannot be empty or have a colon")
		}
	}
	if b.Has("auth") && l.username == "" && !b.Has("url_secret") {
		b.Fail("auth", "auth needs username and password_secret")
	}
	l.digestOnly = device.Choice(b, "auth", "basic", "basic", "digest") == "digest"
	return l
}

// user returns the name and password to give, or nil if there are none.
func (l login) user(s *device.Secrets, inURL *url.Userinfo) (*url.Userinfo, error) {
	if l.username == "" {
		return inURL, nil
	}
	password, err := s.Get(l.passwordSecret)
	user := url.UserPassword(l.username, password)
	s.AddURL(&url.URL{User: user})
	return user, err
}

// sign authorizes a request with the user in its URL. asked is nil if the server has made no challenge.
func (l login) sign(request *http.Request, asked *challenge) error {
	user := request.URL.User
	password, _ := user.Password()
	switch {
	case user == nil || request.Header.Get("Authorization") != "":
	case asked != nil:
		answer, err := asked.answer(request, user.Username(), password)
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", answer)
	case !l.digestOnly:
		request.SetBasicAuth(user.Username(), password)
	}
	return nil
}

// logIn sends a request, and again if the server asks for a password by Digest, since it has then done nothing.
// It answers the challenge while no other request is under way, because any of those can use up or replace the nonce.
func (c *caller) logIn(send func() (*http.Response, error)) (response *http.Response, err error) {
	challenged := func() bool {
		if response != nil {
			_ = response.Body.Close()
		}
		response, err = send() //nolint:bodyclose // The next attempt or the caller closes it.
		c.attempts.Add(1)
		return err == nil && c.isChallenged(response)
	}
	c.turn.RLock()
	before := c.attempts.Load()
	asked := challenged()
	c.turn.RUnlock()
	if asked {
		c.turn.Lock()
		defer c.turn.Unlock()
		if overlapped := c.attempts.Load() > before+1; challenged() && overlapped {
			challenged()
		}
	}
	return response, err
}

// isChallenged reports whether a response asks for a password by Digest, and there is one to give. If so, it keeps the challenge.
func (c *caller) isChallenged(response *http.Response) bool {
	if response.StatusCode != http.StatusUnauthorized || response.Request.URL.User == nil {
		return false
	}
	for _, offer := range challengesIn(strings.Join(response.Header.Values("WWW-Authenticate"), "\n")) {
		if asked := parseChallenge(offer); asked != nil {
			c.challenge.Store(asked)
			return true
		}
	}
	return false
}
