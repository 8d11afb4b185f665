// Package stream is the host's end of the stream protocol, by which clients send and follow values. A session
// runs over any connection: Serve takes one from the network, and LocalClient makes one inside the process.
// An Intake bounds the memory that large values take meanwhile.
package stream
