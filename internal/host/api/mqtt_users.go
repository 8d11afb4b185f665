package api

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"slices"
	"strings"
	"unicode"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/listener"
	"github.com/hearthnet/bodyline/internal/host/mosquitto"
	"github.com/hearthnet/bodyline/internal/host/password"
)

const maxMQTTUsers, maxMQTTNameBytes, maxMQTTRules = 2000, 256, 1024

// maxMQTTUserBytes bounds all the users together, as they are stored, since one answer lists them.
const maxMQTTUserBytes = 4 << 20

// maxPlainPasswords bounds the time that one request spends on hashing.
const maxPlainPasswords = 100

func brokerUsers(r *Request) (body.Answer, error) {
	return access.Ask(r.Context(), r.Body, body.Question{Current: true, BrokerUsers: true})
}

func changeAccess(r *Request, change record.BrokerAccess) (any, error) {
	_, err := access.Submit(r.Context(), r.Body, record.Command{BrokerAccess: &change})
	return done, err
}

var accessOf = map[[2]bool]api.MQTTAccess{
	{true, true}: api.MQTTReadWrite, {true, false}: api.MQTTRead, {false, true}: api.MQTTWrite, {}: api.MQTTDeny,
}

func mqttUsers(r *Request) (any, error) {
	answer, err := brokerUsers(r)
	report := api.MQTTUsers{Users: []api.MQTTUser{}, Anonymous: answer.BrokerAnonymous}
	for _, user := range answer.BrokerUsers {
		var rules []api.MQTTRule
		for _, rule := range user.Rules {
			rules = append(rules, api.MQTTRule{Access: accessOf[[2]bool{rule.Read, rule.Write}], Topic: rule.Filter, Pattern: rule.Pattern})
		}
		if user.Name == "" {
			report.AnonymousRules = rules
		} else {
			report.Users = append(report.Users, listedUser(r.Body.View(), user, rules))
		}
	}
	return report, err
}

func listedUser(v *view.View, user record.BrokerUser, rules []api.MQTTRule) api.MQTTUser {
	listed := api.MQTTUser{Name: user.Name, Rules: rules, Issuer: issuerName(v, user.Issuer), Suspended: user.Suspended}
	if !user.Suspended && v.Suspended(user.Issuer) {
		listed.Suspended, listed.Awaits = true, v.Sponsor(user.Issuer).Name
	}
	return listed
}

// storedUser checks a user, and hashes its password. If it has none or the same, it keeps that of the user whom it replaces.
func storedUser(user api.MQTTUser, replaced record.BrokerUser, issuer view.Issuer, readers password.Readers) (record.BrokerUser, error) {
	stored := record.BrokerUser{Name: user.Name, Hash: user.Hash, Issuer: issuer, Suspended: user.Suspended && user.Name != ""}
	if user.Issuer != "" && user.Password+user.Hash == "" && replaced.Hash != "" && !replaced.Suspended {
		stored.Issuer = replaced.Issuer // It comes back as it was listed, with a password that its issuer chose.
	}
	if old, err := password.Parse(replaced.Hash); err == nil && user.Hash == "" && user.Password != "" && old.Matches([]byte(user.Password)) {
		user.Password = ""
	}
	switch {
	case len(user.Name) > maxMQTTNameBytes || strings.ContainsFunc(user.Name, unicode.IsControl):
		return stored, api.Errorf(body.Rejected, "%.100q: a user's name has 1 to %d bytes, and no control characters", user.Name, maxMQTTNameBytes)
	case len(user.Rules) > maxMQTTRules:
		return stored, api.Errorf(body.Rejected, "%q: a user has at most %d rules", user.Name, maxMQTTRules)
	case user.Name == "" && user.Password+user.Hash != "":
		return stored, api.Errorf(body.Rejected, "a user needs a name")
	case user.Password+user.Hash == "" && replaced.Hash != "":
		stored.Stamp = replaced.Stamp
	case user.Name != "" && (user.Password == "") == (user.Hash == ""):
		return stored, api.Errorf(body.Rejected, "%q: a user needs a password, or else its hash", user.Name)
	case user.Password != "":
		stored.Hash = password.New([]byte(user.Password))
	}
	if user.Password+user.Hash != "" {
		if _, err := password.Parse(stored.Hash); err != nil {
			return stored, api.Errorf(body.Rejected, "%q: %v", user.Name, err)
		}
		stamp := ident.Sum([]byte(stored.Hash)) // so importing a file again closes no connection
		stored.Stamp = stamp[:12]
	}
	if bytes.Equal(stored.Stamp, replaced.Stamp) {
		stored.Hash, stored.Seals = replaced.Hash, replaced.Seals
	} else if user.Password != "" {
		stored.Seals = readers.Seal(&stored, password.Quick(&stored, []byte(user.Password)))
	}
	for _, rule := range user.Rules {
		if err := mosquitto.CheckRule(rule); err != nil {
			return stored, api.Errorf(body.Rejected, "%v", err)
		}
		both := rule.Access == api.MQTTReadWrite
		stored.Rules = append(stored.Rules, record.BrokerRule{
			Filter: rule.Topic, Pattern: rule.Pattern, Read: both || rule.Access == api.MQTTRead, Write: both || rule.Access == api.MQTTWrite,
		})
	}
	return stored, nil
}

// wrapHashes keeps hashes that are quick to guess out of the log.
func wrapHashes(users []api.MQTTUser, v *view.View) (err error) {
	for i, user := range users {
		if users[i].Hash, err = password.Wrap(user.Hash); err != nil {
			return api.Errorf(body.Rejected, "%.100q: %v", user.Name, err)
		}
		if password.IsWrapped(users[i].Hash) && v.Version < password.WrappedSince {
			return api.Errorf(body.Rejected, "a Body stores imported hashes safely only from version %d; upgrade every host first", password.WrappedSince)
		}
	}
	return nil
}

// setMQTTUsers saves all of a list, or none.
func setMQTTUsers(r *Request) (any, error) {
	var users []api.MQTTUser
	if err := r.decodeUpTo(maxMQTTUserBytes, &users); err != nil {
		return nil, err
	}
	isCheap := func(u api.MQTTUser) bool { return u.Password == "" && !password.NeedsWrapping(u.Hash) }
	if len(slices.DeleteFunc(slices.Clone(users), isCheap)) > maxPlainPasswords {
		return nil, api.Errorf(body.Rejected, "one request has at most %d passwords or hashes; send the rest in others, or use `bodyline mqtt import`", maxPlainPasswords)
	}
	if err := wrapHashes(users, r.Body.View()); err != nil {
		return nil, err
	}
	return r.change(func(r *Request) (any, error) {
		answer, err := brokerUsers(r)
		if err != nil {
			return nil, err
		}
		put, all := make([]record.BrokerUser, len(users)), map[string]record.BrokerUser{}
		for _, user := range answer.BrokerUsers {
			all[user.Name] = user
		}
		for i, user := range users {
			if put[i], err = storedUser(user, all[user.Name], r.Grant.Issuer(), password.ReadersIn(r.Body.View())); err != nil {
				return nil, err
			}
			all[user.Name] = put[i]
		}
		for name, user := range all {
			user.Seals = nil // They come and go with hosts.
			all[name] = user
		}
		size := len(wire.MustJSON(all))
		if delete(all, ""); len(all) > maxMQTTUsers || size > maxMQTTUserBytes {
			return nil, api.Errorf(body.Rejected, "the broker has at most %d users, who take at most %d MiB with their rules", maxMQTTUsers, maxMQTTUserBytes>>20)
		}
		return changeAccess(r, record.BrokerAccess{Put: put})
	})
}

func removeMQTTUser(r *Request) (any, error) {
	var request api.MQTTUser
	if err := r.Decode(&request); err != nil {
		return nil, err
	}
	answer, err := access.Ask(r.Context(), r.Body, body.Question{Current: true, BrokerUser: &request.Name})
	if err != nil {
		return nil, err
	}
	if len(answer.BrokerUsers) == 0 || request.Name == "" {
		return nil, api.Errorf(body.Rejected, "the broker has no user named %q", request.Name)
	}
	return changeAccess(r, record.BrokerAccess{Remove: []string{request.Name}})
}

func mqttCertificate(r *Request) (any, error) {
	stored, err := listener.Certificate(r.Context(), r.Body)
	if err != nil {
		return nil, err
	}
	return publicPart(stored)
}

// publicPart checks a certificate and its key, and leaves the key out.
func publicPart(stored []byte) (*api.MQTTCertificate, error) {
	pair, err := tls.X509KeyPair(stored, stored)
	if err != nil {
		return nil, api.Errorf(body.Rejected, "want a certificate and its unencrypted private key, in PEM: %v", err)
	}
	public := &api.MQTTCertificate{Authority: listener.IsAuthority(pair.Leaf), Expires: pair.Leaf.NotAfter}
	for _, encoded := range pair.Certificate {
		public.PEM += string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}))
	}
	return public, nil
}

// setMQTTCertificate makes a new authority if it is given nothing.
func setMQTTCertificate(r *Request) (_ any, err error) {
	var request api.MQTTCertificate
	if err := r.Decode(&request); err != nil {
		return nil, err
	}
	stored := []byte(request.PEM)
	if len(stored) == 0 {
		if stored, err = listener.NewAuthority(r.Body.ID()); err != nil {
			return nil, err
		}
	}
	public, err := publicPart(stored)
	if err == nil {
		_, err = changeAccess(r, record.BrokerAccess{Certificate: stored})
	}
	return public, err
}
