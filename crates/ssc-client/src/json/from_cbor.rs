//! CBOR to JSON. Every input has a result, because a service may reply with any bytes.

use std::collections::BTreeSet;

use minicbor::Decoder;
use minicbor::data::Type;
use minicbor::decode::Error;
use serde_json::value::RawValue;
use ssc_value::cbor::{Reader, SOME_TAG};

use super::MAX_DEPTH;

/// Returns the JSON form of `cbor`, on one line.
pub fn convert_to_json(cbor: &[u8]) -> Box<RawValue> {
    let mut decoder = Decoder::new(cbor);
    let text = match convert_item(&mut decoder, 0) {
        Ok(text) if decoder.position() == cbor.len() => text,
        _ => format_hexadecimal("$cbor", cbor),
    };
    RawValue::from_string(text).expect("the conversion yields valid JSON")
}

fn format_hexadecimal(form: &str, bytes: &[u8]) -> String {
    format!(r#"{{"{form}":"{}"}}"#, const_hex::encode(bytes))
}

fn convert_item(decoder: &mut Decoder, depth: usize) -> Result<String, Error> {
    let start = decoder.position();
    let text = match decoder.datatype()? {
        Type::Break | Type::Unknown(_) => return Err(Error::message("not the start of an item")),
        Type::Array | Type::ArrayIndef | Type::Map | Type::MapIndef if depth >= MAX_DEPTH => None,
        Type::Null => Some(decoder.null().map(|()| "null")?.to_owned()),
        Type::Bool => Some(decoder.bool()?.to_string()),
        Type::U8 | Type::U16 | Type::U32 | Type::U64 | Type::I8 | Type::I16 | Type::I32 | Type::I64 | Type::Int => {
            Some(i128::from(decoder.int()?).to_string())
        }
        Type::F16 | Type::F32 | Type::F64 => {
            Some(decoder.f64()?).filter(|value| value.is_finite()).map(|value| format!("{value:?}"))
        }
        Type::Bytes | Type::BytesIndef => {
            Some(format_hexadecimal("$bytes", &decoder.bytes_iter()?.collect::<Result<Vec<_>, _>>()?.concat()))
        }
        Type::String => decoder.str().ok().map(|text| serde_json::Value::from(text).to_string()),
        Type::StringIndef => {
            Some(serde_json::Value::from(decoder.str_iter()?.collect::<Result<String, _>>()?).to_string())
        }
        Type::Array | Type::ArrayIndef => {
            let count = decoder.array()?;
            Some(format!("[{}]", convert_items(decoder, count, depth)?.join(",")))
        }
        Type::Map | Type::MapIndef => {
            let count = decoder.map()?.map(|count| count.saturating_mul(2));
            Some(format_map(&convert_items(decoder, count, depth)?)?)
        }
        Type::Tag if is_tagged_null(decoder.clone(), MAX_DEPTH - depth) => {
            decoder.tag()?;
            Some(format!(r#"{{"$some":{}}}"#, convert_item(decoder, depth + 1)?))
        }
        Type::Tag => convert_bignum(decoder),
        Type::Undefined | Type::Simple => None,
    };
    if let Some(text) = text {
        return Ok(text);
    }
    decoder.set_position(start);
    // The first reader does not validate text, and only the second knows the items that no service accepts.
    match Reader::new(&decoder.input()[start..]).read_item_of_any_depth() {
        Ok(item) => decoder.set_position(start + item.len()),
        Err(_) => decoder.skip()?,
    }
    Ok(format_hexadecimal("$cbor", &decoder.input()[start..decoder.position()]))
}

/// Returns whether the next item is a null whose tags are at most `max_tag_count` times [`SOME_TAG`].
fn is_tagged_null(mut decoder: Decoder, mut max_tag_count: usize) -> bool {
    while decoder.datatype().is_ok_and(|datatype| datatype == Type::Tag) {
        if max_tag_count == 0 || !decoder.tag().is_ok_and(|tag| tag.as_u64() == SOME_TAG) {
            return false;
        }
        max_tag_count -= 1;
    }
    decoder.null().is_ok()
}

fn convert_bignum(decoder: &mut Decoder) -> Option<String> {
    let start = decoder.position();
    if let Ok(value) = decoder.u128() {
        return Some(value.to_string());
    }
    decoder.set_position(start);
    decoder.i128().ok().map(|value| value.to_string())
}

/// Converts `count` items, or those up to a break if it is `None`.
fn convert_items(decoder: &mut Decoder, count: Option<u64>, depth: usize) -> Result<Vec<String>, Error> {
    let mut items = Vec::new();
    while count != Some(items.len() as u64) {
        if count.is_none() && decoder.datatype()? == Type::Break {
            decoder.set_position(decoder.position() + 1);
            break;
        }
        items.push(convert_item(decoder, depth + 1)?);
    }
    Ok(items)
}

/// `items` are the JSON texts of alternating keys and values.
fn format_map(items: &[String]) -> Result<String, Error> {
    let (entries, []) = items.as_chunks::<2>() else { return Err(Error::message("a map key has no value")) };
    let mut keys = BTreeSet::new();
    let is_object = entries.iter().all(|[key, _]| key.starts_with('"') && keys.insert(key))
        && !matches!(entries, [[key, _]] if key.starts_with("\"$"));
    let join_entries =
        |format_entry: fn(&[String; 2]) -> String| entries.iter().map(format_entry).collect::<Vec<_>>().join(",");
    Ok(if is_object {
        format!("{{{}}}", join_entries(|[key, value]| format!("{key}:{value}")))
    } else {
        format!(r#"{{"$map":[{}]}}"#, join_entries(|[key, value]| format!("[{key},{value}]")))
    })
}
