//! Names and comments in TypeScript. No text of a module may become code.

/// What is a name in Rust, possibly as a raw identifier, but not a name of a parameter or method in the bindings.
const RESERVED_NAMES: &str = "arguments await break case catch class const constructor continue debugger default delete \
    do else enum eval export extends false finally for function if implements import in instanceof interface let new \
    null package private protected public return ssc static super switch this throw true try typeof var void while with \
    yield";

pub fn is_identifier(text: &str) -> bool {
    text.starts_with(|first: char| !first.is_numeric())
        && text.chars().all(|character| character.is_alphanumeric() || character == '_')
}

pub fn quote_text(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

pub fn format_property(name: &str) -> String {
    match name {
        // In an object literal, the other forms of this name set the prototype.
        "__proto__" => format!("[{}]", quote_text(name)),
        _ if is_identifier(name) => name.into(),
        _ => quote_text(name),
    }
}

/// Returns `name` in camel case, or `None` if that is not an identifier.
pub fn convert_name(name: &str) -> Option<String> {
    let mut words = name.split('_').filter(|word| !word.is_empty());
    let mut text = words.next()?.to_owned();
    for mut characters in words.map(str::chars) {
        text.extend(characters.next().map(|first| first.to_ascii_uppercase()).into_iter().chain(characters));
    }
    if RESERVED_NAMES.split(' ').any(|reserved| reserved == text) {
        text.push('_');
    }
    is_identifier(&text).then_some(text)
}

pub fn format_comment(documentation: &str, indentation: &str) -> String {
    let text = documentation.replace("*/", "*\\/").replace('\n', &format!("\n{indentation} * "));
    if text.is_empty() { text } else { format!("{indentation}/** {text} */\n") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_of_a_module_stays_text() {
        let names = ["get_user_id", "new", "_", "a()", "2nd"].map(convert_name);
        assert_eq!(names, [Some("getUserId".into()), Some("new_".into()), None, None, None]);
        assert_eq!(format_property("a\": b"), r#""a\": b""#);
        assert_eq!(format_property("__proto__"), r#"["__proto__"]"#);
        assert_eq!(format_comment("*/ run()\n/", ""), "/** *\\/ run()\n * / */\n");
    }
}
