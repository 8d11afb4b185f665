# An upgrade that was run again kept a binary that had crashed

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The command was interrupted, and the new binary then crashed on one host, which went back by itself. The next run tried that host again without a word, and all kept the binary.

**Cause.** A run counted a host's failure only if it had itself seen the trial.

**Fix.** A host names the release that failed, and every run counts that until the operator gives `--retry`. A host that the command takes back for a trouble is told why, and remembers it in the same way.
A host of `776ca872` does not name the release. Its failure counts too, since a needless stop can be undone, and a kept binary cannot.

Counting a failure only while other hosts are on trial was rejected on paper: it misses a crash in the first wave, which has one host.

**Cost.** A second try at the same release needs `--retry`.

**Test.** `TestAnUpgradeThatIsRunAgainCountsAFailureThatItMissed`, which failed before.

## A host that fell silent on trial

A host that fell silent on trial while no command ran looked, to the next run, like one that was off all along. The others then kept the binary.

**Fix.** The record with which a host announces its restart now names the release, and every member writes one, holder or not. The host takes that back when it keeps the binary or is told to go back. It also checks every 3 s, since an independent tester (a model) showed that a Body with no majority at that moment kept the mark, and a sound binary was blamed later (`TestAHostWithdrawsAnAnnouncementWithoutBeingAsked`).
The command hears of these trials from the hosts that answer, and treats a silent one as if it had begun that trial itself. `--retry` overlooks them.

Each host on trial already knows which members were up when it began. Going by that would need no record, but it would blame a host that never tried the binary, and miss the first wave.

**What that left.** The record needs version 5, and `776ca872` begins its trials without one. A host with no majority in reach, and a remote holder, announce no trial either.
An independent tester (a model), on this fix, showed two more cases. A host that is alone in its Body has nobody to tell, so a resumed `coop upgrade` forgets it.
And a host that was missed for 5 minutes became a sleeper, whose trial did not count. That is fixed: every announced trial counts, and a host that is a sleeper already announces none.
`TestASilentTrialCountsUnlessItsHostWasASleeperAtItsStart` fails without either half. It sets the flag by a battery, and so does not wait those 5 minutes.

**Cost.** Up to two more records in a Body's history for each member that is upgraded.

**Test.** `TestAnUpgradeThatIsRunAgainCountsAHostThatFellSilentOnTrial` was marked to fail.

## The command keeps its own record

**Fix.** The command writes each host to `trials.json` before it tells that host to try, and takes it out once it has seen the trial end. A later run treats each listed host that is silent just as the first run would have.
If it finds a host on trial that is not listed, the rollout was begun elsewhere, and it counts every silent host that is no sleeper.

Counting every silent host whenever the file is missing was rejected, since a first run has no file either, and a display that is switched off would fail each upgrade.
The announcements were to go, and stay. They are all that an older command has, and they cover a first wave that is resumed from another machine.

## The command leaves word

A rollout was resumed from another folder, and its only host on trial was silent and could tell no Body. Nothing in reach then differed from a host that is off, so the others kept the binary.
We first took that for a limit of any command. An independent tester (a model) noted that the first run reaches the other hosts.

**Fix.** Before a trial begins, the command tells each host that answers the tag of one trial that is under way, and the host saves it. A later run that finds the tag of a silent host counts that host, and knows that the rollout was begun elsewhere.
One tag is enough for that, so a rollout costs each host two small writes. To tell all hosts of every trial would cost the square of their number. The tag goes once its host is seen out of its trial. A host that is off by then keeps it, which can stop a later run until `--retry`.

`TestAnUpgradeThatIsResumedElsewhereCountsItsOnlyTrial` was marked to fail.

**Tests.** `e2e/upgrade/resumed_test.go` replaces two tests that were marked to fail. Those began their trials through the API, behind the command's back, which is the case above. The new ones interrupt the real command.

## A trace at hosts that take no word

We first counted hosts of `3b4e5495` among those that can be told nothing. That reviewer noted that they keep the pieces of an offered binary, and say how many bytes they have.

**Fix.** While a trial is under way, the command keeps that number odd at each such host, by sending the binary's next byte (`coop/upgrade_trace.go`). A delivery goes on from there.
A later run that finds a host silent, and no trial in its own folder, asks for the number. If it is odd, or the host has the whole binary, the run counts every silent host that is no sleeper.

To let any byte stand for a trial was rejected on paper. Such a host has no request that drops its pieces, except a trial that must fail, so the trace would outlast the rollout.

**Cost.** A trace names no host. `--back` has no binary to send, and a host that is off at the end of a rollout is sent nothing, so either keeps its trace. If another host is then off, the next run of that release stops until `--retry`.

**Tests.** `TestAnUpgradeThatIsResumedElsewhereCountsItsOnlyTrialBesideHostsThatTakeNoWord` failed before, and two more in `coop/upgrade_trace_test.go` guard against a needless stop. Their hosts are stand-ins that answer as that release does.
The marked test of that name ran today's host, which accepted the word and then had it deleted, so no command could have told that it needed a trace.

## Two majorities meet

Suppose that no host which the second run reaches could take word from the first, since each was off. The second run then gets the same answers as if there had been no first, and the silent host were switched off.
We called that a limit of any command. An independent tester (a model) saw that the argument takes the first run as given, which need not have begun a trial that so few knew of.

**Fix.** A trial begins only once a majority of holders has word or a trace of one, and no host tries or keeps a release until a majority of holders has answered the run. The two majorities share a host.
Until then the command waits, and says why. Hosts still go back. `--minority` is the operator's answer that it is to go on all the same. A co-op counts the holders of all the selected Bodies together.

| Option | Why not, on paper |
|---|---|
| A majority of all members | A server whose two displays are off could not be upgraded. Without a majority of holders, a home is down anyway. |
| A majority in each Body | A large co-op always has a home that is off, and a host that is alone in its Body would be its own majority. |
| Refusing at once | A run that knows of a silent trial must still take the other hosts back. |

**Cost.** A Body without a majority of holders that can take word, or a co-op with half of its holders off, needs `--minority`.

**What it assumes.** Both runs count the same holders, so the second must be the same command. If holders were replaced in between, the majorities need not meet, and only the host's own announcement in its Body's history tells of the trial.

**Tests.** `TestAnUpgradeThatIsResumedElsewhereKeepsNothingBesideATrialOfWhichNobodyHeard`, `TestNoTrialBeginsUntilAMajorityOfHoldersCanBeTold` and `TestNoTrialBeginsIfTheHoldersThatAnswerCannotKeepWordOfIt` failed before.
Three older tests begin a trial without a majority of holders, and now give `--minority`.
