//! The second version of `notebook-v1`. It adds a field, which that version keeps, and a variant, which it cannot read.

use serde::{Deserialize, Serialize};
use ssc_sdk::Map;

#[derive(Default, Serialize, Deserialize)]
pub enum Status {
    #[default]
    Open,
    Archived,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Note {
    text: String,
    status: Status,
    #[serde(default)]
    tags: Vec<String>,
}

#[ssc_sdk::service]
pub struct Notebook {
    notes: Map<u32, Note>,
}

#[ssc_sdk::service]
impl Notebook {
    #[update]
    fn add_tag(&mut self, id: u32, tag: String) {
        self.notes.update(&id, |note| note.tags.push(tag));
    }

    #[update]
    fn set_status(&mut self, id: u32, status: Status) {
        self.notes.update(&id, |note| note.status = status);
    }

    #[query]
    fn get_note(&self, id: u32) -> Option<Note> {
        self.notes.get(&id)
    }
}
