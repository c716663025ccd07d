//! The import of a service that rejects withdrawn members of arguments, while the versions of the groups differ.

use ssc_value::schema::{MethodKind, SchemaWriter};
use ssc_value::{Encode, cbor};

use super::{VERSION_4, install_release};
use crate::harness::Cluster;
use crate::migration::old_cluster::CURRENT_VERSION;

/// Returns a module whose update `pay` has the optional integer `parameters`, and does nothing.
fn build_payment_module(parameters: &[&str]) -> Vec<u8> {
    let mut schema = SchemaWriter::new("Payments");
    schema.begin_method(MethodKind::Update, "pay", false, parameters.len());
    for name in parameters {
        schema.begin_field(name, &[]);
        Option::<u8>::describe_type(&mut schema);
    }
    <()>::describe_type(&mut schema);
    let data = [cbor::NULL, &schema.into_bytes()].concat();
    let text = format!(
        r#"(module (import "ssc" "reply" (func $reply (param i32 i32 i32))) (memory (export "memory") 1) (data (i32.const 0) "{}")
             (func (export "ssc_update_pay") (call $reply (i32.const 0) (i32.const 1) (i32.const 0)))
             (func (export "ssc_query___schema") (call $reply (i32.const 1) (i32.const {}) (i32.const 0))))"#,
        String::from_iter(data.iter().map(|byte| format!("\\{byte:02x}"))),
        data.len() - 1
    );
    wat::parse_str(text).unwrap()
}

#[test]
#[ignore = "needs the old binaries; run scripts/test-migration"]
fn no_client_imports_a_service_without_its_argument_checks() {
    let mut cluster = Cluster::prepare();
    install_release(&mut cluster);
    let _process = VERSION_4.start_dev(&cluster, "--groups 2 --replicas 1 --no-balancer").0;
    cluster.hold_port_blocks();
    cluster.run_line("cluster upgrade 5 --group 0").parse_json(0);
    let [original, copy] = [0, 1].map(|group| cluster.find_name("payments", group));
    for (parameters, option) in
        [(&["amount"][..], ""), (&["amount", "currency"], ""), (&["amount", "currency"], " --undo")]
    {
        std::fs::write(cluster.get_path("payments.wasm"), build_payment_module(parameters)).unwrap();
        cluster.run_line(&format!("deploy {original} payments.wasm{option}")).parse_json(0);
    }
    VERSION_4.run_line(&cluster, &format!("service export {original} payments.export"));
    let import_line = format!("service import {copy} payments.export");
    for (release, cause) in
        [(VERSION_4, "a storage format is malformed"), (CURRENT_VERSION, "group 1 has protocol version 4")]
    {
        let output = release.run_command(&cluster, &import_line);
        assert!(output.exit_code != Some(0) && (output.stdout.clone() + &output.stderr).contains(cause), "{output:#?}");
    }
    let early_copy = cluster.find_name("early", 0);
    VERSION_4.run_line(&cluster, &format!("service import {early_copy} payments.export"));
    cluster.run_line("cluster upgrade 5").parse_json(0);
    VERSION_4.run_line(&cluster, &import_line);
    for name in [early_copy, copy] {
        cluster.run_line(&format!("call {name} pay [100]")).parse_json(0);
        let output = cluster.run_line(&format!("call {name} pay [100,1]"));
        assert!(output.exit_code != Some(0), "{output:#?}");
    }
}
