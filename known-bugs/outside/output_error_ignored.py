"""Runs commands whose only result is their standard output, while each write to it fails with ENOSPC.

The control writes to a regular file.
"""

import wasmtime
from harness import require_condition, run_check

MODULE_TEXT = r"""(module
  (import "ssc" "reply" (func $reply (param i32 i32 i32)))
  (import "ssc" "emit_event" (func $emit_event (param i32 i32) (result i64)))
  (memory (export "memory") 1)
  (data (i32.const 0) "\f5")
  (func $reply_true (export "ssc_query_authorize_subscription") (export "ssc_query_get_flag")
    (call $reply (i32.const 0) (i32.const 1) (i32.const 0)))
  (func (export "ssc_update_emit_flag") (drop (call $emit_event (i32.const 0) (i32.const 1))) (call $reply_true)))"""


def find_bug(cluster, is_control):
    cluster.create_cluster()
    module_path = cluster.directory / "emitter.wasm"
    module_path.write_bytes(wasmtime.wat2wasm(MODULE_TEXT))
    cluster.run_command("deploy", "dev/emitter", module_path).require_success()
    for _ in range(5):
        cluster.run_command("call", "dev/emitter", "emit_flag").require_success()
    successful_commands = []
    for command in ("subscribe dev/emitter --from 0 --count 5", "query dev/emitter get_flag", "cluster export"):
        with open(cluster.directory / "output" if is_control else "/dev/full", "w") as output:
            result = cluster.run_command(*command.split(), stdout=output, timeout_s=30)
            print(f"{command}: {result}")
            if is_control:
                require_condition(result.exit_code == 0 and output.seek(0, 2) > 0, f"`{command}` wrote no output")
            elif result.exit_code == 0:
                successful_commands.append(command)
    if successful_commands:
        return f"exit code 0 although no output was written: {successful_commands}"


run_check(find_bug)
