//! systemd units for the hosts of an inventory: one service per replica, the balancer, and a target that starts them all.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use ssc_client::FileError;
use ssc_node::create_directory;
use ssc_types::ReplicaId;

use crate::{ClusterError, Inventory, OPERATOR_KEY_FILE};

const TARGET_NAME: &str = "ssc.target";
const BALANCER_SERVICE_NAME: &str = "ssc-balancer.service";
const TIME_SERVICE_NAME: &str = "ssc-time-sync.service";
/// `time-sync.target` waits only if a service of the NTP daemon was enabled for that. The state of the kernel covers all daemons.
const TIME_SERVICE: &str = "\
[Unit]
Description=Wait until the clock is synchronized, before the ssc replicas start

[Service]
Type=oneshot
# Once per boot, so that a replica restarts during an outage of the time servers.
RemainAfterExit=yes
ExecStart=/bin/sh -c 'until timedatectl show --property=NTPSynchronized | grep -q =yes; do sleep 1; done'
";

const SANDBOX_SETTINGS: &str = "\
PrivateTmp=yes
ProtectClock=yes
ProtectControlGroups=yes
ProtectHostname=yes
ProtectKernelLogs=yes
ProtectKernelModules=yes
ProtectKernelTunables=yes
ProtectProc=invisible
CapabilityBoundingSet=
NoNewPrivileges=yes
LockPersonality=yes
RestrictAddressFamilies=AF_INET AF_INET6 AF_NETLINK AF_UNIX
RestrictNamespaces=yes
RestrictRealtime=yes
RestrictSUIDSGID=yes
SystemCallArchitectures=native
SystemCallFilter=@system-service mincore
SystemCallErrorNumber=EPERM
";

/// How the hosts run their replicas.
#[derive(Clone, Debug, clap::Args)]
pub struct UnitSettings {
    /// The executable on the hosts
    #[arg(long, value_name = "FILE", default_value = "/usr/local/bin/ssc", value_parser = parse_path)]
    pub executable: String,
    /// The cluster file on the hosts
    #[arg(long, value_name = "FILE", default_value = "/etc/ssc/cluster.toml", value_parser = parse_path)]
    pub cluster: String,
    /// The operator key of the balancer, which runs on the host that has this file
    #[arg(long, value_name = "FILE", default_value = "/etc/ssc-balancer/operator.key", value_parser = parse_path)]
    pub operator_key: String,
    /// The parent of the data directories on the hosts
    #[arg(long, value_name = "DIRECTORY", default_value = "/var/lib/ssc", value_parser = parse_path)]
    pub data_dir: String,
    /// The user that owns the keys and the data
    #[arg(long, value_name = "NAME", default_value = "ssc", value_parser = parse_user)]
    pub user: String,
    /// The metrics port of the first replica of each host; each further replica takes the next one
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    pub metrics_port: Option<u16>,
    /// Further options of `ssc node run`
    #[arg(last = true, value_name = "OPTION", value_parser = parse_word)]
    pub run_options: Vec<String>,
}

/// The directives differ in how they escape these characters, and the executable may contain none of them.
fn parse_word(text: &str) -> Result<String, String> {
    match text.chars().find(|character| character.is_control() || "\"'\\$".contains(*character)) {
        Some(character) => Err(format!("a unit cannot hold the character {character:?}")),
        None => Ok(text.into()),
    }
}

fn parse_path(text: &str) -> Result<String, String> {
    let path = Path::new(text);
    let is_absolute = path.is_absolute() && path.components().all(|part| part != std::path::Component::ParentDir);
    if is_absolute && path.parent().is_some() {
        parse_word(text)
    } else {
        Err("expected an absolute path without \"..\"".into())
    }
}

fn parse_user(text: &str) -> Result<String, String> {
    let is_valid = !text.is_empty()
        && text.chars().all(|character| character.is_ascii_alphanumeric() || "-_.".contains(character));
    if is_valid { Ok(text.into()) } else { Err("expected letters, digits, '-', '_' and '.'".into()) }
}

fn quote_word(word: &str) -> String {
    let word = word.replace('%', "%%");
    if word.is_empty() || word.contains([' ', ';']) { format!("\"{word}\"") } else { word }
}

/// Writes the units of each host that has replicas to `path/HOST`, and returns their paths.
pub fn write_systemd_units(
    path: &Path,
    inventory: &Inventory,
    placements: BTreeMap<ReplicaId, crate::Placement>,
    settings: &UnitSettings,
) -> Result<Vec<PathBuf>, ClusterError> {
    let mut replicas_by_host = BTreeMap::<&str, Vec<ReplicaId>>::new();
    for (id, placement) in placements {
        replicas_by_host.entry(&inventory.hosts[placement.host_index].name).or_default().push(id);
    }
    let mut units = Vec::new();
    for (host, replicas) in replicas_by_host {
        let mut names = Vec::from_iter(replicas.iter().map(|id| format!("ssc-{id}.service")));
        for (index, (id, name)) in replicas.iter().zip(&names).enumerate() {
            let metrics_port = settings.metrics_port.map(|port| u16::try_from(usize::from(port) + index));
            let build_error = |_| ClusterError::Ports(format!("the metrics port of replica {id} exceeds 65535"));
            let text = format_service(*id, settings, metrics_port.transpose().map_err(build_error)?);
            units.push((path.join(host).join(name), text));
        }
        units.push((path.join(host).join(BALANCER_SERVICE_NAME), format_balancer_service(settings)));
        names.push(BALANCER_SERVICE_NAME.into());
        units.push((path.join(host).join(TIME_SERVICE_NAME), TIME_SERVICE.into()));
        units.push((path.join(host).join(TARGET_NAME), format_target(host, &names)));
    }
    for (path, text) in &units {
        create_directory(&path.with_file_name(""), 0o777)?;
        std::fs::write(path, text).map_err(|error| FileError::new(path, error))?;
    }
    Ok(units.into_iter().map(|(path, _)| path).collect())
}

fn format_target(host: &str, service_names: &[String]) -> String {
    let wants = String::from_iter(service_names.iter().map(|name| format!("Wants={name}\n")));
    format!("[Unit]\nDescription=The ssc replicas of {host}\n{wants}\n[Install]\nWantedBy=multi-user.target\n")
}

fn format_service(id: ReplicaId, settings: &UnitSettings, metrics_port: Option<u16>) -> String {
    let UnitSettings { executable, cluster, data_dir, user, run_options, .. } = settings;
    let (replica, data_path) = (id.to_string(), format!("{}/{id}", data_dir.trim_end_matches('/')));
    let metrics_option = metrics_port.map(|port| format!("--metrics-port={port}"));
    let words = [executable, "node", "run", "--cluster", cluster, "--replica", &replica, "--data-dir", &data_path];
    let words = words.into_iter().chain(metrics_option.iter().chain(run_options).map(String::as_str));
    let command = Vec::from_iter(words.map(quote_word)).join(" ");
    let host_path = Path::new(cluster).parent().expect("the path is not the root").to_string_lossy();
    let paths = format!("{} {}", quote_word(&host_path), quote_word(data_dir));
    format!(
        "\
[Unit]
Description=ssc replica {id}
PartOf={TARGET_NAME}
Wants=network-online.target {TIME_SERVICE_NAME}
After=network-online.target time-sync.target {TIME_SERVICE_NAME}
# A data disk that is not mounted would look like a lost one.
RequiresMountsFor={paths}
StartLimitIntervalSec=0

[Service]
Type=exec
User={user}
ExecStart={command}
Restart=always
RestartSec=2
# On SIGTERM the replica hands over its leadership and its requests.
TimeoutStopSec=15
LimitNOFILE=1048576
# A core dump would hold the keys.
LimitCORE=0
UMask=0077

# The replica rewrites its key file when the members of its group change.
ProtectSystem=strict
ReadWritePaths={paths}
ProtectHome=read-only
# This device shows a resumed memory snapshot, and a private /dev would hide it.
DevicePolicy=closed
DeviceAllow=/dev/vmclock0 r
{SANDBOX_SETTINGS}"
    )
}

fn format_balancer_service(UnitSettings { executable, cluster, operator_key, .. }: &UnitSettings) -> String {
    let key_path = operator_key.replace('%', "%%");
    let (executable, cluster) = (quote_word(executable), cluster.replace('%', "%%"));
    format!(
        "\
[Unit]
Description=ssc balancer, which moves services away from hot groups
PartOf={TARGET_NAME}
Wants=network-online.target
After=network-online.target {TIME_SERVICE_NAME}
# Give one host of the cluster this file, readable only by root.
ConditionPathExists={key_path}
StartLimitIntervalSec=0

[Service]
Type=exec
# The user of the replicas must not read an operator key.
DynamicUser=yes
LoadCredential=cluster.toml:{cluster}
LoadCredential={OPERATOR_KEY_FILE}:{key_path}
ExecStart={executable} cluster rebalance --watch --cluster ${{CREDENTIALS_DIRECTORY}}/cluster.toml
Restart=always
RestartSec=10
LimitNOFILE=1048576
LimitCORE=0
PrivateDevices=yes
{SANDBOX_SETTINGS}"
    )
}
