package year

import (
	_ "embed"
	"strings"
)

//go:embed stories.txt
var stories string

// Story is what Tell takes, with the answers that real hosts gave.
type Story struct {
	Name, Home string
	Steps      []string
	Answers    string
}

// Stories lists those that have been played on real hosts.
func Stories() (all []Story) {
	for line := range strings.Lines(stories) {
		if f := strings.Split(line, "|"); !strings.HasPrefix(line, "#") {
			all = append(all, Story{strings.TrimSpace(f[0]), f[1], strings.Split(strings.TrimSpace(f[2]), ", "), strings.TrimSpace(f[3])})
		}
	}
	return all
}
