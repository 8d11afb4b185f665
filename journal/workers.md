# Workers: one warm process, with state that the Body saves

## The problem

`exec` starts a process for each value. With a stand-in model that loads in a second, five frames took 6.8 s. `wasm` is quick and keeps state, but cannot use Python's libraries.

## What stands

A `worker` is an inner component, as `wasm` is, and not an effect. Its call runs apart from the loop, sends the value and its key's state down a pipe, and carries out the answer through its `Context`. So it runs ahead of the commit, needs no claim, and is never in doubt.
The process belongs to the host's edges, which already know the operator's rules, probe commands, and withdraw a host that cannot run one. They keep it running through every plan that leaves the component there.

The runner gained one line. A call that finds no process is *postponed*, which is what already happens to a call that has missed a key. So a call that [has not begun](bugs/slow-worker-never-finishes.md) never outlives its plan by more than a quarter of a second, and a host's trouble is never blamed on a value.

## Options that lost

These were judged by reading the code.

| Option | Why it lost |
|---|---|
| An effect with a lasting process, and a `fold` behind it for the state | Each value would wait for a claim and for the state of the one before, which is two commits, and a lost host would leave doubts. |
| Leaving the state in the process, and asking for it at checkpoints | The process would have to replay, and a failed value could not be undone. |
| No `ready` line | A missing library on one host would then fail every value, where now the component moves. It also keeps loading out of the first value's timeout. |
| Taking the next line as the answer | One `print` in a library would shift every later answer onto the wrong value. Ids are random, so that a printed record with an `id` of its own cannot match. |
| Writing the code to a file on the host | That needs a folder, a right to read it under confinement, and cleaning up. An argument needs none, at the price of a limit of 120 KiB. |

## Figures

One host, a keyed counter in Python, through `bodyline send` and `recv`. One run each, on a machine with a load of 80 on 32 cores.

| Values | Time |
|---|---|
| 10,000; 100,000 of 64 bytes | 1.5; 13.6 s |
| 10; 100 of 1.5 MB | 0.4; 2.9 s |
| 50 through an `exec` of the same Python | 15 s |

Each value takes one round trip through the pipe. Sending several at once would be quicker, but a value's request holds the state that the one before it made.

## On three hosts

A counter in Python took 10,000 values a second, with three hosts on three cores.
