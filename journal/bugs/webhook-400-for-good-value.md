# A member that was cut off answered a good webhook with 400

**Found by** an independent tester (a model), on the fixes to clients.

**How it showed.** A deploy had widened the input meanwhile. The device gave the value up.

**Cause.** The member judged the value by its old program, though the refusal was for want of a majority.

**Fix.** It answers 400 only if the refusal was for that same flaw.

**Cost.** Without a majority a bad value gets 503, and 400 at a later try.

**Test.** `TestAMemberWithoutAMajorityDoesNotJudgeAWebhookByItsOldProgram`.
