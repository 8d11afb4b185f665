# A rename hid an edit

**Found by** an independent tester (a model), as a household.

**How it showed.** A group's use was renamed, which changed its lamp's topic through `param.name`. The deploy said only "renamed".

**Cause.** A change has one action, and "renamed" replaced "edited".

**Fix.** The list adds "it is edited too", by the test that decides "edited" for any other block. A block whose sources only have new names is not edited.

**Test.** `TestADeploySaysThatItEditsWhatItRenames` failed before.
