//! The server side of SCRAM-SHA-256 (RFC 5802 and RFC 7677).
//!
//! With channel binding, the password authenticates the server's certificate, so a client needs no
//! file for that.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use celldb_protocol::map::ScramVerifier;
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use ring::{digest, hmac};
use subtle::ConstantTimeEq;

const MECHANISM: &str = "SCRAM-SHA-256";
const BINDING_MECHANISM: &str = "SCRAM-SHA-256-PLUS";

/// The outcome of the negotiation of channel binding.
#[derive(Clone, Copy)]
pub enum ChannelBinding<'a> {
    NotOffered,
    Declined,
    Selected(&'a [u8]),
}

pub fn list_mechanisms(can_bind: bool) -> &'static [&'static str] {
    if can_bind { &[BINDING_MECHANISM, MECHANISM] } else { &[MECHANISM] }
}

/// Applies the client's choice of `mechanism` to a connection that has the binding `data`.
pub fn select_binding<'a>(
    mechanism: &str,
    data: Option<&'a [u8]>,
) -> SqlResult<ChannelBinding<'a>> {
    match (mechanism, data) {
        (MECHANISM, None) => Ok(ChannelBinding::NotOffered),
        (MECHANISM, Some(_)) => Ok(ChannelBinding::Declined),
        (BINDING_MECHANISM, Some(data)) => Ok(ChannelBinding::Selected(data)),
        _ => Err(sql_error!(PROTOCOL_VIOLATION, "client selected an invalid SASL mechanism")),
    }
}

/// An exchange after the client's first message.
pub struct ScramExchange {
    /// The start that the client's final message must have.
    expected_prefix: String,
    client_first_bare: String,
    server_first: String,
}

impl ScramExchange {
    /// Sends the salt and the iteration count of `verifier`.
    pub fn new(
        verifier: &ScramVerifier,
        client_first: &str,
        binding: ChannelBinding<'_>,
        server_nonce: &str,
    ) -> SqlResult<Self> {
        let (headers, binding_data): (&[&str], &[u8]) = match binding {
            ChannelBinding::NotOffered => (&["n,,", "y,,"], &[]),
            // "y" would mean that the client has not received the offer.
            ChannelBinding::Declined => (&["n,,"], &[]),
            ChannelBinding::Selected(data) => (&["p=tls-server-end-point,,"], data),
        };
        let (header, client_first_bare) = (headers.iter())
            .find_map(|header| Some((header, client_first.strip_prefix(header)?)))
            .ok_or_else(|| create_format_error(&format!("expected a header in {headers:?}")))?;
        let binding = BASE64_STANDARD.encode([header.as_bytes(), binding_data].concat());
        let client_nonce =
            client_first_bare.split(',').nth(1).and_then(|field| field.strip_prefix("r="));
        let client_nonce = client_nonce.ok_or_else(|| create_format_error("expected a nonce"))?;
        let nonce = format!("{client_nonce}{server_nonce}");
        let salt = BASE64_STANDARD.encode(verifier.salt);
        Ok(Self {
            expected_prefix: format!("c={binding},r={nonce},"),
            client_first_bare: client_first_bare.to_owned(),
            server_first: format!("r={nonce},s={salt},i={}", verifier.iteration_count),
        })
    }

    pub fn get_server_first(&self) -> &str {
        &self.server_first
    }

    /// Returns the server's final message, or `None` if the password is wrong.
    pub fn verify_proof(
        &self,
        verifier: &ScramVerifier,
        client_final: &str,
    ) -> SqlResult<Option<String>> {
        if !client_final.starts_with(&self.expected_prefix) {
            return Err(create_format_error("the channel binding or the nonce does not match"));
        }
        let (without_proof, proof) = client_final
            .rsplit_once(",p=")
            .ok_or_else(|| create_format_error("expected a proof"))?;
        let proof = BASE64_STANDARD.decode(proof).ok().and_then(|proof| proof.try_into().ok());
        let mut client_key: [u8; 32] =
            proof.ok_or_else(|| create_format_error("expected a proof of 32 bytes"))?;

        let message = format!("{},{},{without_proof}", self.client_first_bare, self.server_first);
        let sign = |key| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message.as_bytes());
        let client_signature = sign(&verifier.stored_key);
        client_key.iter_mut().zip(client_signature.as_ref()).for_each(|(byte, mask)| *byte ^= mask);
        let stored_key = digest::digest(&digest::SHA256, &client_key);
        let is_valid: bool = stored_key.as_ref().ct_eq(&verifier.stored_key).into();
        Ok(is_valid.then(|| format!("v={}", BASE64_STANDARD.encode(sign(&verifier.server_key)))))
    }
}

pub fn generate_nonce() -> String {
    BASE64_STANDARD.encode(rand::random::<[u8; 18]>())
}

fn create_format_error(detail: &str) -> SqlError {
    sql_error!(PROTOCOL_VIOLATION, "malformed SCRAM message: {detail}")
}

#[cfg(test)]
mod tests {
    use celldb_sql_types::SqlState;
    use rand::{Rng, SeedableRng};
    use ring::pbkdf2;

    use super::*;

    // The example exchange of RFC 7677, section 3.
    const CLIENT_FIRST: &str = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
    const SERVER_NONCE: &str = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
    const CLIENT_FINAL: &str = "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,\
        p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";

    fn create_verifier(password: &str) -> ScramVerifier {
        let salt = BASE64_STANDARD.decode("W22ZaJ0SNY7soEsUEjb6gQ==").unwrap();
        let mut key = [0; 32];
        let iterations = 4096.try_into().unwrap();
        pbkdf2::derive(
            pbkdf2::PBKDF2_HMAC_SHA256,
            iterations,
            &salt,
            password.as_bytes(),
            &mut key,
        );
        let sign =
            |text: &str| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), text.as_bytes());
        let stored_key = digest::digest(&digest::SHA256, sign("Client Key").as_ref());
        ScramVerifier {
            iteration_count: 4096,
            salt: salt.try_into().unwrap(),
            stored_key: stored_key.as_ref().try_into().unwrap(),
            server_key: sign("Server Key").as_ref().try_into().unwrap(),
        }
    }

    fn run_exchange(verifier: &ScramVerifier, nonce: &str) -> SqlResult<Option<String>> {
        ScramExchange::new(verifier, CLIENT_FIRST, ChannelBinding::NotOffered, nonce)?
            .verify_proof(verifier, CLIENT_FINAL)
    }

    #[test]
    fn accepts_only_the_right_password_and_nonce() {
        let verifier = create_verifier("pencil");
        let expected = "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=".to_owned();
        assert_eq!(run_exchange(&verifier, SERVER_NONCE), Ok(Some(expected)));
        assert_eq!(run_exchange(&create_verifier("pen"), SERVER_NONCE), Ok(None));
        assert_eq!(
            run_exchange(&verifier, "other").unwrap_err().state,
            SqlState::PROTOCOL_VIOLATION
        );
    }

    #[test]
    fn rejects_other_certificate_and_removed_offer() {
        let verifier = create_verifier("pencil");
        let start = |header: &str, binding| {
            ScramExchange::new(
                &verifier,
                &CLIENT_FIRST.replace("n,,", header),
                binding,
                SERVER_NONCE,
            )
        };
        assert!(start("y,,", ChannelBinding::NotOffered).is_ok());
        assert!(start("y,,", ChannelBinding::Declined).is_err());
        assert!(start("n,,", ChannelBinding::Selected(b"own")).is_err());
        let header = "p=tls-server-end-point,,";
        let exchange = start(header, ChannelBinding::Selected(b"own")).unwrap();
        for (data, is_accepted) in [("own", true), ("other", false)] {
            let binding = BASE64_STANDARD.encode(format!("{header}{data}"));
            let result = exchange.verify_proof(&verifier, &CLIENT_FINAL.replace("biws", &binding));
            assert_eq!(result.is_ok(), is_accepted, "{data}");
        }
    }

    #[test]
    fn rejects_every_mutated_exchange() {
        let verifier = create_verifier("pencil");
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let mut messages = [CLIENT_FIRST.to_owned(), CLIENT_FINAL.to_owned()];
            let message = &mut messages[random.random_range(0..2)];
            let index = random.random_range(0..message.len());
            match random.random_range(0..3) {
                0 => message.truncate(index),
                1 => message.insert(index, ','),
                _ => message.insert(index, random.random()),
            }
            let result = ScramExchange::new(
                &verifier,
                &messages[0],
                ChannelBinding::NotOffered,
                SERVER_NONCE,
            )
            .and_then(|exchange| exchange.verify_proof(&verifier, &messages[1]));
            assert!(!matches!(result, Ok(Some(_))), "accepted {messages:?}");
        }
    }
}
