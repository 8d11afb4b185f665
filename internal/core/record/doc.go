// Package record defines what a Body's log holds, and how that is encoded.
//
// An entry of the log holds records of three main kinds. A Send brings values in, a Step reports a host's
// work on them, and a Command is anything else. This package only reads and writes them; package judge
// says what they mean.
package record
