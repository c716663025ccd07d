//! `#[http]` methods, the quota of anonymous updates, `verify_signature`, and Beryl's avatars.

use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::{self, EcdsaKeyPair, Ed25519KeyPair, KeyPair, RsaKeyPair, RsaPublicKeyComponents};
use ssc_sdk::{Bytes, CallError, Dynamic, HttpRequest, PublicKey, RejectionReason};
use ssc_test::{GroupId, Limits, Module, TestCluster, TestService};

fn read_module(path: &str) -> Module {
    Module::read(format!("{}/../../examples/{path}.wasm", env!("CARGO_MANIFEST_DIR")))
}

fn deploy_service(cluster: &TestCluster, name: &str) -> TestService {
    cluster.deploy(name, &read_module("modules/http-service"), ())
}

fn get_count(service: &TestService) -> u64 {
    service.query("get_count", ()).get_reply()
}

fn count_accepted_updates(service: &TestService, request: &HttpRequest, attempt_count: usize) -> usize {
    (0..attempt_count).filter(|_| !service.start_http_request(request).is_quota_exceeded()).count()
}

#[test]
fn anonymous_update_commits_like_any_other_and_reaches_only_the_http_method() {
    let cluster = TestCluster::new(1);
    let service = deploy_service(&cluster, "dev/http");
    let request = HttpRequest::new("POST", "/a?b=c").with_header("X-Name", "d").with_body("e");
    assert_eq!(service.send_http_request(request).body.0, b"Anonymous POST /a b=c [(\"x-name\", \"d\")]\ne");
    assert_eq!(service.send_http_request(HttpRequest::new("PUT", "/refuse")).status, 409);
    assert!(matches!(
        service.start_http_request(&HttpRequest::new("PUT", "/panic")).get_outcome(),
        Err(CallError::Failed(_))
    ));
    let outcome = service.clone().with_anonymous_caller().call::<u64>("increment_count", ()).get_outcome();
    assert!(matches!(&outcome, Err(CallError::Rejected(error)) if error.message.contains("unsigned")), "{outcome:?}");
    assert_eq!(get_count(&service), 1);

    let suspended = service.start_http_request(&HttpRequest::new("POST", "/sleep?1000"));
    let counter = cluster.deploy("dev/counter", &read_module("modules/counter"), (0,));
    let outcome = counter.start_http_request(&HttpRequest::new("POST", "/")).get_outcome();
    assert!(matches!(outcome, Err(CallError::Rejected(error)) if error.reason == RejectionReason::NoSuchMethod));
    deploy_service(&cluster, "dev/http");
    cluster.advance_time_ms(1000);
    assert!(suspended.get_reply().unwrap().body.starts_with(b"Anonymous POST /sleep"));
}

#[test]
fn quota_is_per_service_refills_at_its_rate_and_spares_signed_updates() {
    let cluster = TestCluster::with_settings(1, &["dev"], Limits { max_http_update_rate: 10, ..Limits::default() });
    let [service, neighbour] = ["dev/a", "dev/b"].map(|name| deploy_service(&cluster, name));
    let request = HttpRequest::new("POST", "/");
    for index in 0..30 {
        let is_refused =
            cluster.connect(&format!("dev/missing-{index}")).start_http_request(&request).is_quota_exceeded();
        assert_eq!(is_refused, index >= 10);
    }
    assert_eq!((count_accepted_updates(&service, &request, 30), get_count(&service)), (10, 10));
    assert_eq!(service.call::<u64>("increment_count", ()).get_reply(), 11);
    assert_eq!(service.send_http_request(HttpRequest::new("GET", "/count")).body.0, b"11");
    assert_eq!(count_accepted_updates(&neighbour, &request.clone().with_body([0; 4 << 14]), 30), 2);
    cluster.advance_time_ms(300);
    assert_eq!(count_accepted_updates(&service, &request, 30), 3);
    cluster.advance_time_ms(3_600_000);
    assert_eq!(count_accepted_updates(&service, &request, 30), 10);
}

#[test]
fn anonymous_updates_leave_half_of_the_outcomes_to_signed_ones() {
    let cluster = TestCluster::with_settings(1, &["dev"], Limits { max_outcome_bytes: 20_000, ..Limits::default() });
    let service = deploy_service(&cluster, "dev/http");
    let accepted_count = count_accepted_updates(&service, &HttpRequest::new("POST", "/"), 300) as u64;
    assert!((50..150).contains(&accepted_count), "{accepted_count}");
    for count in accepted_count..accepted_count + 100 {
        assert_eq!(service.call::<u64>("increment_count", ()).get_reply(), count + 1);
    }
}

#[test]
fn anonymous_updates_queue_beside_a_backlogged_service_and_leave_room_for_signed_ones() {
    let cluster =
        TestCluster::with_settings(1, &["dev"], Limits { max_queued_request_bytes: 100_000, ..Limits::default() });
    let [service, neighbour] = ["dev/a", "dev/b"].map(|name| deploy_service(&cluster, name));
    cluster.pause_group(GroupId(0));
    (0..400).for_each(|_| drop(neighbour.call::<u64>("increment_count", ())));
    let anonymous = Vec::from_iter((0..100).map(|_| service.start_http_request(&HttpRequest::new("POST", "/"))));
    let signed = Vec::from_iter((0..30).map(|_| service.call::<u64>("increment_count", ())));
    cluster.resume_group(GroupId(0));
    let accepted_count = anonymous.iter().filter(|response| !response.is_quota_exceeded()).count();
    assert!((30..60).contains(&accepted_count), "{accepted_count}");
    assert!(signed.iter().all(|response| response.get_outcome().is_ok()));
}

#[test]
fn signature_is_valid_only_for_its_key_message_and_algorithm() {
    let service = deploy_service(&TestCluster::new(1), "dev/http");
    let verify = |algorithm: usize, key: &[u8], message: &[u8], signature: &[u8]| {
        let arguments = (algorithm as u8, Bytes::from(key), Bytes::from(message), Bytes::from(signature));
        service.query::<Option<String>>("verify_message", arguments).get_reply().unwrap_or_default()
    };
    let (message, random) = (b"message", SystemRandom::new());
    let (ed25519, rsa) =
        (Ed25519KeyPair::generate().unwrap(), RsaKeyPair::generate(aws_lc_rs::rsa::KeySize::Rsa2048).unwrap());
    let mut cases = vec![(ed25519.public_key().as_ref().to_vec(), ed25519.sign(message).as_ref().to_vec())];
    for algorithm in [&signature::ECDSA_P256_SHA256_FIXED_SIGNING, &signature::ECDSA_P256_SHA256_ASN1_SIGNING] {
        let key = EcdsaKeyPair::generate(algorithm).unwrap();
        cases.push((key.public_key().as_ref().into(), key.sign(&random, message).unwrap().as_ref().into()));
    }
    for padding in [&signature::RSA_PKCS1_SHA256, &signature::RSA_PSS_SHA256] {
        let mut signature = vec![0; 256];
        rsa.sign(padding, &random, message, &mut signature).unwrap();
        cases.push((RsaPublicKeyComponents::<Vec<u8>>::from(rsa.public_key()).n, signature));
    }
    for (algorithm, (key, signature)) in cases.iter().enumerate() {
        for other in 0..cases.len() {
            assert_eq!(verify(other, key, message, signature).is_empty(), other == algorithm, "{algorithm} as {other}");
        }
        assert_eq!(verify(algorithm, key, b"massage", signature), "the signature is invalid");
        for signature in [&[][..], &signature[1..], &[signature, &[0][..]].concat(), &vec![0; signature.len()]] {
            assert_eq!(verify(algorithm, key, message, signature), "the signature is invalid", "{algorithm}");
        }
        for key in [&[][..], &key[1..], &[&[0], &key[..]].concat(), &vec![0; key.len()], &[0xff; 513]] {
            assert!(verify(algorithm, key, message, signature).contains("public key"), "{algorithm} {key:?}");
        }
    }
}

#[test]
fn verification_pays_for_its_message_before_it_runs() {
    let cluster = TestCluster::with_settings(1, &["dev"], Limits { max_query_fuel: 2_000_000, ..Limits::default() });
    let service = deploy_service(&cluster, "dev/http");
    let verify = |message_bytes| {
        let arguments = (0u8, Bytes(vec![0; 32]), Bytes(vec![0; message_bytes]), Bytes::default());
        service.query::<Option<String>>("verify_message", arguments).get_outcome()
    };
    assert!(verify(100_000).is_ok());
    assert!(
        matches!(verify(500_000), Err(CallError::Failed(failure)) if failure.reason == ssc_sdk::FailureReason::OutOfFuel)
    );
}

#[test]
fn avatar_is_replaced_in_one_step_and_a_signed_upload_cannot_be_replayed() {
    let (cluster, key) = (TestCluster::new(1), Ed25519KeyPair::generate().unwrap());
    let user = PublicKey(key.public_key().as_ref().try_into().unwrap());
    let service = cluster.deploy("dev/avatars", &read_module("beryl/modules/avatars"), ()).with_caller(user);
    let fetch_image = || service.send_http_request(HttpRequest::new("GET", &format!("/{user}")));
    let upload_chunk = |offset: usize, chunk: &[u8]| {
        service.call::<Result<(), Dynamic>>("upload_chunk", (offset as u64, Bytes::from(chunk))).get_reply().is_ok()
    };
    let image = Vec::from_iter((0..5_000_000u32).map(|index| (index % 251) as u8));
    assert!(image.chunks(256 << 10).enumerate().all(|(index, chunk)| upload_chunk(index << 18, chunk)));
    assert!(!upload_chunk(image.len(), b"x") && !upload_chunk(1 << 18, b"x"));
    assert_eq!(fetch_image().status, 404);
    let publish =
        |content_type| service.call::<Result<u64, Dynamic>>("publish_image", (content_type,)).get_reply().ok();
    assert_eq!(["image/svg+xml", "image/png", "image/png"].map(publish), [None, Some(1), None]);
    assert!(upload_chunk(0, b"unpublished") && fetch_image().body.0 == image);

    let signature: String =
        key.sign(b"dev/avatars\n1\nimage/gif\nGIF").as_ref().iter().map(|byte| format!("{byte:02x}")).collect();
    let request = HttpRequest::new("PUT", &format!("/{user}"))
        .with_header("content-type", "image/gif")
        .with_header("x-signature", signature);
    let statuses =
        ["forged", "GIF", "GIF"].map(|body| service.send_http_request(request.clone().with_body(body)).status);
    assert_eq!((statuses, fetch_image().body.0), ([403, 204, 403], b"GIF".to_vec()));
    service.call::<Result<(), Dynamic>>("delete_image", ()).get_reply().unwrap();
    assert_eq!(fetch_image().status, 404);
}
