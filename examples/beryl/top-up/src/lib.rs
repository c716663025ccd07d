//! Card top-ups: it asks a payment provider for a charge, and credits the user's profile when the provider's signed webhook
//! confirms it.
//!
//! Each step can be repeated. The provider deduplicates charges by the reference of the order, it repeats its webhook until
//! that gets a 2xx status, and the profile credits each order once. The reference consists of the user and an ID that the client
//! chooses. A counter would not do, because a restored cluster would use its values again.

use beryl_common::{Directory, Error, ProfileApiClient, Role, authorize_user};
use serde::Deserialize;
use ssc_sdk::{
    Bytes, Cell, HttpRequest, HttpResponse, Map, PublicKey, SignatureAlgorithm, Value, call_external, get_service_name,
    get_time_ms, send_signal, take_signal, verify_signature, wait_for_signal,
};

const CHARGE_TIMEOUT_MS: u64 = 20_000;
const WEBHOOK_TIMEOUT_MS: u64 = 5_000;
const MAX_CARD_BYTES: usize = 256;

#[ssc_sdk::service]
pub struct TopUp {
    /// The Ed25519 key with which the provider signs its webhooks.
    provider_key: Cell<Bytes>,
    /// By user and ID.
    orders: Map<(PublicKey, u64), Order>,
}

#[derive(Clone, Copy, PartialEq, Eq, Value)]
#[value(closed)]
pub enum OrderState {
    /// The card may have been charged. A webhook or another `top_up` with the same ID completes the order.
    Pending,
    Declined,
    Credited,
}

#[derive(Value)]
#[value(array)]
pub struct Order {
    profile: u32,
    amount: u64,
    state: OrderState,
    /// Until this time, a `top_up` may be waiting for the signal of the webhook.
    wait_end_ms: u64,
}

/// The body of a webhook.
#[derive(Deserialize)]
struct ChargeEvent {
    reference: String,
    amount: u64,
    is_paid: bool,
}

fn build_reference(user: &PublicKey, id: u64) -> String {
    format!("{}:{}:{id}", get_service_name(), hex::encode(user.0))
}

fn parse_reference(reference: &str) -> Option<(PublicKey, u64)> {
    let (user, id) = reference.strip_prefix(get_service_name().as_str())?.strip_prefix(':')?.split_once(':')?;
    Some((PublicKey(hex::FromHex::from_hex(user).ok()?), id.parse().ok()?))
}

fn connect_to_profile(index: u32) -> ProfileApiClient {
    ProfileApiClient::new(Directory::open().build_name(Role::Profile, index))
}

fn build_error(status: u16, message: &str) -> HttpResponse {
    HttpResponse::new(status).with_body(message)
}

#[ssc_sdk::service]
impl TopUp {
    /// `provider_key` has 64 hexadecimal digits.
    #[init]
    fn initialize(&mut self, provider_key: String) {
        let key: [u8; 32] = hex::FromHex::from_hex(provider_key).expect("provider_key has 64 hexadecimal digits");
        self.provider_key.set(&Bytes(key.into()));
    }

    /// Charges `amount` to the provider's token `card`, and credits the caller's account in `profile`.
    #[update]
    async fn top_up(&mut self, id: u64, profile: u32, amount: u64, card: String) -> Result<OrderState, Error> {
        let key = (authorize_user()?, id);
        if amount == 0 || card.len() > MAX_CARD_BYTES {
            return Err(Error::InvalidArgument);
        }
        match connect_to_profile(profile).has_account(key.0).await {
            Ok(true) => {}
            Ok(false) | Err(ssc_sdk::CallError::Rejected(_)) => return Err(Error::NoSuchUser),
            Err(_) => return Err(Error::Busy),
        }
        match self.orders.get(&key) {
            Some(order) if (order.profile, order.amount) != (profile, amount) => return Err(Error::InvalidArgument),
            Some(order) if order.state != OrderState::Pending => return Ok(order.state),
            _ => {}
        }
        let wait_end_ms = get_time_ms() + CHARGE_TIMEOUT_MS + WEBHOOK_TIMEOUT_MS;
        self.orders.overwrite(&key, &Order { profile, amount, state: OrderState::Pending, wait_end_ms });

        let reference = build_reference(&key.0, id);
        let request = HttpRequest::new("POST", "/charges")
            .with_header("content-type", "application/json")
            .with_header("idempotency-key", &reference)
            .with_body(serde_json::json!({ "reference": reference, "amount": amount, "card": card }).to_string());
        let status = call_external("cards", &request, CHARGE_TIMEOUT_MS).await.map(|response| response.status);
        // The webhook may have come before the response. Its signal is then pending.
        let has_signal =
            matches!(status, Ok(200..300)) && wait_for_signal(&reference, WEBHOOK_TIMEOUT_MS).await.is_ok();
        if !has_signal {
            take_signal(&reference);
        }
        let state = self.orders.update_existing(&key, |order| {
            // A later retry of this order may still be waiting.
            if order.wait_end_ms == wait_end_ms {
                order.wait_end_ms = 0;
            }
            if status == Ok(402) && order.state == OrderState::Pending {
                order.state = OrderState::Declined;
            }
            order.state
        });
        Ok(state.expect("no order is removed"))
    }

    /// `POST /webhook`, with the signature of the body in hexadecimal in `x-signature`.
    #[http]
    async fn receive_webhook(&mut self, request: HttpRequest) -> Result<HttpResponse, HttpResponse> {
        if (&*request.method, &*request.path) != ("POST", "/webhook") {
            return Err(build_error(404, "expected POST /webhook"));
        }
        let signature = hex::decode(request.get_header("x-signature").unwrap_or_default()).unwrap_or_default();
        let provider_key = self.provider_key.get().unwrap_or_default();
        verify_signature(SignatureAlgorithm::Ed25519, &provider_key, &request.body, &signature)
            .map_err(|_| build_error(401, "x-signature is not the provider's signature of the body"))?;
        let ChargeEvent { reference, amount, is_paid } =
            serde_json::from_slice(&request.body).map_err(|error| build_error(400, &error.to_string()))?;
        let order = parse_reference(&reference).and_then(|key| Some((key, self.orders.get(&key)?)));
        let Some((key, order)) = order.filter(|(_, order)| order.amount == amount) else {
            return Err(build_error(404, "no order has this reference and amount"));
        };
        if is_paid && order.state != OrderState::Credited {
            let credit = connect_to_profile(order.profile).credit_top_up(key.0, key.1, amount).await;
            if credit != Ok(Ok(())) {
                return Err(build_error(503, "the profile has not confirmed the credit"));
            }
        }
        // A copy of this webhook may have run during the await.
        self.orders.update_existing(&key, |order| {
            if order.state == OrderState::Pending && get_time_ms() < order.wait_end_ms {
                send_signal(&reference).expect("a reference is a valid name");
            }
            if order.state != OrderState::Credited {
                order.state = if is_paid { OrderState::Credited } else { OrderState::Declined };
            }
        });
        Ok(HttpResponse::new(204))
    }

    #[query]
    fn get_order(&self, user: PublicKey, id: u64) -> Option<Order> {
        self.orders.get(&(user, id))
    }
}
