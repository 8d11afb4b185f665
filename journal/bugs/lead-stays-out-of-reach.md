# The lead stayed two relays from the only host for a component

**Found by** an independent tester (a model), on membership.

**How it showed.** In a line of leader, two holders and a phone, the phone's component was refused for good, though either of those holders reached everybody.

**Cause.** A relay makes one hop, and the choice of a leader asked only whether a holder reaches a majority.

**Fix.** A member that uses any tunnel announces whom it reaches. A holder that another outreaches for longer than a tunnel takes to open ranks as wary, so it hands over the lead and is not handed it back.
Reach is compared by the components that could be placed, and then by members.
Ranking candidates by reach in each election lost on paper: after a loss, holders disagree about the dead host for a moment, and would split the vote.

**Cost.** Such a member greets its peers again whenever one of its sessions begins or ends. If every holder that reaches more is wary itself, the lead stays.

**Test.** The story `line-of-four`, which failed in all of 300 seeds.
