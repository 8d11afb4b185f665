// Package graph numbers the streams and connections of a program, so that records can name them by position.
//
// A Graph is immutable, and follows from the program's stored bytes alone. Every member therefore
// gives a stream the same number.
package graph
