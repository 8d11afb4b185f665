// Package preview says what a deploy would change, and what the owner must confirm first.
//
// The leader runs these checks before it proposes a deploy. No record is written if they refuse, so unlike
// the judge's rules they may change from one version to the next.
package preview
