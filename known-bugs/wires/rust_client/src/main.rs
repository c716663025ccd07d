//! An application of `ssc-client`. Usage: rust-client CLUSTER_FILE KEY_FILE store|resume REQUEST_FILE

use anyhow::Result;
use ssc_client::{Client, ClientSettings, PreparedRequest, build_call, load_registry, load_signing_key};
use ssc_types::{GroupId, Request, codec};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args());
    let client = Client::new(load_registry(&arguments[1])?.into(), ClientSettings::default())?;
    let (key, request_path) = (load_signing_key(&arguments[2])?, &arguments[4]);
    // The procedure of docs/client.md for a payment.
    let request = if arguments[3] == "store" {
        let request = client.prepare_update(&key, build_call("dev/counter", "add", &(5,))?);
        std::fs::write(request_path, codec::encode(&(request.get_group(), request.get_request())))?;
        request
    } else {
        let (group, request): (GroupId, Request) = codec::decode(&std::fs::read(request_path)?)?;
        PreparedRequest::from_request(client.get_registry().cluster, group, request)
    };
    let (group, reference) = (request.get_group(), request.get_reference());
    println!("submit: {:?}", client.submit(request).await.map(|certified| certified.outcome));
    println!("lookup: {:?}", client.lookup(&key, group, reference).await.map(|certified| certified.outcome));
    Ok(())
}
