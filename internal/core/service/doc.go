// Package service has the terms in which a member serves its clients: who calls, what they send and
// follow, and the receipts and errors that they get. A client needs these, and nothing else of a member.
package service
