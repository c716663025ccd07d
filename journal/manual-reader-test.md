# A reader of the manual alone

## Problem

The manual had 47,000 words. It listed exceptions where it should state rules, and nobody had tried it without the code.

## The test

A model read only the README and `docs/`, and worked outside the checkout with commit `1093bda9`. It wrote a lending library and a notifier: storage with open types, a call between
the two, a named timer, an HTTP route, an event and a test. It deployed them on 2 groups of 4 with four operator keys, which it created on loopback by the steps for several hosts. It called them from the CLI,
`curl` and TypeScript, tried four changes of a stored type, and undid one. It then created, verified and restored a backup, replaced a member, resized a group to 7 and back, added a group, and removed another.
The services kept their data throughout, and the TypeScript program still worked with the keys from before all of that. The test had no load and no faults.

| Where it got stuck | Cause | Fix |
|---|---|---|
| A new project did not compile: 14 errors about serde | The binary contained the SDK of version 3. The build script wrote absolute paths, and cargo had reused its output for a second checkout with the same target directory. The reader had to read that script, and continued with the SDK of the checkout | Relative paths |
| The replaced member, and later the retired ones, were restarted every 30 s, also after the reader had deleted a key file as the error said | `ssc node run` listed the key files only at its start | It starts no replica without a key file. The runbooks say to delete that file |
| `--undo` with the old module failed, and without a module too | It takes the module to withdraw. The manual showed it only with `--prefix` | The tutorial has an undo, and the error says so |
| A wider number was refused, although the table said that it drains | The type was also a reply, and that rule was two sections later | Two stated rules, for data and for the interface, with this example |
| A second deployment with the argument of `#[init]` was refused | One row of a table of six checks | One sentence |
| The reader had to guess the fields of `HttpRequest`, and wrongly expected `send_http_request` to return a pending response | Neither was in the manual | An example with a route, and the return value |
| `/v1/http/dev/library/..` gave 404 | Only a table cell showed the colon | A sentence before the example |
| The first change of the registry failed | The procedures show at most one key, while the manual recommends four | The registry's page states the rule, and the procedures link to it |
| The dry run of a shrink needed a key, unlike that of a resize or a growth | The runbook did not mention it | It does now |
| Nothing said how to try a deployment on one machine | | One sentence |

The SDK's page also said that there is no randomness, and the page of operations said that a rolling restart upgrades the protocol version. Both were obsolete.
The error messages were otherwise enough to continue: each named the field, the key or the option.

## Shortening

| Option | Result |
|---|---|
| Move the ABI, the wire protocol and the workload format out of `docs/` | About 6,400 fewer words, and nothing easier to read. Not done: users of other languages and of the benchmark need them |
| Remove every table of options and functions that `--help` or the rustdoc repeats, state one rule for each list of cases, and cut details | 31,200 words. A comparison of the identifiers and numbers before and after showed that this had lost facts which were nowhere else |
| The same, with those facts restored | Chosen |

About 1,600 words on how a group divides its disks, replies and idempotency keys moved to `crates/ssc-execution/src/resources/shares.md`, the memory table to `crates/ssc-node/src/bounds.md`, and the disk measurements of version 2 to their experiment.
No user can act on those details, but whoever changes the rules needs them.

## After an install from a git URL

`cargo install --locked --git URL ssc-cli` built commit `a4bc72c5`, and cargo's checkout was then deleted. In an empty directory, `ssc demo` passed its audit, and `ssc new` wrote the SDK of that commit. Its four tests passed, and the
commands of the tutorial's steps 3 and 4 and the two errors of step 5 gave the documented output. Nothing had to be fixed. The machine has no Wasm target for rustup, so this used `SSC_WASM_TOOLCHAIN`, and `rustup target add` is untested.
