# Whose values are a sender's?

## The problem

The log keeps one cursor for each sender, and takes any value at or below it for a repeat. That is what makes a retry safe. It
also means that whoever moves the cursor decides which later values are reported saved and dropped. There were two ways to move
someone else's:

- Ids were consecutive, so a client with a `use` token could send under its neighbour's.
- A name matched values by position alone. A script that sent a new file under yesterday's name was told that every line was saved, and
  exited 0. A warning on standard error was all that it got, and a test expected just that.

## Ids

| Option | Why not |
|---|---|
| Record the credential that opened the sender, and check each send against it | Every send record would carry a credential, and rotating a token would strand its senders. |
| Have each host remember which session opened an id | A client carries on through another host. |
| **The id is the secret** | Chosen. It is a hash of the opener's random nonce, and no report shows it. It costs 7 more bytes in a send record. |

One bit tells these ids from a source's, so a host no longer needs an up-to-date view to refuse a client that sends for a source.

## Names

| Option | Why not |
|---|---|
| A hash of every value | The log would grow without bound. |
| One checksum, at the cursor | A shorter file never reaches it. |
| Hold every outcome until the cursor is reached | A caller that waits for each outcome before it sends the next would hang. |
| **Checksums at 1, 2, 4, 8… and at the cursor** | Chosen. A million values take 21 numbers. |

The client holds outcomes until the next checksum, but only while values keep coming. So another file is caught at its first
line. If the values pause, outcomes are given before they are checked; that is the price of not hanging. The run still fails at the
next checksum, or at its end if it never reaches one.
