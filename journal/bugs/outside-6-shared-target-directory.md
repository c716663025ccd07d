# outside-6: a shared target directory deploys the module of another project

**Found by** a model, as the tester "outside".

**Symptom.** Two projects had crates of one name and one `CARGO_TARGET_DIR`. Both deployments exited with 0 and the same module.

**Cause.** Cargo identifies a crate by its path within its workspace, and took the older sources for fresh.

**Fix.** Any target directory but the workspace's own `target/` gets one subdirectory per workspace, and is also the directory of intermediate files.

**Test.** `crates_of_one_name_get_their_own_modules_in_a_shared_directory`.

**Cost.** One `cargo metadata` per build. Such projects share no compiled dependency, and their modules have a new path.
