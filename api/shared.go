package api

import (
	"github.com/hearthnet/bodyline/internal/client/signed"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/lang/kinds/history"
)

// Types that a host also uses within itself.
type (
	// Hash is a SHA-256 digest.
	Hash = ident.Hash
	// Key is the public key of a host, an operator or a signer.
	Key = ident.Key
	// FormatVersion numbers what the members of a Body store and send to each other.
	FormatVersion = version.Number
	// Change says what a deploy does to one component.
	Change = record.Change
	// Decision is the Verdict of a Settlement.
	Decision = record.Verdict
	// Answer is the part of a Series that has its Points.
	Answer = history.Answer
	// PointSummary is the Min, Max, Sum and Count of the numbers in one step of a Query.
	PointSummary = history.Summary
	// Rank is a Body's standing among those that share a host.
	Rank = allow.Rank
	// Binary describes a signed release by its Release, Platform, Size, Digest, Signer and Signature.
	Binary = signed.Binary
)

// The decisions.
const (
	Done    = record.Done    // the action happened
	NotDone = record.NotDone // only a host says this: it did not happen, and the value is kept for the owner
	Retry   = record.Retry   // act on the value again
	Drop    = record.Drop    // give it up
)
