//! PostgreSQL's hash of a partition key. A dump lists the rows of each partition, so it must be the
//! same. The function is Bob Jenkins's lookup3, with a 64-bit seed and result.

use celldb_sql_types::{SqlError, SqlResult, Type, Value, write_binary};

const SEED: u64 = 0x7a5b_2236_7996_dcfd;

pub fn is_hashable(data_type: Type) -> bool {
    use Type::*;
    matches!(data_type, Bool | Int2 | Int4 | Int8 | Oid | Numeric | Float4 | Float8)
        || matches!(data_type, Text | Varchar | Bpchar | Name | Bytea | Uuid)
        || matches!(data_type, Date | Time | Timestamp | Timestamptz)
}

pub(super) fn hash_key(key: &[Value], types: &[Type]) -> SqlResult<u64> {
    let mut pairs = key.iter().zip(types).filter(|(value, _)| !value.is_null());
    pairs.try_fold(0_u64, |hash, (value, &data_type)| {
        let terms = [hash_part(value, data_type)?, 0x49a0_f4dd_15e5_a8e3, hash << 54, hash >> 7];
        Ok(hash ^ terms.into_iter().fold(0, u64::wrapping_add))
    })
}

fn hash_part(value: &Value, data_type: Type) -> SqlResult<u64> {
    Ok(match value {
        Value::Bool(boolean) => hash_integer((*boolean).into()),
        Value::Int(integer) | Value::Time(integer) => hash_integer(*integer),
        Value::Date(date) => hash_integer(date.0.into()),
        Value::Timestamp(time) | Value::Timestamptz(time) => hash_integer(time.0),
        Value::Float4(float) => hash_float((*float).into()),
        Value::Float8(float) => hash_float(*float),
        Value::Numeric(_) => hash_numeric(value)?,
        Value::Text(text) if data_type == Type::Bpchar => {
            hash_bytes(text.trim_end_matches(' ').as_bytes())
        }
        Value::Text(text) => hash_bytes(text.as_bytes()),
        Value::Bytea(bytes) => hash_bytes(bytes),
        Value::Uuid(bytes) => hash_bytes(bytes),
        _ => return Err(SqlError::internal(format!("type {data_type} has no partition hash"))),
    })
}

/// An integer that fits 32 bits has the same hash in each width.
fn hash_integer(integer: i64) -> u64 {
    let high_half = (integer >> 32) as u32;
    hash_bytes(&(integer as u32 ^ if integer < 0 { !high_half } else { high_half }).to_le_bytes())
}

fn hash_float(float: f64) -> u64 {
    if float == 0.0 {
        return SEED;
    }
    hash_bytes(&if float.is_nan() { f64::NAN } else { float }.to_le_bytes())
}

/// Hashes the significant digits in base 10,000 and their weight, as the wire format has them.
fn hash_numeric(value: &Value) -> SqlResult<u64> {
    const SPECIAL_SIGN_BITS: u16 = 0x8000;
    let mut bytes = Vec::new();
    write_binary(value, Type::Numeric, &mut bytes)?;
    let words = Vec::from_iter(bytes.as_chunks().0.iter().map(|&word| u16::from_be_bytes(word)));
    let [_, weight, sign, _, digits @ ..] = &words[..] else {
        return Err(SqlError::internal("the binary form of a numeric has no header"));
    };
    if sign & SPECIAL_SIGN_BITS != 0 {
        return Ok(SEED);
    }
    let is_significant = |digit: &u16| *digit != 0;
    let first = digits.iter().position(is_significant);
    let Some((first, last)) = first.zip(digits.iter().rposition(is_significant)) else {
        return Ok(SEED - 1);
    };
    let bytes = Vec::from_iter(digits[first..=last].iter().flat_map(|digit| digit.to_le_bytes()));
    Ok(hash_bytes(&bytes) ^ (i64::from(*weight as i16) - first as i64) as u64)
}

fn hash_bytes(bytes: &[u8]) -> u64 {
    let mut state = [(0x9e37_79b9_u32 + 3_923_095).wrapping_add(bytes.len() as u32); 3];
    add_words(&mut state, [(SEED >> 32) as u32, SEED as u32, 0]);
    mix_state(&mut state);
    let (blocks, rest) = bytes.as_chunks();
    for block in blocks {
        add_words(&mut state, read_words(block));
        mix_state(&mut state);
    }
    let mut last_block = [0; 12];
    last_block[..rest.len()].copy_from_slice(rest);
    let [first, second, third] = read_words(&last_block);
    add_words(&mut state, [first, second, third << 8]);
    for (step, rotation) in [14, 11, 25, 16, 4, 14, 24].into_iter().enumerate() {
        let (target, source) = ((step + 2) % 3, state[(step + 1) % 3]);
        state[target] = (state[target] ^ source).wrapping_sub(source.rotate_left(rotation));
    }
    (u64::from(state[1]) << 32) | u64::from(state[2])
}

fn read_words(block: &[u8; 12]) -> [u32; 3] {
    std::array::from_fn(|index| u32::from_le_bytes(block.as_chunks().0[index]))
}

fn add_words(state: &mut [u32; 3], words: [u32; 3]) {
    state.iter_mut().zip(words).for_each(|(sum, word)| *sum = sum.wrapping_add(word));
}

fn mix_state(state: &mut [u32; 3]) {
    for (step, rotation) in [4, 6, 8, 16, 19, 4].into_iter().enumerate() {
        let [target, next, source] = [step, step + 1, step + 2].map(|index| index % 3);
        state[target] =
            state[target].wrapping_sub(state[source]) ^ state[source].rotate_left(rotation);
        state[source] = state[source].wrapping_add(state[next]);
    }
}
