//! A shop that uses every connection to the outside world, and stores what it sees for the check of their promises. It admits
//! every account.

use ssc_sdk::{
    Bytes, Cell, HttpRequest, HttpResponse, Log, Map, Schedule, SignatureAlgorithm, Value, call_external,
    draw_random_bytes, emit_event, get_block_time_ms, get_time_ms, purge_events_before, send_signal, sleep,
    take_signal, verify_signature, wait_for_signal,
};

const WEBHOOK_TIMEOUT_MS: u64 = 1500;
const IMAGE_BYTES: u64 = 1_200_000;
const CHUNK_BYTES: u64 = 50_000;
const NOTE_COUNT: u64 = 3000;
const TICK_INTERVAL_MS: u64 = 200;

#[derive(Clone, Default, Value)]
#[value(closed)]
pub struct Order {
    /// The body of its external call.
    request: String,
    /// The status and the body of the response, `not sent` or `unknown`.
    charge: String,
    /// When its wait for the webhook times out, or 0 without a wait.
    deadline_ms: u64,
    has_signal: bool,
    /// The drawn bytes in hexadecimal.
    coupon: String,
}

#[derive(Default, Value)]
#[value(closed)]
pub struct Delivery {
    run_count: u64,
    time_ms: u64,
}

#[ssc_sdk::service]
pub struct Shop {
    provider_key: Cell<Bytes>,
    orders: Map<u64, Order>,
    /// The webhooks, by order and by the number of their HTTP request.
    deliveries: Map<(u64, u64), Delivery>,
    image_version: Cell<u64>,
    /// By generation and index.
    notes: Map<(u64, u64), String>,
    note_log: Log<String>,
    timer_start_ms: Cell<u64>,
    /// The block time of each run of the timer, and the number of other runs that were then active.
    ticks: Log<(u64, u64)>,
    active_tick_count: Cell<u64>,
}

#[ssc_sdk::service]
impl Shop {
    /// `provider_key` is an Ed25519 key in hexadecimal.
    #[init]
    fn initialize(&mut self, provider_key: String) {
        self.provider_key.set(&Bytes(const_hex::decode(provider_key).expect("provider_key is hexadecimal")));
        self.timer_start_ms.set(&get_block_time_ms());
        let schedule = Schedule::from_interval_ms("tick", TICK_INTERVAL_MS).with_retries(2, 10, 40);
        ShopClient::from(schedule).run_tick().expect("the service has no other timer");
    }

    /// Posts a charge to `path`, waits for its webhook, and draws a coupon.
    #[update]
    async fn place_order(&mut self, id: u64, path: String, timeout_ms: u64) -> Order {
        let mut order = Order { request: format!("{id}/{}", get_time_ms()), ..Order::default() };
        self.orders.insert(&id, &order);
        let request = HttpRequest::new("POST", &path).with_body(order.request.clone());
        order.charge = match call_external("cards", &request, timeout_ms).await {
            Ok(response) => format!("{} {}", response.status, String::from_utf8_lossy(&response.body)),
            Err(error) if error.may_have_committed() => "unknown".into(),
            Err(_) => "not sent".into(),
        };
        if order.charge.starts_with("200") {
            order.deadline_ms = get_time_ms() + WEBHOOK_TIMEOUT_MS;
            order.has_signal = wait_for_signal(format!("paid/{id}"), WEBHOOK_TIMEOUT_MS).await.is_ok();
        }
        order.coupon = const_hex::encode(draw_random_bytes().await.expect("the draw is accepted"));
        self.orders.overwrite(&id, &order);
        order
    }

    /// Takes all pending signals of the orders `ids`, and returns their numbers.
    #[update]
    fn take_signals(&mut self, ids: Vec<u64>) -> Vec<u64> {
        let count_signals = |id| (0..).take_while(|_| take_signal(format!("paid/{id}"))).count() as u64;
        ids.into_iter().map(count_signals).collect()
    }

    /// The body is `ORDER/NUMBER`, and `x-signature` its signature in hexadecimal.
    #[http]
    fn receive_webhook(&mut self, request: HttpRequest) -> Result<HttpResponse, HttpResponse> {
        let signature = const_hex::decode(request.get_header("x-signature").unwrap_or_default()).unwrap_or_default();
        let key = self.provider_key.get().unwrap_or_default();
        verify_signature(SignatureAlgorithm::Ed25519, &key, &request.body, &signature)
            .map_err(|_| HttpResponse::new(401))?;
        let numbers = String::from_utf8_lossy(&request.body).split('/').map(str::parse).collect::<Result<Vec<_>, _>>();
        let Ok(&[id, number]) = numbers.as_deref() else { return Err(HttpResponse::new(400)) };
        self.deliveries.update(&(id, number), |delivery| {
            *delivery = Delivery { run_count: delivery.run_count + 1, time_ms: get_time_ms() };
        });
        send_signal(format!("paid/{id}")).expect("the name is valid");
        Ok(HttpResponse::new(204))
    }

    #[update]
    fn set_image_version(&mut self, version: u64) {
        self.image_version.update(|stored| *stored = version.max(*stored));
    }

    /// Each byte of the image is its version plus the index of its chunk.
    #[http]
    fn serve_image(&self, request: HttpRequest) -> HttpResponse {
        let version = self.image_version.get().unwrap_or(0);
        let read_chunk = |index| Bytes(vec![(version + index) as u8; CHUNK_BYTES as usize]);
        let response = HttpResponse::new(200).with_etag(&version.to_string());
        response.with_chunks(&request, IMAGE_BYTES, CHUNK_BYTES, read_chunk)
    }

    /// Erases the notes, log entries and events of all earlier generations, and writes those of `generation`.
    #[update]
    fn replace_notes(&mut self, generation: u64) {
        self.notes.remove_range(..);
        let text = format!("secret of generation {generation}.");
        (0..NOTE_COUNT).for_each(|index| self.notes.insert(&(generation, index), &text));
        let index = self.note_log.append(&text);
        self.note_log.truncate_before(index);
        purge_events_before(emit_event(&text));
    }

    /// Returns the generations of the first and of the last note, and the number of log entries.
    #[query]
    fn describe_notes(&self) -> (u64, u64, u64) {
        let ends = [self.notes.iter().with_limit(1).next(), self.notes.iter().with_limit(1).next_back()];
        let [first, last] = ends.map(|row| row.map_or(0, |((generation, _), _)| generation));
        (first, last, self.note_log.iter().count() as u64)
    }

    #[query]
    fn authorize_subscription(&self) -> bool {
        true
    }

    /// A third of the runs panic, and some of the others outlast their interval.
    #[update]
    async fn run_tick(&mut self) {
        let time_ms = get_block_time_ms();
        assert!(!time_ms.is_multiple_of(3), "planned panic");
        let active_count = self.active_tick_count.get().unwrap_or(0);
        self.ticks.append(&(time_ms, active_count));
        self.active_tick_count.set(&(active_count + 1));
        sleep(time_ms % (3 * TICK_INTERVAL_MS / 2)).await.expect("the sleep is accepted");
        self.active_tick_count.update(|count| *count -= 1);
    }
}
