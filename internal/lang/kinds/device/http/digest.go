package http

import (
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"hash"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"

	"github.com/icholy/digest"
)

// challenge is a server's last demand for Digest authentication (RFC 7616). It is answered again until the server makes a new one.
type challenge struct {
	// plain has the algorithm without any -sess, which the library lacks.
	plain     digest.Challenge
	algorithm string
	hasOpaque bool
	// cnonce is set for a session. Servers make its key from the first cnonce or from each, so there is only one.
	cnonce  string
	answers atomic.Int64
}

var (
	sessionHashes = map[string]func() hash.Hash{"MD5-SESS": md5.New, "SHA-256-SESS": sha256.New, "SHA-512-256-SESS": sha512.New512_256}

	parameter  = regexp.MustCompile(`(` + token + `)[ \t]*=[ \t]*(?:"((?:[^"\\]|\\.)*)"|([^\s,]*))`)
	quotedPair = regexp.MustCompile(`\\(.)`)
	quotable   = strings.NewReplacer(`\`, `\\`, `"`, `\"`)
)

// parseChallenge returns nil for one that cannot be answered. The library's own parser takes fewer spellings than RFC 9110 allows.
func parseChallenge(offer string) *challenge {
	list, isDigest := digest.CutPrefix(offer)
	said := map[string]string{}
	for _, match := range parameter.FindAllStringSubmatch(list, -1) {
		said[strings.ToLower(match[1])] = quotedPair.ReplaceAllString(match[2], "$1") + match[3]
	}
	c := &challenge{algorithm: said["algorithm"], plain: digest.Challenge{
		Realm: said["realm"], Nonce: said["nonce"], Opaque: said["opaque"], Algorithm: said["algorithm"],
		QOP: strings.Fields(strings.ReplaceAll(strings.ToLower(said["qop"]), ",", " ")), Userhash: strings.EqualFold(said["userhash"], "true"),
	}}
	_, c.hasOpaque = said["opaque"]
	if name := strings.ToUpper(c.algorithm); sessionHashes[name] != nil && len(c.plain.QOP) > 0 { // Without a qop, no cnonce may be sent.
		c.plain.Algorithm, c.cnonce = strings.TrimSuffix(name, "-SESS"), rand.Text()
	}
	if !isDigest || !digest.CanDigest(&c.plain) {
		return nil
	}
	return c
}

// answer returns a request's Authorization.
func (c *challenge) answer(request *http.Request, username, password string) (string, error) {
	options := digest.Options{
		Method: request.Method, URI: request.URL.RequestURI(), GetBody: request.GetBody,
		Count: int(c.answers.Add(1)), Username: username, Password: password, Cnonce: c.cnonce,
	}
	if c.cnonce != "" {
		options.A1 = c.sessionSum(c.sessionSum(username, c.plain.Realm, password), c.plain.Nonce, c.cnonce)
	}
	credentials, err := digest.Digest(&c.plain, options)
	if err != nil {
		return "", err
	}
	return c.header(credentials), nil
}

// header escapes as HTTP does. The library writes Go's escapes, which a server reads as other text.
func (c *challenge) header(answer *digest.Credentials) string {
	quote := func(text string) string { return `"` + quotable.Replace(text) + `"` }
	list := []string{"username=" + quote(answer.Username), "realm=" + quote(answer.Realm), "nonce=" + quote(answer.Nonce), "uri=" + quote(answer.URI)}
	if c.algorithm != "" {
		list = append(list, "algorithm="+c.algorithm)
	}
	if answer.QOP != "" {
		list = append(list, "cnonce="+quote(answer.Cnonce), "qop="+answer.QOP, fmt.Sprintf("nc=%08x", answer.Nc))
	}
	if c.hasOpaque {
		list = append(list, "opaque="+quote(answer.Opaque))
	}
	if answer.Userhash {
		list = append(list, "userhash=true")
	}
	return digest.Prefix + strings.Join(append(list, "response="+quote(answer.Response)), ", ") // Some servers need the response last.
}

func (c *challenge) sessionSum(parts ...string) string {
	sum := sessionHashes[strings.ToUpper(c.algorithm)]()
	sum.Write([]byte(strings.Join(parts, ":")))
	return hex.EncodeToString(sum.Sum(nil))
}

const token = "[\\w!#$%&'*+.^`|~-]+"

// One header may list several challenges (RFC 9110, section 11.6.1). A comma outside quotes
// starts the next, unless a parameter's name and an equals sign follow it.
const listItem = `(?:"(?:[^"\\\n]|\\.)*"|[^",\n])*`

var oneChallenge = regexp.MustCompile(`\w` + listItem + `(?:,[ \t,]*` + token + `[ \t]*=` + listItem + `)*`)

// challengesIn takes headers, one on each line.
func challengesIn(headers string) []string { return oneChallenge.FindAllString(headers, -1) }
