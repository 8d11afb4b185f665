//go:build !race

// The search uses one goroutine, so the race detector would only slow it tenfold.

package model

import (
	"flag"
	"strings"
	"testing"
)

var deep = flag.Bool("deep", false, "search safe worlds with one more power cut, and with longer logs")

func expect(t *testing.T, name string, safe bool, config Config) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		config.Terms, config.Entries = 2, max(1, config.Entries)
		result := Search(config)
		t.Logf("%d states. %s", result.States, strings.Join(result.Trace, "; "))
		if safe != (result.Trace == nil) {
			t.Errorf("safe is %v, want %v", !safe, safe)
		}
	})
}

func TestSafeWorlds(t *testing.T) {
	for name, config := range map[string]Config{
		"power cuts retire no healthy disk":  {PowerCuts: 1},
		"empty disk":                         {Fault: EmptyDisk},
		"copied files":                       {Fault: FileCopy},
		"snapshot without a reboot":          {Fault: ImageSameKernel},
		"image, everyone greets":             {Fault: ImageRebooted, Quorum: Everyone},
		"image, whoever knows better greets": {Fault: ImageRebooted, Quorum: Informed, PowerCuts: 1},
		"clone, everyone greets":             {Fault: Clone, Quorum: Everyone},
		"clone on other hardware":            {Fault: CloneElsewhere},
		"image, no complete split":           {Fault: ImageRebooted, Quorum: Unsplit},
		"clone, no complete split":           {Fault: Clone, Quorum: Unsplit, Stalls: true},
	} {
		config.Rules = AllRules
		expect(t, name, true, config)
		if *deep {
			expect(t, name+", two entries", true, Config{Fault: config.Fault, Quorum: config.Quorum, Stalls: config.Stalls, Rules: AllRules, Entries: 2})
			config.PowerCuts++
			expect(t, name+", another cut", true, config)
		}
	}
}

// With its rule, each world here is part of one that TestSafeWorlds covers, given -deep.
func TestEachRuleIsNeeded(t *testing.T) {
	for name, without := range map[string]struct {
		rule Rule
		Config
	}{
		"OneCreation":       {OneCreation, Config{Fault: EmptyDisk}},
		"FileIdentity":      {FileIdentity, Config{Fault: FileCopy}},
		"SyncMarker":        {SyncMarker, Config{Fault: ImageSameKernel}},
		"RetireForGood":     {RetireForGood, Config{Fault: FileCopy, PowerCuts: 1}},
		"AnnounceAfterSync": {AnnounceAfterSync, Config{PowerCuts: 1}},
		"RollCall":          {RollCall, Config{Fault: ImageRebooted, Quorum: Everyone}},
		"Witness":           {Witness, Config{Fault: ImageRebooted, Quorum: Informed}},
		"BootChain":         {BootChain, Config{Fault: Clone, Quorum: Everyone, SyncFirst: true}},
		"SaveWitness":       {SaveWitness, Config{Fault: Clone, Quorum: Everyone, PowerCuts: 1, SyncFirst: true}},
		"Refuse":            {Refuse, Config{Fault: Clone, Quorum: Everyone}},
		"Floor":             {Floor, Config{Fault: ImageRebooted, Quorum: Everyone}},
		"SaveBoot":          {SaveBoot, Config{Fault: Clone, Quorum: Everyone, PowerCuts: 1, SyncFirst: true}},
		"MachineIdentity":   {MachineIdentity, Config{Fault: CloneElsewhere, SyncFirst: true}},
		"Inquiry":           {Inquiry, Config{Fault: ImageRebooted, Quorum: Unsplit}},
		"PassFloor":         {PassFloor, Config{Fault: ImageRebooted, Quorum: Unsplit}},
		"Recollect":         {Recollect, Config{Fault: Clone, Quorum: Unsplit, Stalls: true, PowerCuts: 1, SyncFirst: true}},
	} {
		without.Rules = AllRules &^ without.rule
		expect(t, name, false, without.Config)
	}
}

// What is left takes both hardware that looks the same and a peer that nobody at the roll call hears.
func TestTheAdmittedGap(t *testing.T) {
	expect(t, "image", false, Config{Fault: ImageRebooted, Rules: AllRules})
	expect(t, "clone", false, Config{Fault: Clone, Rules: AllRules, Quorum: Informed})
}

// Marks alone lag behind what is saved in two ways, and in no other.
func TestWhyMarksAreNotEnough(t *testing.T) {
	marks := Config{Fault: ImageRebooted, Rules: AllRules &^ (Floor | SaveBoot), Quorum: Everyone, PowerCuts: 1}
	with := func(syncFirst, calmCuts bool) Config {
		marks.SyncFirst, marks.CalmCuts = syncFirst, calmCuts
		return marks
	}
	expect(t, "a leader sends before it syncs", false, with(false, true))
	expect(t, "a witness restarts before it saves", false, with(true, false))
	expect(t, "neither", true, with(true, true))
}
