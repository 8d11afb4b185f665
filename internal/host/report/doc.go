// Package report turns what a member and its leader know into the reports that people read: status, plan,
// history, losses, traffic, values and a host's health. It changes nothing in a Body.
package report
