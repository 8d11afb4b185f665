// Package heir lets a killed process's sockets close at once. Linux frees a process's memory before it closes
// its files, unless another process still has that memory.
package heir
