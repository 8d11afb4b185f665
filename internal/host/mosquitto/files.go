// Package mosquitto reads what a home has in Mosquitto: its users, their rules and its retained messages.
package mosquitto

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/host/password"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

const blanks = " \t\r\n\v\f"

// lines yields each line that says something, with its number.
func lines(text string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		number := 0
		for line := range strings.Lines(strings.TrimPrefix(text, "\ufeff")) {
			number++
			if line = strings.Trim(line, blanks); line != "" && line[0] != '#' && !yield(number, line) {
				return
			}
		}
	}
}

// checkLineEnds refuses lines that end in a CR alone. Mosquitto takes them for one, so a comment would hide the rest.
func checkLineEnds(text string) error {
	for i, line := range strings.Split(text, "\n") {
		if strings.Contains(strings.Trim(line, blanks), "\r") {
			return fmt.Errorf("%d: a line ends in CR alone; save the file with LF or CRLF", i+1)
		}
	}
	return nil
}

// ParsePasswords reads a password_file, and remarks on the lines that have no effect in Mosquitto.
// Its remarks and errors start with a line's number, and quote no password.
func ParsePasswords(text string) (users []api.MQTTUser, remarks []string, _ error) {
	if err := checkLineEnds(text); err != nil {
		return nil, nil, err
	}
	type place struct{ line, user int }
	seen := map[string]place{}
	for number, line := range lines(text) {
		name, hash, _ := strings.Cut(line, ":")
		name, hash = strings.Trim(name, blanks), strings.Trim(hash, blanks)
		_, err := password.Parse(hash)
		switch earlier, twice := seen[name]; {
		case !utf8.ValidString(name):
			return nil, nil, fmt.Errorf("%d: want NAME:HASH, in UTF-8", number)
		case name == "" || hash == "":
			remarks = append(remarks, fmt.Sprintf("%d: want NAME:HASH", number))
		case err != nil:
			return nil, nil, fmt.Errorf("%d: %w", number, err)
		case twice:
			remarks = append(remarks, fmt.Sprintf("%d: %.100q is also on line %d", earlier.line, name, number))
			seen[name], users[earlier.user].Hash = place{number, earlier.user}, hash
		default:
			seen[name] = place{number, len(users)}
			users = append(users, api.MQTTUser{Name: name, Hash: hash})
		}
	}
	if len(users) == 0 && len(remarks) > 0 { // It is some other file.
		return nil, nil, errors.New(remarks[0])
	}
	return users, remarks, nil
}

// ACL is an acl_file.
type ACL struct {
	// byUser has the rules for anonymous clients under no name.
	byUser   map[string][]api.MQTTRule
	patterns []api.MQTTRule
}

// ParseACL reads an acl_file, and remarks on the rules that have no effect in Mosquitto. Its remarks and errors start with a line's number.
func ParseACL(text string) (_ *ACL, remarks []string, _ error) {
	if err := checkLineEnds(text); err != nil {
		return nil, nil, err
	}
	acl, user := &ACL{byUser: map[string][]api.MQTTRule{}}, ""
	for number, line := range lines(text) {
		keyword, rest := firstWord(line)
		rule := api.MQTTRule{Access: api.MQTTReadWrite, Topic: rest, Pattern: keyword == "pattern"}
		if access, topic := firstWord(rest); topic != "" {
			rule.Access, rule.Topic = api.MQTTAccess(access), topic
		}
		switch {
		case keyword == "user" && rest != "":
			user = rest
		case keyword != "topic" && keyword != "pattern" || rest == "":
			return nil, nil, fmt.Errorf("%d: want `user NAME`, `topic [ACCESS] FILTER` or `pattern [ACCESS] FILTER`", number)
		case mqtttopic.Shared(rule.Topic):
			remarks = append(remarks, fmt.Sprintf("%d: a rule for $share has no effect, since a shared subscription goes by the rules for its topics", number))
		case CheckRule(rule) != nil:
			return nil, nil, fmt.Errorf("%d: %w", number, CheckRule(rule))
		case rule.Pattern:
			acl.patterns = append(acl.patterns, rule)
		default:
			acl.byUser[user] = append(acl.byUser[user], rule)
		}
	}
	return acl, remarks, nil
}

func firstWord(text string) (word, rest string) {
	word, rest, _ = strings.Cut(text, " ")
	return word, strings.Trim(rest, blanks)
}

// CheckRule says what is wrong with a rule, if anything.
func CheckRule(rule api.MQTTRule) error {
	if !slices.Contains([]api.MQTTAccess{api.MQTTRead, api.MQTTWrite, api.MQTTReadWrite, api.MQTTDeny}, rule.Access) {
		return fmt.Errorf("the access is read, write, readwrite or deny, not %.100q", rule.Access)
	}
	if !mqtttopic.ValidFilter(rule.Topic) || mqtttopic.Shared(rule.Topic) {
		return fmt.Errorf("%.100q is not a topic filter such as home/+/lamp or home/#", rule.Topic)
	}
	return nil
}

// rules returns a user's, in the order in which Mosquitto tries them: its own before the patterns, and denials first
// among each. One who has none may use no topic.
func (acl *ACL) rules(user string) (rules []api.MQTTRule) {
	for _, group := range [][]api.MQTTRule{acl.byUser[user], acl.patterns} {
		for _, denials := range []bool{true, false} {
			for _, rule := range group {
				if (rule.Access == api.MQTTDeny) == denials {
					rules = append(rules, rule)
				}
			}
		}
	}
	if len(rules) == 0 {
		return []api.MQTTRule{{Access: api.MQTTDeny, Topic: "#"}}
	}
	return rules
}

// maxRules bounds those of all users together, since each gets its own copy of the patterns.
const maxRules = 100_000

// Apply gives users their rules, and adds the nameless one that holds those of anonymous clients.
// It also names the users that only the ACL has.
func (acl *ACL) Apply(users []api.MQTTUser) (all []api.MQTTUser, leftOut []string, _ error) {
	if (len(users)+1)*len(acl.patterns) > maxRules {
		return nil, nil, fmt.Errorf("%d patterns for each of %d users are too many", len(acl.patterns), len(users))
	}
	unknown := maps.Clone(acl.byUser)
	for _, user := range append(slices.Clip(users), api.MQTTUser{}) {
		delete(unknown, user.Name)
		user.Rules = acl.rules(user.Name)
		all = append(all, user)
	}
	return all, slices.Sorted(maps.Keys(unknown)), nil
}

// NamesAnonymous reports whether any rule is meant for anonymous clients alone.
func (acl *ACL) NamesAnonymous() bool { return len(acl.byUser[""]) > 0 }
