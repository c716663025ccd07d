//! Version 1 stores each case, and version 2 changes it.
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use serde::{Deserialize, Serialize};
use ssc_sdk::Cell;

#[allow(dead_code)]
fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Theme {
    #[default]
    Light,
    Dark,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Renamed {
    visit_count: u64,
    #[cfg_attr(feature = "v2", serde(rename = "color_scheme", alias = "theme", default, skip_serializing_if = "is_default"))]
    theme: Theme,
}

#[derive(Debug, Default, Serialize, Deserialize)]
#[cfg_attr(feature = "v2", serde(from = "StoredProfile"))]
pub struct Converted {
    visit_count: u64,
    #[cfg(not(feature = "v2"))]
    language: String,
    #[cfg(feature = "v2")]
    languages: Vec<String>,
}

#[cfg(feature = "v2")]
#[derive(Deserialize)]
struct StoredProfile {
    visit_count: u64,
    language: Option<String>,
    languages: Option<Vec<String>>,
}

#[cfg(feature = "v2")]
impl From<StoredProfile> for Converted {
    fn from(stored: StoredProfile) -> Self {
        let languages = stored.languages.unwrap_or_else(|| vec![stored.language.unwrap_or("en".into())]);
        Self { visit_count: stored.visit_count, languages }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Account {
    balance: u64,
    #[cfg_attr(feature = "v2", serde(default, skip_serializing))]
    bonus: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Coupon {
    Welcome,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Metadata {
    created_at_ms: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FlattenedCoupon {
    balance: u64,
    #[cfg_attr(feature = "v2", serde(default, skip_serializing))]
    coupon: Option<Coupon>,
    #[serde(flatten)]
    metadata: Metadata,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Legacy<T: Default> {
    balance: u64,
    #[cfg_attr(feature = "v2", serde(default, skip_serializing))]
    legacy: T,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Track {
    id: u64,
    #[cfg(not(feature = "v2"))]
    rating: u8,
    tags: BTreeSet<String>,
}

fn serialize_valid_tracks<S: serde::Serializer>(tracks: &[Track], serializer: S) -> Result<S::Ok, S::Error> {
    tracks.iter().filter(|track| track.id != 0).collect::<Vec<_>>().serialize(serializer)
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Playlist {
    #[serde(serialize_with = "serialize_valid_tracks")]
    tracks: Vec<Track>,
}

#[ssc_sdk::service]
pub struct Cases {
    filtered_playlist: Cell<Playlist>,
    plain_playlist: Cell<Vec<Track>>,
    renamed: Cell<Renamed>,
    converted: Cell<Converted>,
    account_list: Cell<Vec<Account>>,
    account_map: Cell<BTreeMap<u8, Account>>,
    flattened_coupon: Cell<FlattenedCoupon>,
    plain_coupon: Cell<Legacy<Option<Coupon>>>,
    referrals: Cell<Legacy<BTreeMap<String, bool>>>,
}

#[ssc_sdk::service]
impl Cases {
    #[update]
    fn store_value(&mut self, case: String) {
        let account = Account { balance: 500, bonus: 100 };
        let tracks = Vec::from_iter((1..4).map(|id| Track { id, tags: ["jazz".into()].into(), ..Track::default() }));
        match &*case {
            "filtered_playlist" | "filtered_playlist.push" => self.filtered_playlist.update(|value| value.tracks = tracks),
            "plain_playlist" => self.plain_playlist.update(|value| *value = tracks),
            "renamed" => self.renamed.update(|value| value.theme = Theme::Light),
            "renamed.dark" => self.renamed.update(|value| value.theme = Theme::Dark),
            #[cfg(not(feature = "v2"))]
            "converted" => self.converted.update(|value| value.language = "en".into()),
            #[cfg(not(feature = "v2"))]
            "converted.french" => self.converted.update(|value| value.language = "fr".into()),
            "account_list" => self.account_list.update(|value| value.push(account)),
            "account_map" => self.account_map.update(|value| _ = value.insert(0, account)),
            "flattened_coupon" => self.flattened_coupon.update(|value| value.coupon = Some(Coupon::Welcome)),
            "plain_coupon" => self.plain_coupon.update(|value| value.legacy = Some(Coupon::Welcome)),
            "referrals" => self.referrals.update(|value| _ = value.legacy.insert("bob".into(), false)),
            _ => panic!("unknown case {case}"),
        }
    }

    #[update]
    fn change_value(&mut self, case: String) {
        match case.split('.').next().unwrap() {
            "filtered_playlist" if case.ends_with("push") => self.filtered_playlist.update(|value| value.tracks.push(Track { id: 9, ..Track::default() })),
            "filtered_playlist" => self.filtered_playlist.update(|value| value.tracks.reverse()),
            "plain_playlist" => self.plain_playlist.update(|value| value.reverse()),
            "renamed" => self.renamed.update(|value| value.visit_count += 1),
            "converted" => self.converted.update(|value| value.visit_count += 1),
            "account_list" => self.account_list.update(|value| value[0].balance += 1),
            "account_map" => self.account_map.update(|value| value.get_mut(&0).unwrap().balance += 1),
            "flattened_coupon" => self.flattened_coupon.update(|value| value.balance += value.coupon.take().map_or(0, |_| 100)),
            "plain_coupon" => self.plain_coupon.update(|value| value.balance += value.legacy.take().map_or(0, |_| 100)),
            "referrals" => self.referrals.update(|value| value.balance += 100 * take(&mut value.legacy).values().filter(|is_paid| !**is_paid).count() as u64),
            _ => panic!("unknown case {case}"),
        }
    }

    #[query]
    fn format_value(&self, case: String) -> String {
        macro_rules! format_field {
            ($($field:ident),*) => {
                match case.split('.').next().unwrap() {
                    $(stringify!($field) => format!("{:?}", self.$field.get().unwrap()),)*
                    _ => panic!("unknown case {case}"),
                }
            };
        }
        format_field!(filtered_playlist, plain_playlist, renamed, converted, account_list, account_map, flattened_coupon, plain_coupon, referrals)
    }
}
