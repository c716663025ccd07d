# vault-2: a relative shared target directory still mixes projects

**Found by** a model, as the tester "vault".

**Symptom.** With `target-dir = "../target"`, two projects got one module.

**Cause.** The fix of [outside-6](outside-6-shared-target-directory.md) took `PROJECT/../target` for a path within the workspace.

**Fix.** Only exactly `target/` is used as it is.

**Test.** `crates_of_one_name_get_their_own_modules_in_a_shared_directory`.

**Cost.** Any other directory within the workspace also gets the subdirectory.
