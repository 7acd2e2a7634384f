//! Version 1 of the messages of `pgoutput`, PostgreSQL's logical replication format.

use celldb_sql_types::{SqlResult, decode_utf8, sql_error};

use crate::Reader;

/// Times count microseconds from the start of the year 2000.
#[derive(Clone, Debug, PartialEq)]
pub enum Message {
    Begin { commit_lsn: u64, commit_time: i64, transaction_id: u32 },
    Commit { commit_lsn: u64, end_lsn: u64, commit_time: i64 },
    Relation(Relation),
    Type { type_id: u32, schema_name: String, name: String },
    Origin { commit_lsn: u64, name: String },
    Change(Change),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Relation {
    pub table_id: u32,
    pub schema_name: String,
    pub name: String,
    /// The value of `pg_class.relreplident`.
    pub identity: u8,
    pub columns: Vec<Column>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Column {
    pub is_key: bool,
    pub name: String,
    pub type_id: u32,
    pub type_modifier: i32,
}

/// Unless `has_full_identity`, an old row has null in the columns outside the replica identity.
#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    Insert {
        table_id: u32,
        new_row: Row,
    },
    /// `old_row` is absent if the replica identity is a key that has not changed.
    Update {
        table_id: u32,
        has_full_identity: bool,
        old_row: Option<Row>,
        new_row: Row,
    },
    Delete {
        table_id: u32,
        has_full_identity: bool,
        old_row: Row,
    },
    Truncate {
        table_ids: Vec<u32>,
        is_cascade: bool,
        restarts_identity: bool,
    },
}

pub type Row = Vec<Field>;

#[derive(Clone, Debug, PartialEq)]
pub enum Field {
    Null,
    /// A large value that an update has kept.
    Unchanged,
    Text(String),
    Binary(Vec<u8>),
}

impl Message {
    pub fn encode(&self) -> Vec<u8> {
        let mut output = Writer::default();
        match self {
            Self::Begin { commit_lsn, commit_time, transaction_id } => {
                output.write(b"B").write(commit_lsn.to_be_bytes());
                output.write(commit_time.to_be_bytes()).write(transaction_id.to_be_bytes());
            }
            Self::Commit { commit_lsn, end_lsn, commit_time } => {
                output.write(b"C\0").write(commit_lsn.to_be_bytes());
                output.write(end_lsn.to_be_bytes()).write(commit_time.to_be_bytes());
            }
            Self::Relation(Relation { table_id, schema_name, name, identity, columns }) => {
                output.write(b"R").write(table_id.to_be_bytes()).write_string(schema_name);
                output.write_string(name).write([*identity]);
                output.write((columns.len() as u16).to_be_bytes());
                for Column { is_key, name, type_id, type_modifier } in columns {
                    output.write([u8::from(*is_key)]).write_string(name);
                    output.write(type_id.to_be_bytes()).write(type_modifier.to_be_bytes());
                }
            }
            Self::Type { type_id, schema_name, name } => {
                output.write(b"Y").write(type_id.to_be_bytes());
                output.write_string(schema_name).write_string(name);
            }
            Self::Origin { commit_lsn, name } => {
                output.write(b"O").write(commit_lsn.to_be_bytes()).write_string(name);
            }
            Self::Change(change) => output.write_change(change),
        }
        output.0
    }

    pub fn decode(bytes: &[u8]) -> SqlResult<Self> {
        let reader = &mut Reader::new(bytes);
        Ok(match reader.read_u8()? {
            b'B' => Self::Begin {
                commit_lsn: reader.read_u64()?,
                commit_time: reader.read_u64()?.cast_signed(),
                transaction_id: read_id(reader)?,
            },
            b'C' => {
                let (_flags, commit_lsn) = (reader.read_u8()?, reader.read_u64()?);
                let (end_lsn, commit_time) = (reader.read_u64()?, reader.read_u64()?.cast_signed());
                Self::Commit { commit_lsn, end_lsn, commit_time }
            }
            b'R' => Self::Relation(read_relation(reader)?),
            b'Y' => Self::Type {
                type_id: read_id(reader)?,
                schema_name: reader.read_string()?.to_owned(),
                name: reader.read_string()?.to_owned(),
            },
            b'O' => Self::Origin {
                commit_lsn: reader.read_u64()?,
                name: reader.read_string()?.to_owned(),
            },
            b'T' => {
                let (table_count, options) = (read_id(reader)?, reader.read_u8()?);
                Self::Change(Change::Truncate {
                    table_ids: (0..table_count)
                        .map(|_| read_id(reader))
                        .collect::<SqlResult<_>>()?,
                    is_cascade: options & 1 != 0,
                    restarts_identity: options & 2 != 0,
                })
            }
            tag @ (b'I' | b'U' | b'D') => {
                let (table_id, (kind, row)) = (read_id(reader)?, read_row(reader)?);
                let has_full_identity = kind == b'O';
                Self::Change(match (tag, kind) {
                    (b'I', _) => Change::Insert { table_id, new_row: row },
                    (b'D', _) => Change::Delete { table_id, has_full_identity, old_row: row },
                    (_, b'N') => {
                        Change::Update { table_id, has_full_identity, old_row: None, new_row: row }
                    }
                    _ => Change::Update {
                        table_id,
                        has_full_identity,
                        old_row: Some(row),
                        new_row: read_row(reader)?.1,
                    },
                })
            }
            tag => {
                return Err(sql_error!(
                    PROTOCOL_VIOLATION,
                    "invalid replication message type {tag}"
                ));
            }
        })
    }
}

#[derive(Default)]
struct Writer(Vec<u8>);

impl Writer {
    fn write(&mut self, bytes: impl AsRef<[u8]>) -> &mut Self {
        self.0.extend_from_slice(bytes.as_ref());
        self
    }

    fn write_string(&mut self, text: &str) -> &mut Self {
        self.write(text).write([0])
    }

    fn write_change(&mut self, change: &Change) {
        let get_old_kind = |has_full_identity| if has_full_identity { b'O' } else { b'K' };
        match change {
            Change::Insert { table_id, new_row } => {
                self.write(b"I").write(table_id.to_be_bytes()).write_row(b'N', new_row)
            }
            Change::Update { table_id, has_full_identity, old_row, new_row } => {
                self.write(b"U").write(table_id.to_be_bytes());
                old_row
                    .iter()
                    .for_each(|row| self.write_row(get_old_kind(*has_full_identity), row));
                self.write_row(b'N', new_row)
            }
            Change::Delete { table_id, has_full_identity, old_row } => {
                self.write(b"D").write(table_id.to_be_bytes());
                self.write_row(get_old_kind(*has_full_identity), old_row)
            }
            Change::Truncate { table_ids, is_cascade, restarts_identity } => {
                self.write(b"T").write((table_ids.len() as u32).to_be_bytes());
                self.write([u8::from(*is_cascade) | u8::from(*restarts_identity) << 1]);
                self.0.extend(table_ids.iter().flat_map(|id| id.to_be_bytes()));
            }
        }
    }

    fn write_row(&mut self, kind: u8, row: &Row) {
        self.write([kind]).write((row.len() as u16).to_be_bytes());
        for field in row {
            match field {
                Field::Null => self.write(b"n"),
                Field::Unchanged => self.write(b"u"),
                Field::Text(text) => {
                    self.write(b"t").write((text.len() as u32).to_be_bytes()).write(text)
                }
                Field::Binary(bytes) => {
                    self.write(b"b").write((bytes.len() as u32).to_be_bytes()).write(bytes)
                }
            };
        }
    }
}

fn read_id(reader: &mut Reader) -> SqlResult<u32> {
    reader.read_i32().map(i32::cast_unsigned)
}

fn read_relation(reader: &mut Reader) -> SqlResult<Relation> {
    let (table_id, schema_name) = (read_id(reader)?, reader.read_string()?.to_owned());
    let (name, identity) = (reader.read_string()?.to_owned(), reader.read_u8()?);
    let columns = (0..reader.read_u16()?).map(|_| {
        Ok(Column {
            is_key: reader.read_u8()? & 1 != 0,
            name: reader.read_string()?.to_owned(),
            type_id: read_id(reader)?,
            type_modifier: reader.read_i32()?,
        })
    });
    Ok(Relation {
        table_id,
        schema_name,
        name,
        identity,
        columns: columns.collect::<SqlResult<_>>()?,
    })
}

/// Also returns the byte that says whether the row is a key, an old row or a new one.
fn read_row(reader: &mut Reader) -> SqlResult<(u8, Row)> {
    let (kind, field_count) = (reader.read_u8()?, reader.read_u16()?);
    let read_field = |_| match reader.read_u8()? {
        b'n' => Ok(Field::Null),
        b'u' => Ok(Field::Unchanged),
        tag @ (b't' | b'b') => {
            let length = read_id(reader)? as usize;
            let bytes = reader.read_bytes(length)?;
            Ok(if tag == b't' {
                Field::Text(decode_utf8(bytes)?.into())
            } else {
                Field::Binary(bytes.into())
            })
        }
        tag => Err(sql_error!(PROTOCOL_VIOLATION, "invalid kind {tag} of a replicated value")),
    };
    Ok((kind, (0..field_count).map(read_field).collect::<SqlResult<_>>()?))
}
