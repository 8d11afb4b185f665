# A holder with a wrong state can wait for good after a sleeper returns

**Open. Found by** the simulator: `bodylab sim --story wrong-holder-and-sleeper --seeds 7201799`, at `bc0f0fe2`, and seed 7201939 a little earlier. Any change to the core moves seeds, so no test is marked.

**How it showed.** One of three holders had a state that differed from the leader's while the third was away, so the Body stopped, as it should. When the third returned, the Body served again and lost nothing.
But the wrong holder was not refilled within two minutes. It kept saying that it would be replaced once the others were known to be right, so the Body survived no further loss.

**Cause.** Not traced.
