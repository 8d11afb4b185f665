// Package access is how a host's listeners reach a Body, whatever protocol they speak. A Gate turns a credential
// into a Grant, a context carries the caller, and the other functions run work on the Body's loop and wait for it.
package access
