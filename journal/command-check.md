# Checking an expiry from outside

**Problem.** Ten paths had let an old command act, and each fix had a test of its own path. No check had a real library at both ends, or a link that fails beneath TCP.

**Decision.** `bodylab chaos --commands` adds four phones and eight locks, half of them Paho's and half MQTT.js's, with clean and lasting sessions. [The package](../internal/lab/commands/judge.go) lists its rules and excuses.
Each client reaches the hosts through a relay whose socket stands for its machine. A dead link is a filter in the kernel, so it drops acknowledgements and resets too, and needs no root. The relay looks at that socket every 20 ms, and so knows when the machine did not yet have a command.

| Option | Why not |
|---|---|
| Judge when the library hands a command over | A slow reader is late by its own doing, and MQTT.js holds one at QoS 2 until its release. |
| Count a repeat from the time in its payload | This was built first. It blames the broker for a wait inside the library, before any sending. |
| Make dead links faults of an episode | That would change what every earlier seed plays. Links fail by themselves instead, beside whatever else happens. |
| Let any report that names the lock account for a command | It would have hidden all four ways in which [commands vanished](bugs/commands-vanish-unreported.md). Only QoS 0 has that excuse. |
