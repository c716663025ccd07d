//! Large messages wait for the answers of the peers, as they do behind the queue of a slow link.

use super::*;

const MESSAGE_BYTES: usize = 1 << 20;

#[test]
fn large_messages_to_and_from_a_client_wait_for_the_peers_while_small_ones_pass() {
    for is_upload in [false, true] {
        let mut fixture = Fixture::new(EndpointSettings::default());
        let mut peer = fixture.create_peer(EndpointSettings::default());
        let (mut client, mut other_client) = (fixture.create_client(), fixture.create_client());
        fixture.connect(&mut peer);
        let (ids, other_ids) = (fixture.connect(&mut client), fixture.connect(&mut other_client));
        let message = Bytes::from_iter((0..MESSAGE_BYTES).map(|index| (index % 251) as u8));
        let get_received_bytes = |client: &Side, server: &Side| match is_upload {
            true => server.endpoint.get_received_bytes(ids.1) as usize,
            false => client.endpoint.get_received_bytes(ids.0) as usize,
        };
        match is_upload {
            true => client.endpoint.send(ids.0, message.clone(), Priority::Bulk),
            false => fixture.server.endpoint.send(ids.1, message.clone(), Priority::Bulk),
        }
        // The peer does not run, so each round lasts until its timeout.
        fixture.run_until(&mut client, |client, server| get_received_bytes(client, server) > 20_000);
        for count in 1..=10 {
            fixture.server.endpoint.send(other_ids.1, vec![0; 8000].into(), Priority::Bulk);
            fixture.run_until(&mut other_client, |other_client, _| {
                client.run_round();
                other_client.list_messages().len() == count
            });
        }
        let received_bytes = get_received_bytes(&client, &fixture.server);
        assert!(received_bytes < MESSAGE_BYTES / 4, "is_upload = {is_upload}: {received_bytes} bytes have arrived");
        assert!(client.endpoint.get_transfer_time(ids.0).is_some());
        fixture.run_until(&mut client, |client, server| {
            peer.run_round();
            (if is_upload { server } else { client }).list_messages() == [&message]
        });
    }
}

#[test]
fn concurrent_messages_of_random_sizes_arrive_intact_also_after_the_loss_of_the_peer() {
    use rand::{Rng, SeedableRng};

    for seed in 0..6 {
        let mut random = rand::rngs::StdRng::seed_from_u64(seed);
        let mut fixture = Fixture::new(EndpointSettings::default());
        let mut peer = Some(fixture.create_peer(EndpointSettings::default()));
        fixture.connect(peer.as_mut().unwrap());
        let mut clients = [(); 4].map(|()| fixture.create_client());
        let ids = clients.each_mut().map(|client| fixture.connect(client));
        let messages = Vec::from_iter((0..20).map(|index| {
            let size = [8191, 8192, 8193, random.random_range(0..20_000), random.random_range(0..300_000)];
            Bytes::from(vec![index; size[random.random_range(0..size.len())]])
        }));
        for (client, (client_id, server_id)) in clients.iter_mut().zip(ids) {
            for message in &messages {
                client.endpoint.send(client_id, message.clone(), Priority::Bulk);
                fixture.server.endpoint.send(server_id, message.clone(), Priority::Bulk);
            }
        }
        wait_until(|| {
            peer.take_if(|_| seed % 2 == 1 && random.random_ratio(1, 4));
            clients.iter_mut().chain(&mut peer).chain([&mut fixture.server]).for_each(Side::run_round);
            fixture.server.list_messages().len() == clients.len() * messages.len()
                && clients.iter().all(|client| client.list_messages().len() == messages.len())
        });
        for (client, (_, server_id)) in clients.iter().zip(ids) {
            let events = fixture.server.events.iter().filter(|event| event.connection == server_id);
            let uploads = events.filter_map(|event| match &event.kind {
                EventKind::Message(message) => Some(message),
                _ => None,
            });
            assert!(uploads.eq(&messages) && client.list_messages().into_iter().eq(&messages), "seed {seed}");
        }
    }
}

#[test]
fn two_groups_exchange_large_messages_under_the_credit_of_their_recipients() {
    let (mut registry, keys) = deal_cluster(&[4, 1], |_| String::new(), [1; 32]);
    let mut server = Side::new(&registry, Some((SERVER, &keys[0][0].identity)), EndpointSettings::default());
    let address = server.endpoint.listen(([127, 0, 0, 1], 0).into()).unwrap();
    registry.groups[0].members[0].address = address.to_string();
    let other_id = ReplicaId { group: GroupId(1), member: 0 };
    let mut other = Side::new(&registry, Some((other_id, &keys[1][0].identity)), EndpointSettings::default());
    let mut fixture = Fixture { registry, keys: keys[0].clone(), address, server };
    let mut peer = fixture.create_peer(EndpointSettings::default());
    fixture.connect(&mut peer);
    let (other_id, server_id) = fixture.connect(&mut other);
    let message = Bytes::from(vec![7; MESSAGE_BYTES]);
    other.endpoint.send(other_id, message.clone(), Priority::High);
    // The sender has no peers, and so no budget. The peer of the recipient does not run.
    let mut round_count = 0;
    fixture.run_until(&mut other, |_, server| {
        round_count += usize::from(server.endpoint.get_received_bytes(server_id) > 20_000);
        round_count == 50
    });
    assert!(fixture.server.endpoint.get_received_bytes(server_id) < MESSAGE_BYTES as u64 / 4);
    for _ in 0..5 {
        other.endpoint.send(other_id, message.clone(), Priority::High);
        fixture.server.endpoint.send(server_id, message.clone(), Priority::High);
    }
    fixture.run_until(&mut other, |other, server| {
        peer.run_round();
        other.list_messages() == [&message; 5] && server.list_messages() == [&message; 6]
    });
    assert!(other.find_error().is_none() && fixture.server.find_error().is_none());
}

#[test]
fn upload_whose_credit_waits_behind_a_long_reply_keeps_its_connection() {
    const LINK_BYTES_PER_TICK: usize = 16 << 10;
    let (settings, listener) = (build_fast_settings(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let mut fixture = Fixture::new(settings.clone());
    fixture.registry.groups[0].members[0].address = listener.local_addr().unwrap().to_string();
    let mut client = Side::new(&fixture.registry, None, settings.clone());
    let client_id = client.endpoint.dial(SERVER);
    listener.set_nonblocking(true).unwrap();
    let mut accepted_socket = None;
    wait_until(|| {
        client.run_round();
        accepted_socket = listener.accept().ok();
        accepted_socket.is_some()
    });
    let sockets = [accepted_socket.unwrap().0, TcpStream::connect(fixture.address).unwrap()];
    sockets.iter().for_each(|socket| socket.set_nodelay(true).and(socket.set_nonblocking(true)).unwrap());
    // Each round is one tick of both sides, so the speed of the host does not matter.
    let run_until = |fixture: &mut Fixture, client: &mut Side, is_done: fn(&Side, &Side) -> bool| {
        fixture.run_until(client, |client, server| {
            assert!(server.find_error().is_none(), "{:?}", server.find_error());
            let mut buffer = [0; LINK_BYTES_PER_TICK];
            for (mut source, mut destination) in [(&sockets[0], &sockets[1]), (&sockets[1], &sockets[0])] {
                let length = source.read(&mut buffer).unwrap_or(0);
                destination.write_all(&buffer[..length]).unwrap();
            }
            std::thread::sleep(settings.tick_interval);
            is_done(client, server)
        })
    };
    run_until(&mut fixture, &mut client, |client, server| !client.events.is_empty() && !server.events.is_empty());
    let (request, reply) = (Bytes::from(vec![1; 100_000]), Bytes::from(vec![2; MESSAGE_BYTES]));
    fixture.server.endpoint.send(fixture.server.events[0].connection, reply.clone(), Priority::Bulk);
    client.endpoint.send(client_id, request.clone(), Priority::Bulk);
    run_until(&mut fixture, &mut client, |_, server| !server.list_messages().is_empty());
    assert!(client.list_messages() == [&reply] && fixture.server.list_messages() == [&request]);
}
