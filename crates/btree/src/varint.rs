//! Big-endian integers of one to nine bytes. The first eight have seven bits each.

const MAX_SIZE: usize = 9;

/// Removes an integer from the start of `bytes`.
#[inline(always)]
pub(crate) fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let (&first, rest) = bytes.split_first()?;
    if first < 0x80 {
        *bytes = rest;
        return Some(first.into());
    }
    let mut value = u64::from(first & 0x7f);
    for index in 1..MAX_SIZE - 1 {
        let byte = *bytes.get(index)?;
        value = value << 7 | u64::from(byte & 0x7f);
        if byte < 0x80 {
            *bytes = &bytes[index + 1..];
            return Some(value);
        }
    }
    value = value << 8 | u64::from(*bytes.get(MAX_SIZE - 1)?);
    *bytes = &bytes[MAX_SIZE..];
    Some(value)
}

#[inline]
pub(crate) fn get_varint_size(value: u64) -> usize {
    ((value | 1).ilog2() as usize / 7 + 1).min(MAX_SIZE)
}

#[inline]
pub(crate) fn put_varint(output: &mut impl Extend<u8>, value: u64) {
    if value < 0x80 {
        return output.extend([value as u8]);
    }
    let size = get_varint_size(value);
    let (leading_bits, last_byte) = match size {
        MAX_SIZE => (value >> 8, value as u8),
        _ => (value >> 7, value as u8 & 0x7f),
    };
    output.extend((0..size - 1).rev().map(|index| (leading_bits >> (7 * index)) as u8 | 0x80));
    output.extend([last_byte]);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trips_at_each_size_boundary() {
        for value in (0..64).flat_map(|bit| [(1 << bit) - 1, 1 << bit]).chain([u64::MAX]) {
            let mut bytes = Vec::new();
            put_varint(&mut bytes, value);
            assert_eq!(bytes.len(), get_varint_size(value));
            assert_eq!(take_varint(&mut &bytes[..]), Some(value));
            assert_eq!(take_varint(&mut &bytes[..bytes.len() - 1]), None);
        }
    }
}
