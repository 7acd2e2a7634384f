//! Exact cases and seeded fuzz tests for the decoders.

use celldb_postgres_wire::backend::write_message;
use celldb_postgres_wire::frontend::{FrontendMessage, SYNC_MESSAGE};
use celldb_postgres_wire::startup::{Startup, StartupPacket};
use celldb_postgres_wire::{Format, Frame, RequestScanner, split_frame};
use celldb_sql_types::SqlState;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const BIND_BODY: &[u8] = b"p\0s\0\0\x02\0\0\0\x01\0\x02\0\0\0\x02ab\xff\xff\xff\xff\0\x01\0\x01";
const VALID_MESSAGES: &[(u8, &[u8])] = &[
    (b'Q', b"SELECT 1\0"),
    (b'P', b"s\0SELECT $1\0\0\x01\0\0\0\x17"),
    (b'B', BIND_BODY),
    (b'D', b"Ss\0"),
    (b'E', b"p\0\0\0\0\x05"),
    (b'C', b"Pp\0"),
    (b'S', b""),
    (b'H', b""),
    (b'd', b"1\t2\n"),
    (b'c', b""),
    (b'f', b"reason\0"),
];

fn encode_message(tag: u8, body: &[u8]) -> Vec<u8> {
    let mut output = Vec::new();
    write_message(&mut output, tag, |output| output.extend_from_slice(body));
    output
}

fn encode_startup(parameters: &[u8]) -> Vec<u8> {
    [&(parameters.len() as u32 + 8).to_be_bytes()[..], &[0, 3, 0, 0], parameters].concat()
}

fn mutate_bytes(bytes: &mut Vec<u8>, random: &mut StdRng) {
    for _ in 0..random.random_range(1..4) {
        let index = random.random_range(0..=bytes.len());
        let byte = *[0, 1, 0x7f, 0x80, 0xff, random.random()].choose(random).unwrap();
        match random.random_range(0..4) {
            0 => bytes.truncate(index),
            1 => bytes.insert(index, byte),
            _ => bytes.iter_mut().skip(index).take(1).for_each(|target| *target = byte),
        }
    }
}

#[test]
fn decodes_bind() {
    let message = FrontendMessage::decode(Frame { tag: b'B', body: BIND_BODY });
    let Ok(FrontendMessage::Bind(bind)) = message else { panic!("unexpected {message:?}") };
    assert_eq!((bind.portal, bind.statement), ("p", "s"));
    assert_eq!(bind.list_values().collect::<Vec<_>>(), [Some(&b"ab"[..]), None]);
    assert_eq!(bind.parameter_formats.get_format(0), Format::Text);
    assert_eq!(bind.parameter_formats.get_format(1), Format::Binary);
    assert_eq!(bind.result_formats.get_format(7), Format::Binary);
}

#[test]
fn decodes_startup_options() {
    let packet = encode_startup(b"user\0u\0TimeZone\0UTC\0options\0-c a=1 --b-c=x\\ y -cd=\0\0");
    let settings = [("a", "1"), ("b_c", "x y"), ("d", ""), ("timezone", "UTC")];
    let expected = Startup {
        user: "u".to_owned(),
        database: "u".to_owned(),
        settings: settings.map(|(name, value)| (name.to_owned(), value.to_owned())).into(),
        ..Startup::default()
    };
    let expected = Some((StartupPacket::Startup(expected), packet.len()));
    assert_eq!(StartupPacket::decode(&packet), Ok(expected));
}

#[test]
fn rejects_invalid_lengths_before_the_body_arrives() {
    let get_state = |header| split_frame(header).unwrap_err().state;
    assert_eq!(get_state(b"Q\x04\0\0\x01"), SqlState::PROGRAM_LIMIT_EXCEEDED);
    assert_eq!(get_state(b"Q\0\0\0\x03"), SqlState::PROTOCOL_VIOLATION);
    assert_eq!(StartupPacket::decode(b"GET ").unwrap_err().state, SqlState::PROTOCOL_VIOLATION);
}

#[test]
fn ends_a_request_at_its_last_sync() {
    let bind = encode_message(b'B', BIND_BODY);
    let input = [&bind, SYNC_MESSAGE, &bind, SYNC_MESSAGE, &bind].concat();
    let mut scanner = RequestScanner::default();
    assert_eq!(scanner.take_request(&input), Ok(Some(input.len() - bind.len())));
    assert_eq!(scanner.take_request(&bind), Ok(None));
    assert_eq!(scanner.take_request(&[&bind, &b"X\0\0\0\x04"[..]].concat()), Ok(None));
    assert!(scanner.is_terminated());
}

#[test]
fn request_of_a_stream_includes_no_later_sql() {
    for (tags, expected_count) in [("ddcQ", 3), ("dQQ", 1), ("cdQ", 1), ("fQ", 1), ("SQ", 1)] {
        let input = Vec::from_iter(tags.bytes().flat_map(|tag| encode_message(tag, b"")));
        let mut scanner = RequestScanner::default();
        scanner.is_streaming = true;
        let length = expected_count * SYNC_MESSAGE.len();
        assert_eq!(scanner.take_request(&input), Ok(Some(length)), "{tags}");
        scanner.is_streaming = false;
        assert_eq!(
            scanner.take_request(&input[length..]),
            Ok(Some(input.len() - length)),
            "{tags}"
        );
    }
}

#[test]
fn reports_an_invalid_message_after_earlier_requests() {
    let (mut scanner, invalid) = (RequestScanner::default(), b"?\0\0\0\x04");
    assert_eq!(scanner.take_request(&[SYNC_MESSAGE, invalid].concat()), Ok(Some(5)));
    assert_eq!(scanner.take_request(invalid).unwrap_err().state, SqlState::PROTOCOL_VIOLATION);
}

#[test]
fn scanner_preserves_the_stream_under_any_fragmentation() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..300 {
        let mut stream = Vec::new();
        for _ in 0..random.random_range(0..40) {
            let (tag, body) = VALID_MESSAGES.choose(&mut random).unwrap();
            stream.extend(encode_message(*tag, body));
        }
        stream.extend(SYNC_MESSAGE);
        let (mut scanner, mut buffer, mut output) = (RequestScanner::default(), vec![], vec![]);
        for fragment in stream.chunks(random.random_range(1..50)) {
            buffer.extend_from_slice(fragment);
            while let Some(length) = scanner.take_request(&buffer).unwrap() {
                let mut request = &buffer[..length];
                while !request.is_empty() {
                    let frame =
                        split_frame(request).unwrap().expect("requests hold whole messages");
                    FrontendMessage::decode(frame).unwrap();
                    request = &request[frame.get_encoded_length()..];
                }
                output.extend(buffer.drain(..length));
            }
        }
        assert_eq!(output, stream);
    }
}

#[test]
fn mutated_input_never_panics() {
    let mut random = StdRng::seed_from_u64(2);
    for _ in 0..200_000 {
        let (tag, body) = VALID_MESSAGES.choose(&mut random).unwrap();
        let mut body = body.to_vec();
        mutate_bytes(&mut body, &mut random);
        if let Ok(FrontendMessage::Bind(bind)) =
            FrontendMessage::decode(Frame { tag: *tag, body: &body })
        {
            assert_eq!(bind.list_values().count(), bind.parameter_count);
        }
        let mut stream = encode_message(*tag, &body);
        mutate_bytes(&mut stream, &mut random);
        if let Ok(Some(length)) = RequestScanner::default().take_request(&stream) {
            assert!(length <= stream.len());
        }
        let mut packet = encode_startup(b"user\0u\0options\0-c a=1\\\0_pq_.x\0y\0\0");
        mutate_bytes(&mut packet, &mut random);
        if let Ok(Some((_, length))) = StartupPacket::decode(&packet) {
            assert!(length <= packet.len());
        }
    }
}

#[test]
fn a_full_request_ends_with_its_statement() {
    let create_input = |tags: &str, large_length: usize| {
        let mut input = Vec::new();
        for (index, tag) in tags.bytes().enumerate() {
            let length = if index == 1 { large_length } else { 0 };
            celldb_postgres_wire::backend::write_message(&mut input, tag, |body| {
                body.extend(vec![0; length])
            });
        }
        input
    };
    let (full_length, max_length) = (300_000, 8 << 20);
    let cases = [
        (full_length, "PBDESB", Some("PBDES")),
        (full_length, "PBEBESBES", Some("PBEBES")),
        (full_length, "SBEBES", Some("S")),
        (full_length, "PBBB", None),
        (full_length, "ddd", Some("dd")),
        (max_length, "PBDESB", Some("PBDES")),
        (max_length, "PBEBES", Some("PBE")),
        (max_length, "PBBB", Some("PB")),
        (max_length, "PB", None),
    ];
    for (large_length, tags, expected) in cases {
        let create_input = |tags| create_input(tags, large_length);
        let length = RequestScanner::default().take_request(&create_input(tags)).unwrap();
        assert_eq!(length, expected.map(|tags| create_input(tags).len()), "{tags}");
    }
}

#[test]
fn copy_done_waits_for_the_sync_of_an_extended_copy() {
    for (tags, expected) in [("Qdc", ["Q", "d", "c"]), ("PBESdcS", ["PBES", "d", "cS"])] {
        let (mut scanner, mut input, mut requests) = (RequestScanner::default(), vec![], vec![]);
        for tag in tags.bytes() {
            celldb_postgres_wire::backend::write_message(&mut input, tag, |_| {});
            if let Some(length) = scanner.take_request(&input).unwrap() {
                requests.push(String::from_iter(input.drain(..length).step_by(5).map(char::from)));
            }
        }
        assert_eq!(requests, expected);
    }
}
