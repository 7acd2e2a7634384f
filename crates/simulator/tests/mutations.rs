//! `mutations/run.py` is too slow for CI, so only this test notices a rule that no longer applies.

use std::fs;
use std::path::Path;

fn remove_whitespace(text: &str) -> String {
    text.split_whitespace().collect()
}

#[test]
fn each_mutation_pattern_matches_once() {
    let crate_directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let text = fs::read_to_string(crate_directory.join("mutations/rules.toml")).unwrap();
    let rules: toml::Table = text.parse().unwrap();
    let stale_names = Vec::from_iter(rules["rule"].as_array().unwrap().iter().filter_map(|rule| {
        let [name, file, pattern] = ["name", "file", "old"].map(|key| rule[key].as_str().unwrap());
        let source = fs::read_to_string(crate_directory.join("..").join(file)).unwrap_or_default();
        (remove_whitespace(&source).matches(&remove_whitespace(pattern)).count() != 1)
            .then_some(name)
    }));
    assert!(stale_names.is_empty(), "update `old` in mutations/rules.toml for {stale_names:#?}");
}
