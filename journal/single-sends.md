# Single sends from Python and JavaScript

**Problem.** One `send` from the Python client took over 50 ms, five times as long as from JavaScript.

**Cause.** The client writes the end of the TLS handshake and then its request. Nagle's rule held the request until the host's delayed acknowledgement, 40 ms later.

These are three alternate turns against one host with its files in memory, on two cores of a busy machine. Each has the median of 100 single sends, and one list of 10,000 numbers.

| Option | One send, ms | The list, s | Verdict |
|---|---|---|---|
| Python, as it was | 53.3; 52.2; 52.7 | 0.65; 0.65; 0.67 | |
| Python with `TCP_NODELAY` | 9.7; 10.6; 10.2 | 0.22; 0.23; 0.24 | Kept |
| JavaScript, as it was | 11.3; 11.9; 12.4 | 0.20; 0.21; 0.21 | Kept |
| JavaScript with `setNoDelay` | 11.5; 12.1; 11.4 | 0.19; 0.22; 0.19 | We expected a gain, and there is none. |

**What is left.** Each send still pays for a handshake, a session and two commits, which open its sender and save its value. The host spent 5 to 6 ms of CPU a send, the list included.
Keeping the connection would save the handshake. We did not build that: the host closes it after every stream, since a request may be left half read, and the clients would need a pool.
A program that sends often should send lists, or use the Go client or MQTT.
