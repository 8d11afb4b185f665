// Bodyline runs one program across the devices of a home, as one computer that outlives any of them.
package main

import "github.com/hearthnet/bodyline"

func main() { bodyline.Main() }
