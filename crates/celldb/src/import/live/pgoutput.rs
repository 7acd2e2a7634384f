//! Decodes version 1 of PostgreSQL's logical replication messages, with values as text.

use anyhow::{Context, bail};
use bytes::Buf;

pub enum Message {
    /// `commit_time` counts microseconds from the start of the year 2000.
    Begin {
        commit_lsn: u64,
        commit_time: i64,
    },
    Commit {
        end_lsn: u64,
    },
    Relation {
        table_id: u32,
        column_names: Vec<String>,
    },
    Change(Change),
    /// A type's name, or the origin of a transaction.
    Other,
}

pub enum Change {
    Insert {
        table_id: u32,
        new_row: Row,
    },
    /// `old_row` is absent if the replica identity is a key that has not changed.
    Update {
        table_id: u32,
        old_row: Option<Row>,
        new_row: Row,
    },
    Delete {
        table_id: u32,
        old_row: Row,
    },
    Truncate {
        table_ids: Vec<u32>,
    },
}

pub type Row = Vec<Field>;

#[derive(Clone, PartialEq)]
pub enum Field {
    Null,
    /// A large value that an update has kept.
    Unchanged,
    Text(String),
}

pub fn decode_message(mut bytes: &[u8]) -> anyhow::Result<Message> {
    let input = &mut bytes;
    Ok(match input.try_get_u8()? {
        b'B' => {
            Message::Begin { commit_lsn: input.try_get_u64()?, commit_time: input.try_get_i64()? }
        }
        b'C' => {
            let (_flags, _commit_lsn) = (input.try_get_u8()?, input.try_get_u64()?);
            Message::Commit { end_lsn: input.try_get_u64()? }
        }
        b'R' => decode_relation(input)?,
        b'Y' | b'O' => Message::Other,
        b'T' => {
            let (table_count, _options) = (input.try_get_u32()?, input.try_get_u8()?);
            let table_ids = (0..table_count).map(|_| input.try_get_u32());
            Message::Change(Change::Truncate { table_ids: table_ids.collect::<Result<_, _>>()? })
        }
        tag @ (b'I' | b'U' | b'D') => {
            let (table_id, row) = (input.try_get_u32()?, decode_row(input)?);
            Message::Change(match tag {
                b'I' => Change::Insert { table_id, new_row: row },
                b'D' => Change::Delete { table_id, old_row: row },
                _ if input.is_empty() => Change::Update { table_id, old_row: None, new_row: row },
                _ => Change::Update { table_id, old_row: Some(row), new_row: decode_row(input)? },
            })
        }
        tag => bail!("unexpected replication message {:?}", char::from(tag)),
    })
}

fn decode_relation(input: &mut &[u8]) -> anyhow::Result<Message> {
    let table_id = input.try_get_u32()?;
    let (_schema, _name, _identity) =
        (decode_name(input)?, decode_name(input)?, input.try_get_u8()?);
    let column_names = (0..input.try_get_u16()?).map(|_| {
        let (_flags, name) = (input.try_get_u8()?, decode_name(input)?);
        let (_type_id, _modifier) = (input.try_get_u32()?, input.try_get_i32()?);
        anyhow::Ok(name)
    });
    Ok(Message::Relation { table_id, column_names: column_names.collect::<Result<_, _>>()? })
}

fn decode_row(input: &mut &[u8]) -> anyhow::Result<Row> {
    let (_kind, field_count) = (input.try_get_u8()?, input.try_get_u16()?);
    let decode_field = |_| match input.try_get_u8()? {
        b'n' => Ok(Field::Null),
        b'u' => Ok(Field::Unchanged),
        b't' => {
            let length = input.try_get_u32()? as usize;
            decode_text(input, length).map(Field::Text)
        }
        tag => bail!("unexpected kind of replicated value {:?}", char::from(tag)),
    };
    (0..field_count).map(decode_field).collect()
}

fn decode_name(input: &mut &[u8]) -> anyhow::Result<String> {
    let name = decode_text(input, input.iter().take_while(|&&byte| byte != 0).count())?;
    input.try_get_u8()?;
    Ok(name)
}

fn decode_text(input: &mut &[u8], length: usize) -> anyhow::Result<String> {
    let bytes = input.split_off(..length).context("a replication message is truncated")?;
    Ok(str::from_utf8(bytes).context("a replicated value is not UTF-8")?.to_owned())
}
