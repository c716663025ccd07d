"""Starts `ssc gateway` with a TLS key, and a replica with a metrics token, whose files have mode 0644.

The control gives that mode to the key file of a user.
"""

import subprocess

from harness import BASE_PORT, run_check, wait_until


def find_bug(cluster, is_control):
    cluster.deal_keys(member_count=1)
    if is_control:
        cluster.file.with_name("developer.key").chmod(0o644)
        result = cluster.run_command("key", "show", cluster.file.with_name("developer.key"))
        print(result)
        return "a user's key with mode 0644 is accepted" if result.exit_code == 0 else None
    cluster.initialize_hosts()
    key_path, certificate_path, token_path = (
        cluster.directory / name for name in ("tls.key", "tls.crt", "metrics.token")
    )
    options = [
        "req",
        "-x509",
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:P-256",
        "-nodes",
        "-subj",
        "/CN=localhost",
    ]
    subprocess.run(
        ["openssl", *options, "-keyout", key_path, "-out", certificate_path], check=True, capture_output=True
    )
    token_path.write_text("0123456789abcdef" * 2)
    for path in (key_path, token_path):
        path.chmod(0o644)
    processes = {
        "--tls-key": cluster.start_process(
            "gateway",
            "gateway",
            "--listen",
            f"127.0.0.1:{BASE_PORT + 100}",
            "--tls-certificate",
            certificate_path,
            "--tls-key",
            key_path,
        ),
        "--metrics-token-file": cluster.start_process(
            "0.0",
            "node",
            "run",
            "--cluster",
            cluster.hosts["0.0"] / "cluster.toml",
            "--replica",
            "0.0",
            "--metrics-port",
            BASE_PORT + 101,
            "--metrics-token-file",
            token_path,
        ),
    }
    accepted_options = [
        option for option, process in processes.items() if not wait_until(lambda: process.poll() is not None, 5)
    ]
    print(cluster.read_log("gateway") + cluster.read_log("0.0"))
    if accepted_options:
        return f"a secret file with mode 0644 is accepted for {accepted_options}"


run_check(find_bug)
