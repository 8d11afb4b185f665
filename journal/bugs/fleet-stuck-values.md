# In a saturated fleet, values had no outcome for 35 s (open)

**Found by** a run of `bodylab fleet --seed 2702 --bodies 290 --full 290 --processes 25 --hit 96 --tick 100ms --threads 4 --scenario storm,churn --duration 200s` at `8d74d17`, on 32 cores that other work shared.

**How it shows.** It had 25 violations. The five that the report lists are values of one Body with no outcome for 35.7 s while a majority was up; the others were not read. Of 566 million saved inputs none was lost or unknown, and the slowest of 1,395 recoveries took 3.0 s.

**Cause.** Not traced.

**Fix.** Not attempted.

**Test.** None in the project yet.
