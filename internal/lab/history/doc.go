// Package history checks what was seen from outside a Body against its promises: what clients
// sent and got back, what taps saw, and what each host claimed. It shares no logic with the
// runtime, and it is the only judge of both simulated and real runs.
//
// It checks as events arrive. Memory follows the values in flight, not the length of the run.
// Times are offsets on any one clock, real or simulated.
//
// The caller declares each host's offers before it joins, and calls Finish only once the Body is healed
// and nothing is outstanding. The rules are:
//
//	missing, repeated, wrong-result  a saved value reaches each output once, in order, as calculated
//	phantom                          nothing arrives that was refused, lost or never sent
//	inconsistent                     a value of unknown outcome reaches all its readers or none
//	sequence, disagreement           numbers do not skip, and all readers see one value at each
//	fork                             one plan for an epoch, one record at a height, and chains hash
//	epoch-back, wrong-host           epochs rise, and a delivery comes from where its plan put the output
//	needs, false-refusal             placements and refusals agree with what live members offer
//	minority                         a side without a majority saves nothing, and knows it within 5 s
//	slow-recovery                    with a majority, each output that can run delivers within 5 s
//	effect-twice, effect-lost        an effect acts once or is in doubt, unless it is repeatable
//	reading-lost                     a reading arrives, or is reported lost
//	stale-read                       a read shows nothing older than what was confirmed before it began
//	intruder, crash, stuck           no outsider gets in, no host ends by itself, a healed Body becomes whole
package history
