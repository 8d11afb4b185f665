// Package api has the types that the methods of package client take and return. They are also the JSON of
// the HTTP API, and what the commands print with --json.
//
// An [Error] says whether its request may yet take effect. Whoever makes one must mark it unsure unless it is
// certain that there was none.
package api
