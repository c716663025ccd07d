"""seen-9, S9: a timer that has fired since an export must not fire again after `import --replace --force`.

Each of 5 timers calls another service. With `--copy`, the import has another name and precedes the due time.
`--control` exports after the timers have fired. A refused or paused import passes.
"""

from harness import *

TIMER_COUNT = 5


def find_bug(cluster, is_control):
    cluster.create_cluster(1, 1)
    service, callee, path = (
        cluster.deploy_recorder("a", 0),
        cluster.deploy_recorder("b", 0),
        cluster.directory / "a.state",
    )

    def wait_for_timers():
        require_condition(
            wait_until(lambda: len(cluster.read_journal(callee)) >= TIMER_COUNT, 20),
            "the timers did not fire within 20 s",
        )

    cluster.run_update(service, "set_timers", callee, TIMER_COUNT, 5000, 0)
    if is_control:
        wait_for_timers()
    cluster.run_command("service", "export", service, path).require_success()
    require_condition(is_control or not cluster.read_journal(callee), "a timer fired before the end of the export")
    if "--copy" in sys.argv:
        print("import:", cluster.run_command("service", "import", "dev/copy", path))
        wait_for_timers()
    else:
        wait_for_timers()
        print(
            "import:",
            cluster.run_command(
                "service", "import", service, path, "--replace", *([] if "--unforced" in sys.argv else ["--force"])
            ),
        )
    time.sleep(4)
    if (call_count := len(cluster.read_journal(callee))) != TIMER_COUNT:
        return f"{TIMER_COUNT} timers sent {call_count} calls to another service"


run_check(find_bug)
