//! A short notation for schemas.
//!
//! Declarations are `items: TYPE`, `items[u32 from u32 to]: TYPE` with named key parts, `act(PARAMETERS): TYPE` and `event: TYPE`.
//! The types are
//! primitives, `?T`, `list T`, `set T`, `map K V`, `(A B)`, `{FIELDS}`, `array {FIELDS}` and `enum {A B: T}`. A field is `name: TYPE` or
//! `name: TYPE = DEFAULT`, and `*` is a slot, which `*Other` renames. A default is an integer or `{name DEFAULT ...}`. Commas are ignored.
//! The type `same` is the previous one. With the word `version_4`, the schema has no marks.

use std::collections::VecDeque;

use ssc_value::schema::*;

struct Parser<'a> {
    tokens: VecDeque<&'a str>,
    schema: Schema,
}

impl<'a> Parser<'a> {
    fn take_token(&mut self) -> &'a str {
        self.tokens.pop_front().expect("the text continues")
    }

    fn skip_token(&mut self, expected: &str) -> bool {
        let is_match = self.tokens.front() == Some(&expected);
        self.tokens.drain(..usize::from(is_match));
        is_match
    }

    /// Returns the elements before `end`, and whether a slot is among them.
    fn parse_list<T>(&mut self, end: &str, parse_element: impl Fn(&mut Self) -> T) -> (Vec<T>, bool) {
        let (mut elements, mut has_slot) = (Vec::new(), false);
        while !self.skip_token(end) {
            if self.skip_token("*") { has_slot = true } else { elements.push(parse_element(self)) }
        }
        (elements, has_slot)
    }

    fn parse_variant(&mut self) -> Variant {
        Variant { name: self.take_token().into(), content: self.skip_token(":").then(|| self.parse_type()) }
    }

    fn parse_default(&mut self) -> serde_json::Value {
        let parse_entry = |parser: &mut Self| (parser.take_token(), parser.parse_default());
        match self.take_token() {
            "{" => self.parse_list("}", parse_entry).0.into_iter().collect(),
            token => token.parse::<i64>().unwrap().into(),
        }
    }

    fn parse_field(&mut self) -> Field {
        let Variant { name, content } = self.parse_variant();
        let default = self.skip_token("=").then(|| crate::harness::encode_cbor(&self.parse_default()).to_vec());
        Field { name, node: content.expect("a field has a type"), default }
    }

    fn parse_type(&mut self) -> NodeIndex {
        let node = match self.take_token() {
            "same" => return self.schema.nodes.len() - 1,
            "unit" => Node::Unit,
            "text" => Node::Text,
            "bytes" => Node::Bytes(None),
            "dynamic" => Node::Dynamic,
            "encoded" => {
                self.schema.encoded_nodes.push(self.schema.nodes.len());
                Node::Dynamic
            }
            "?" => Node::Option(self.parse_type()),
            "list" => Node::List(self.parse_type()),
            "set" => Node::Set(self.parse_type()),
            "map" => Node::Map(self.parse_type(), self.parse_type()),
            "(" => Node::Tuple(self.parse_list(")", Self::parse_type).0),
            "enum" if self.skip_token("{") => {
                let (mut variants, is_open) = self.parse_list("}", Self::parse_variant);
                let slot_name =
                    variants.pop_if(|variant| variant.name == "Other").map_or("Unknown".into(), |slot| slot.name);
                Node::Enum(Enum { name: "Enum".into(), slot_name: is_open.then_some(slot_name), variants })
            }
            token @ ("{" | "array") => {
                let is_array = token == "array" && self.skip_token("{");
                let (fields, is_open) = self.parse_list("}", Self::parse_field);
                let layout = if is_open { StructLayout::Open } else { StructLayout::Closed };
                Node::Struct(Struct {
                    name: "Struct".into(),
                    layout: if is_array { StructLayout::Array } else { layout },
                    fields,
                })
            }
            token => match token.split_at(1) {
                ("u", bits) => Node::Unsigned(bits.parse().unwrap()),
                ("i", bits) => Node::Signed(bits.parse().unwrap()),
                ("f", bits) => Node::Float(bits.parse().unwrap()),
                _ => panic!("{token} starts no type"),
            },
        };
        self.schema.nodes.push(node);
        self.schema.nodes.len() - 1
    }

    fn parse_declaration(&mut self) {
        let name = self.take_token().to_owned();
        let parameters = self.skip_token("(").then(|| self.parse_list(")", Self::parse_field).0);
        let key_parts =
            self.skip_token("[").then(|| self.parse_list("]", |parser| (parser.take_token(), parser.take_token())).0);
        assert!(self.skip_token(":"), "{name} has no type");
        let node = self.parse_type();
        if let Some(parameters) = parameters {
            let is_async = name.ends_with("_async");
            return self.schema.methods.push(Method {
                name,
                kind: MethodKind::Update,
                is_async,
                parameters,
                reply: node,
            });
        }
        if name == "event" {
            return self.schema.exported_types.push(node);
        }
        let (types, names): (Vec<_>, Vec<_>) = key_parts.unwrap_or(vec![("u32", "id")]).into_iter().unzip();
        let key_layout =
            KeyLayout { parts: types.join(","), names: names.into_iter().map(String::from).zip(0..).collect() };
        self.schema.storage_fields.push(StorageField { prefix: name + "\0", key_layout, node });
    }
}

pub fn parse_schema(text: &str) -> Schema {
    let text =
        "()[]{}:=?*".chars().fold(text.replace(',', " "), |text, symbol| text.replace(symbol, &format!(" {symbol} ")));
    let schema = Schema { service_type: "Guest".into(), has_marks: !text.contains("version_4"), ..Schema::default() };
    let mut parser = Parser { tokens: text.split_whitespace().filter(|token| *token != "version_4").collect(), schema };
    while !parser.tokens.is_empty() {
        parser.parse_declaration();
    }
    parser.schema
}
