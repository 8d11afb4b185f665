package sim

import "testing"

// See journal/sealed-positions.md.
func TestTheSealedCopyRestoresAtEveryMoment(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 8, func(seed uint64) Result { return Run(Config{Seed: seed, Story: RestoreStory}) })
}

// See journal/bugs/resumed-blob-starves.md.
func TestALargeValueThatARestartBrokeOffIsNotPassedForEver(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{59, 97} {
		requirePass(t, Run(Config{Seed: seed, Story: RestoreStory}), seed)
	}
}
