//go:build !race

// The search uses one goroutine, so the race detector would only slow it tenfold.

package model

import (
	"flag"
	"maps"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var deep = flag.Bool("deep", false, "search safe worlds with one more power cut, with longer logs, and with a clone among five holders")

func expect(t *testing.T, name string, safe bool, config Config) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		config.Terms, config.Entries = 2, max(1, config.Entries)
		judge(t, safe, Search(config))
	})
}

func judge(t *testing.T, safe bool, result Result) {
	t.Logf("%d states. %s", result.States, strings.Join(result.Trace, "; "))
	if safe != (result.Trace == nil) {
		t.Errorf("safe is %v, want %v", !safe, safe)
	}
}

func TestSafeWorlds(t *testing.T) {
	testkit.Long(t)
	for name, config := range map[string]Config{
		"power cuts retire no healthy disk": {PowerCuts: 1},
		"empty disk":                        {Fault: EmptyDisk, Policy: Trusting},
		"copied files":                      {Fault: FileCopy, Policy: Trusting},
		"snapshot without a reboot":         {Fault: ImageSameKernel, Policy: Trusting},
		"clone on other hardware":           {Fault: CloneElsewhere, Policy: Trusting},
		"image, nobody away":                {Fault: ImageRebooted, PowerCuts: 1},
		"image, its own holder away":        {Fault: ImageRebooted, Away: A, PowerCuts: 1},
		"image, another away":               {Fault: ImageRebooted, Away: C, PowerCuts: 1},
		"clone, nobody away":                {Fault: Clone},
		"clone, its own holder away":        {Fault: Clone, Away: A},
		"clone, another away":               {Fault: Clone, Away: C},
		"image, strict":                     {Fault: ImageRebooted, Policy: Strict, Away: C, Returns: true},
		"clone, strict":                     {Fault: Clone, Policy: Strict, Away: A, Returns: true},
	} {
		config.Rules = AllRules
		expect(t, name, true, config)
		if *deep {
			longer := config
			longer.Entries, longer.PowerCuts, longer.Records = 2, 0, config.Policy == Recorded
			expect(t, name+", two entries", true, longer)
			config.PowerCuts++
			expect(t, name+", another cut", true, config)
		}
	}
}

// Each world here is safe with its rule.
func TestEachRuleIsNeeded(t *testing.T) {
	testkit.Long(t)
	for name, without := range map[string]struct {
		rule Rule
		Config
	}{
		"OneCreation":       {OneCreation, Config{Fault: EmptyDisk, Policy: Trusting}},
		"FileIdentity":      {FileIdentity, Config{Fault: FileCopy, Policy: Trusting}},
		"MachineIdentity":   {MachineIdentity, Config{Fault: CloneElsewhere, Away: A, Returns: true}},
		"SyncMarker":        {SyncMarker, Config{Fault: ImageSameKernel}},
		"RetireForGood":     {RetireForGood, Config{Fault: FileCopy, Policy: Trusting, PowerCuts: 1}},
		"AnnounceAfterSync": {AnnounceAfterSync, Config{PowerCuts: 1}},
		"Check":             {Check, Config{Fault: ImageRebooted}},
		"Marks":             {Marks, Config{Fault: Clone}},
		"BootChain":         {BootChain, Config{Fault: Clone, SyncFirst: true}},
		"SaveMarks":         {SaveMarks, Config{Fault: Clone, PowerCuts: 1, SyncFirst: true}},
		"Refuse":            {Refuse, Config{Fault: Clone}},
		"Guard":             {Guard, Config{Fault: ImageRebooted}},
		"SaveBoot":          {SaveBoot, Config{Fault: Clone, PowerCuts: 1, SyncFirst: true}},
		"KeepDoubt":         {KeepDoubt, Config{Fault: ImageRebooted, PowerCuts: 1}},
		"KeepGuard":         {KeepGuard, Config{Fault: ImageRebooted}},
	} {
		without.Rules = AllRules &^ without.rule
		expect(t, name, false, without.Config)
	}
}

// What is left takes a holder that is recorded as away to come back, unknown to those who answer.
func TestWhatIsLeft(t *testing.T) {
	testkit.Long(t)
	for name, config := range map[string]Config{
		"image, its own holder back":  {Fault: ImageRebooted, Away: A, Returns: true},
		"image, another back":         {Fault: ImageRebooted, Away: C, Returns: true},
		"clone, its own holder back":  {Fault: Clone, Away: A, Returns: true},
		"clone, another back":         {Fault: Clone, Away: C, Returns: true},
		"image, every reboot trusted": {Fault: ImageRebooted, Policy: Trusting},
	} {
		config.Rules = AllRules
		expect(t, name, false, config)
	}
}

// Marks alone lag behind what is saved in two ways, and in no other.
func TestWhyMarksAreNotEnough(t *testing.T) {
	testkit.Long(t)
	marks := Config{Fault: ImageRebooted, Rules: AllRules &^ (Guard | SaveBoot), PowerCuts: 1}
	with := func(syncFirst, calmCuts bool) Config {
		marks.SyncFirst, marks.CalmCuts = syncFirst, calmCuts
		return marks
	}
	expect(t, "a leader sends before it syncs", false, with(false, true))
	expect(t, "a witness restarts before it saves", false, with(true, false))
	expect(t, "neither", true, with(true, true))
}

func TestFiveHolders(t *testing.T) {
	testkit.Long(t)
	worlds := map[string]FiveConfig{
		"image":                 {Rules: AllFiveRules, Terms: 2},
		"without HighestTerm":   {Rules: AllFiveRules &^ HighestTerm, Terms: 2},
		"without NewTerm":       {Rules: AllFiveRules &^ NewTerm, Terms: 2, OnlyLosses: true},
		"without SaveTerm":      {Rules: AllFiveRules &^ SaveTerm, Terms: 2},
		"without SecondLogs":    {Rules: AllFiveRules &^ SecondLogs, Terms: 2},
		"without LongestLog":    {Rules: AllFiveRules &^ LongestLog, Terms: 2},
		"without DistrustVotes": {Rules: AllFiveRules &^ DistrustVotes, Terms: 2},
	}
	if *deep {
		worlds["clone"] = FiveConfig{Rules: AllFiveRules, Terms: 2, Clone: true}
	}
	for name, config := range worlds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			judge(t, config.Rules == AllFiveRules, SearchFive(config))
		})
	}
}

func night(first, next string, terms uint8) NightConfig {
	seats, then := SeatsOf(first), SeatsOf(next)
	return NightConfig{Rules: AllNightRules, First: seats, Next: then, Standbys: (seats | then).size() < 5, Terms: terms, Elections: 1, Farewells: 1, Starts: 1}
}

func (c NightConfig) cloned() NightConfig {
	c.Clone = true
	return c
}

func (c NightConfig) elect(times uint8) NightConfig {
	c.Elections = times
	return c
}

func (c NightConfig) twice() NightConfig {
	c.Elections, c.Farewells, c.Starts = 2, 2, 2
	return c
}

func (c NightConfig) without(rule NightRule) NightConfig {
	c.Rules &^= rule
	return c
}

func TestANight(t *testing.T) {
	testkit.Long(t)
	three := night("ABC", "", 2)
	worlds := map[string]NightConfig{
		"image":               three,
		"clone":               three.cloned(),
		"a swap":              night("ABC", "ABD", 2),
		"without LeaveRaft":   three.without(LeaveRaft),
		"without AlwaysDoubt": three.without(AlwaysDoubt),
		"without OneKeeper":   three.without(OneKeeper),
		"without OneHeir":     three.without(OneHeir),
		"without ReachMark":   three.without(ReachMark),
		"without InMemory":    three.without(InMemory),
		"without GuardVouch":  three.without(GuardVouch),
	}
	if *deep {
		maps.Copy(worlds, map[string]NightConfig{
			"two farewells":            night("ABC", "", 3).twice(),
			"two farewells, clone":     night("ABC", "", 3).twice().cloned(),
			"a swap and two elections": night("ABC", "ABD", 3).elect(2),
			"a swap, clone":            night("ABC", "ABD", 2).cloned(),
			"three become five":        night("ABC", "ABCDE", 3),
			"five become three":        night("ABCDE", "ABC", 3),
			"without OnlyThree":        night("ABCDE", "", 2).without(OnlyThree),
			"without ForgetOnChange":   night("ABC", "ABD", 3).elect(2).without(ForgetOnChange),
			"without SecondRound":      night("ABCDE", "ABC", 2).without(SecondRound),
			"without SitOut":           night("ABC", "ABD", 2).elect(2).without(SitOut),
		})
	}
	for name, config := range worlds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			judge(t, config.Rules == AllNightRules, SearchNight(config))
		})
	}
}
