# An edit of which variables a block reads cannot keep its backlog (open)

**Found by** an independent tester (a model), who made the same edits with constants and with variables.

**How it shows.** Values wait for a block whose host is away. A deploy that changes which variables the block reads, or renames one, can only discard them. It asks first.
With all hosts up and a value each millisecond, eight such deploys neither asked nor lost any.

**Cause.** The block reads, from the component before it, a record with a field for each variable. So the edit replaces the block's connection, or changes its type.

**Fix.** Not attempted. The queued values would have to move to the new connection, with the present value of each variable that they lack.

**Test.** `TestValuesThatWaitForABlockStayWhenItBeginsToReadAVariable` is marked.
