package view

import "strings"

// The names of the tokens that browsers have signed in with begin with one of these. The first is followed by a person's name.
const (
	PersonPrefix  = "page:"
	BrowserPrefix = "browser:"
)

// FamilyRole is the Role of a token that may only use the tiles that are for its person.
const FamilyRole = "family"

// ScreenName is what reports and programs call a token's screen.
func (t *Token) ScreenName() string { return strings.TrimPrefix(t.Name, PersonPrefix) }

// IsSignIn reports whether a token's name is a browser's.
func IsSignIn(name string) bool {
	return strings.HasPrefix(name, PersonPrefix) || strings.HasPrefix(name, BrowserPrefix)
}

// NameOfCaller returns the name of a credential's token or member, or "" for a stranger.
func (v *View) NameOfCaller(c Credential) string {
	if member := v.Owner(c.Key); member != nil {
		return member.Name
	} else if token := v.tokenOf(c); token != nil {
		return token.Name
	}
	return ""
}
