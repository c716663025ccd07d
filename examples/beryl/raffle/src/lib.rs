//! Raffles whose winner neither the administrator, a user nor f replicas can predict or choose.
//!
//! Replicas see the random bytes before the service does. So a raffle closes in the transaction that starts its draw, and
//! never draws again. That transaction also reserves the storage of the prize, so a full group refuses it or lets the draw end.

use beryl_common::{Error, authorize_administrator, authorize_user, set_administrator};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use ssc_sdk::{Cell, Map, PublicKey, Uuid, Value, draw_random_bytes};

#[ssc_sdk::service]
pub struct Raffles {
    administrator: Cell<PublicKey>,
    /// By an ID that the first entry chooses.
    raffles: Map<u64, Raffle>,
    /// The ticket number of each user, by raffle.
    ticket_numbers: Map<(u64, PublicKey), u64>,
    /// The user of each ticket number, by raffle.
    tickets: Map<(u64, u64), PublicKey>,
    /// An entry that is larger than the prize, for each raffle that awaits its draw.
    reservations: Map<u64, Prize>,
}

#[derive(Default, Value)]
#[value(closed)]
pub struct Raffle {
    ticket_count: u64,
    is_closed: bool,
    prize: Option<Prize>,
}

#[derive(Clone, Value)]
#[value(closed)]
pub struct Prize {
    ticket_number: u64,
    winner: PublicKey,
    id: Uuid,
}

#[ssc_sdk::service]
impl Raffles {
    #[init]
    fn initialize(&mut self) {
        set_administrator(&mut self.administrator);
    }

    /// Returns the caller's one ticket number in the raffle `id`, which must not be closed.
    #[update]
    fn enter(&mut self, id: u64) -> Result<u64, Error> {
        let (user, mut raffle) = (authorize_user()?, self.raffles.get(&id).unwrap_or_default());
        if let Some(ticket_number) = self.ticket_numbers.get(&(id, user)) {
            return Ok(ticket_number);
        } else if raffle.is_closed {
            return Err(Error::InvalidArgument);
        }
        let ticket_number = raffle.ticket_count;
        raffle.ticket_count += 1;
        self.raffles.overwrite(&id, &raffle);
        self.ticket_numbers.overwrite(&(id, user), &ticket_number);
        self.tickets.overwrite(&(id, ticket_number), &user);
        Ok(ticket_number)
    }

    /// Closes the raffle `id` and draws its winner. Only the administrator may call it.
    #[update]
    async fn draw_winner(&mut self, id: u64) -> Result<Prize, Error> {
        authorize_administrator(&self.administrator)?;
        let mut raffle = self.raffles.get(&id).filter(|raffle| !raffle.is_closed).ok_or(Error::InvalidArgument)?;
        raffle.is_closed = true;
        self.raffles.overwrite(&id, &raffle);
        let winner = self.tickets.get(&(id, 0)).expect("a raffle has a ticket");
        self.reservations.overwrite(&id, &Prize { ticket_number: u64::MAX, winner, id: Uuid::max() });

        let mut generator = StdRng::from_seed(draw_random_bytes().await.map_err(|_| Error::Busy)?);
        let ticket_number = generator.random_range(0..raffle.ticket_count);
        let prize_id = uuid::Builder::from_random_bytes(generator.random()).into_uuid();

        // Nothing changes a closed raffle, so `raffle` is still current.
        let winner = self.tickets.get(&(id, ticket_number)).expect("each number has a ticket");
        let prize = Prize { ticket_number, winner, id: prize_id };
        self.reservations.remove(&id);
        self.raffles.overwrite(&id, &Raffle { prize: Some(prize.clone()), ..raffle });
        Ok(prize)
    }

    #[query]
    fn get_raffle(&self, id: u64) -> Option<Raffle> {
        self.raffles.get(&id)
    }
}
