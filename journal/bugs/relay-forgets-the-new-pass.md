# A relay with a full disk agreed to a new pass, and then refused it

**Found by** an independent tester (a model).

**How it showed.** The holders met through a relay whose disk had one block left. After a `remove`, all of them got "its operator has not admitted this home", and had no majority until that disk had room.

**Cause.** The relay agrees to a new pass once it has saved that as an heir. When the heir came, it was served only after two more files had been written, though the home could no longer go back.

**Fix.** A saved heir of an admitted home is served, whether or not the admission can be moved yet. Each review tries the move again, and the relay remembers if the heir has disowned the old pass meanwhile.
Writing all the files at the agreement was the other way. It was not built: a home has up to 32 heirs, and each one's list of former passes would go stale.

**Cost.** The old pass is served until the disk has room, as it is if the disk was full beforehand.

**Test.** `TestAnHeirIsServedWhileTheRelayCannotWrite` failed before.
