//! Keeps the formats of released versions from changing by accident.
//!
//! `released_formats/VERSION.txt` lists every deserializable type and every version constant of the
//! workspace, as that release had them. `RECORD_FORMATS=1` writes the file of the newest version.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use celldb_protocol::FormatVersion;
use quote::ToTokens;
use syn::{Attribute, Field, Fields, Item};
use walkdir::WalkDir;

/// Their types are neither sent between nodes nor stored by them.
const EXCLUDED_CRATES: [&str; 6] =
    ["bench", "celldb", "checker", "config", "launcher", "simulator"];
const INSTRUCTIONS: &str = "\
Nodes of a release cannot read this change. Follow \"Changing a format\" in docs/upgrades.md:
- raise FormatVersion::NEWEST, unless that version is unreleased;
- mark a new field with #[serde(with = \"Since::<VERSION>\")];
- append a new variant, or add a new constant, and use it only once CellMap::format_version has it.
For a change that keeps every byte, such as a new name, edit the line in the file.";

fn format_tokens(tokens: impl ToTokens) -> String {
    tokens.to_token_stream().to_string().replace(' ', "")
}

fn format_attributes(attributes: &[Attribute], name: &str) -> String {
    attributes
        .iter()
        .filter(|attribute| attribute.path().is_ident(name))
        .map(format_tokens)
        .collect()
}

fn describe_fields(fields: &Fields, version: u8) -> String {
    let describe = |field: &Field| {
        let options = format_attributes(&field.attrs, "serde");
        let first_version = (options.split_once("Since::<"))
            .map_or(0, |(_, rest)| rest.split('>').next().unwrap().parse().unwrap());
        (first_version <= version).then(|| {
            format!("{options}{}: {}", format_tokens(&field.ident), format_tokens(&field.ty))
        })
    };
    Vec::from_iter(fields.iter().filter_map(describe)).join(", ")
}

/// Returns one line per struct, enum variant or version constant.
fn describe_item(item: &Item, version: u8) -> Vec<String> {
    let is_deserializable =
        |attributes| format_attributes(attributes, "derive").contains("Deserialize");
    match item {
        Item::Struct(item) if is_deserializable(&item.attrs) => {
            let options = format_attributes(&item.attrs, "serde");
            vec![format!("{}{options}({})", item.ident, describe_fields(&item.fields, version))]
        }
        Item::Enum(item) if is_deserializable(&item.attrs) => (item.variants.iter().enumerate())
            .map(|(index, variant)| {
                let fields = describe_fields(&variant.fields, version);
                format!("{}.{index:02} {}({fields})", item.ident, variant.ident)
            })
            .collect(),
        Item::Const(item) if item.ident.to_string().ends_with("FORMAT_VERSION") => {
            vec![format!("{} = {}", item.ident, format_tokens(&item.expr))]
        }
        Item::Impl(item) => (item.items.iter().map(format_tokens))
            .filter_map(|text| Some(text.split_once("constVERSION:")?.1.to_owned()))
            .map(|text| format!("{}::VERSION: {text}", format_tokens(&item.self_ty)))
            .collect(),
        _ => Vec::new(),
    }
}

fn describe_source(source: &str, version: u8) -> Vec<String> {
    let items = syn::parse_file(source).unwrap().items;
    items.iter().flat_map(|item| describe_item(item, version)).collect()
}

fn describe_workspace(version: u8) -> BTreeSet<String> {
    let mut lines = BTreeSet::new();
    for directory in fs::read_dir("..").unwrap().map(Result::unwrap) {
        let name = directory.file_name().into_string().unwrap();
        let files = WalkDir::new(directory.path().join("src")).into_iter().flatten();
        for file in files.filter(|_| !EXCLUDED_CRATES.contains(&name.as_str())) {
            let path = file.path().to_string_lossy();
            if path.ends_with(".rs") && !path.contains("/tests") {
                let items = describe_source(&fs::read_to_string(&*path).unwrap(), version);
                lines.extend(items.iter().map(|item| format!("{name} {item}")));
            }
        }
    }
    lines
}

#[test]
fn released_versions_have_not_changed() {
    let get_path = |version| format!("tests/released_formats/{version}.txt");
    let newest = FormatVersion::NEWEST.0;
    if std::env::var_os("RECORD_FORMATS").is_some() {
        fs::create_dir_all("tests/released_formats").unwrap();
        let lines = describe_workspace(newest).into_iter().map(|line| line + "\n");
        fs::write(get_path(newest), String::from_iter(lines)).unwrap();
    }
    for version in FormatVersion::OLDEST.0..=newest {
        let path = get_path(version);
        if !Path::new(&path).exists() {
            continue;
        }
        let expected =
            BTreeSet::from_iter(fs::read_to_string(&path).unwrap().lines().map(String::from));
        let actual = describe_workspace(version);
        let removed = Vec::from_iter(expected.difference(&actual));
        let added = Vec::from_iter(actual.difference(&expected));
        assert!(
            removed.is_empty() && (added.is_empty() || version < newest),
            "{path} has {removed:#?}\nand lacks {added:#?}\n{INSTRUCTIONS}"
        );
    }
}

#[test]
fn description_changes_with_the_encoding() {
    let describe = |item: &str| describe_source(&format!("#[derive(Deserialize)] {item}"), 6);
    let released = describe("struct Ping { id: u8 }");
    assert_eq!(released, ["Ping(id: u8)"]);
    assert_eq!(describe("pub struct Ping { /** Text. */ pub id: u8 }"), released);
    assert_eq!(
        describe(r#"struct Ping { id: u8, #[serde(with = "Since::<7>")] age: u8 }"#),
        released
    );
    assert_ne!(
        describe(r#"struct Ping { id: u8, #[serde(with = "Since::<6>")] age: u8 }"#),
        released
    );
    assert_ne!(describe("struct Ping { id: u8, age: u8 }"), released);
    assert_ne!(describe("enum Reply { Yes, No }"), describe("enum Reply { No, Yes }"));
}
