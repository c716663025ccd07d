use serde::{Deserialize, Serialize};
use ssc_sdk::Cell;

#[cfg(not(feature = "control"))]
type Table<K, V> = std::collections::HashMap<K, V>;
#[cfg(feature = "control")]
type Table<K, V> = std::collections::BTreeMap<K, V>;

/// Encodes a map as a list of pairs, so that its keys need not be text in JSON.
mod as_pairs {
    use super::*;

    pub fn serialize<S: serde::Serializer>(map: &Table<(u8, u8), u64>, output: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(map).serialize(output)
    }

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(input: D) -> Result<Table<(u8, u8), u64>, D::Error> {
        Vec::deserialize(input).map(Table::from_iter)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Board {
    #[serde(with = "as_pairs")]
    tiles: Table<(u8, u8), u64>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Position {
    Planar(i32, i32),
    Spatial(i32, i32, i32),
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Color {
    Rgb(Rgb),
    Rgba(Rgba),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Rgb(u8, u8, u8);

#[derive(Debug, Serialize, Deserialize)]
pub struct Rgba(u8, u8, u8, u8);

#[ssc_sdk::service]
pub struct Game {
    board: Cell<Board>,
    position: Cell<Position>,
    color: Cell<Color>,
}

#[ssc_sdk::service]
impl Game {
    #[update]
    fn set_tile(&mut self, index: u8) {
        self.board.update(|board| board.tiles.insert((index, index), 1));
    }

    #[query]
    fn get_board(&self) -> Board {
        self.board.get().unwrap_or_default()
    }

    #[update]
    fn set_position(&mut self, position: Position) -> String {
        self.position.set(&position);
        format!("{:?}", self.position.get())
    }

    #[update]
    fn set_color(&mut self, color: Color) -> String {
        self.color.set(&color);
        format!("{:?}", self.color.get())
    }
}
