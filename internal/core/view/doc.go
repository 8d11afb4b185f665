// Package view describes a Body as every member knows it: its members, holders, tokens, plan and clock.
//
// The judge makes a new View for each record of the chain. A View is never modified once it is shared.
package view
