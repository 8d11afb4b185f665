# One story with all the features

The worst stops of `78350ae1` escaped the simulator because each needed two features at once, or a size that no story had. The story `mixture` draws them together.

Each seed draws up to 64 outputs of one stream with their `keep`, and whether it has deploys, little room, a holder that misses the backlog, and a remote holder. It piles values up, and then lets those features and a fault meet them in any order. Checkpoints, copies and windows have a few KiB, so some seconds of values cross them.

| Check | Rule |
|---|---|
| The fan | All outputs have the same value at each number, and each misses only what its `keep` allows. A fold behind the edited blocks counts every value. |
| Copies | A majority of the disks can read each waiting value. |
| Progress | A sound majority saves within 20 s, while the faults stand. |
| A turn | It scans a window of rows, and 16 for each component, whatever the backlog. |
| An entry | It has 64 KiB, and 1 KiB for each component. |
| A checkpoint | It stores at most twice the values that the log has brought since the last. |
| The Body's size | The leader counts at most twice what its disk has. |
| A fetch | It leaves a quarter of the headroom. |

**Wrong guesses.** We first required that quarter of every disk. A run's values come 512 times faster than its disks' scale allows for, and a simulated crash brings trimmed entries back, so 6 of 150 seeds failed with no bug.
The check of copies took a removed output's values, which a stale disk still listed, for lost. The story now says which outputs it has removed.
