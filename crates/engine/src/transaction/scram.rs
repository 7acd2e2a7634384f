//! Derives the SCRAM-SHA-256 verifier of a role's password.

use std::num::NonZeroU32;

use celldb_protocol::map::ScramVerifier;
use ring::{digest, hmac, pbkdf2};
use stringprep::tables;
use unicode_normalization::UnicodeNormalization;

const ITERATION_COUNT: NonZeroU32 = NonZeroU32::new(4096).unwrap();

/// Follows RFC 5802, section 3.
pub fn compute_verifier(password: &str, salt: [u8; 16]) -> ScramVerifier {
    let normalized_password = normalize_password(password);
    let secret = normalized_password.as_deref().unwrap_or(password).as_bytes();
    let mut salted_password = [0; 32];
    let algorithm = pbkdf2::PBKDF2_HMAC_SHA256;
    pbkdf2::derive(algorithm, ITERATION_COUNT, &salt, secret, &mut salted_password);
    let key = hmac::Key::new(hmac::HMAC_SHA256, &salted_password);
    let to_array = |hash: &[u8]| hash.try_into().expect("SHA-256 yields 32 bytes");
    let client_key = hmac::sign(&key, b"Client Key");
    ScramVerifier {
        iteration_count: ITERATION_COUNT.get(),
        salt,
        stored_key: to_array(digest::digest(&digest::SHA256, client_key.as_ref()).as_ref()),
        server_key: to_array(hmac::sign(&key, b"Server Key").as_ref()),
    }
}

/// Applies SASLprep (RFC 4013), or returns `None` if that prohibits `password`. Unlike the RFC,
/// libpq checks the characters before it normalizes them, and the server must derive the same key.
fn normalize_password(password: &str) -> Option<String> {
    let map_character = |character| match tables::non_ascii_space_character(character) {
        true => Some(' '),
        false => (!tables::commonly_mapped_to_nothing(character)).then_some(character),
    };
    let mapped = String::from_iter(password.chars().filter_map(map_character));
    let has_valid_direction = !mapped.contains(tables::bidi_r_or_al)
        || (!mapped.contains(tables::bidi_l)
            && mapped.starts_with(tables::bidi_r_or_al)
            && mapped.ends_with(tables::bidi_r_or_al));
    (!mapped.is_empty() && has_valid_direction && !mapped.contains(is_prohibited))
        .then(|| mapped.nfkc().collect())
}

fn is_prohibited(character: char) -> bool {
    let predicates = [
        tables::ascii_control_character,
        tables::non_ascii_control_character,
        tables::private_use,
        tables::non_character_code_point,
        tables::inappropriate_for_plain_text,
        tables::inappropriate_for_canonical_representation,
        tables::change_display_properties_or_deprecated,
        tables::tagging_character,
        tables::unassigned_code_point,
    ];
    predicates.iter().any(|is_in_table| is_in_table(character))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn password_is_checked_before_normalization() {
        for (password, expected) in [
            ("pass\u{a0}wo\u{ad}rd", Some("pass word")),
            ("\u{2168}", Some("IX")),
            ("pass\u{2150}word", None),
            ("pass\u{1d2c}word", None),
            ("pass\u{340}word", None),
            ("\u{ad}", None),
            ("\u{627}1", None),
            ("\u{fb1d}", Some("\u{5d9}\u{5b4}")),
        ] {
            assert_eq!(normalize_password(password).as_deref(), expected, "{password:?}");
        }
    }
}
