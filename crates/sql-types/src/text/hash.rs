//! `hashtext`, which applications use to derive advisory lock keys: Bob Jenkins' lookup3 with
//! PostgreSQL's initial state and its little-endian treatment of the last block.

const BLOCK_SIZE: usize = 12;

fn mix(state: &mut [u32; 3]) {
    for (step, rotation) in [4, 6, 8, 16, 19, 4].into_iter().enumerate() {
        let (target, next, source) = (step % 3, (step + 1) % 3, (step + 2) % 3);
        state[target] =
            state[target].wrapping_sub(state[source]) ^ state[source].rotate_left(rotation);
        state[source] = state[source].wrapping_add(state[next]);
    }
}

/// Returns `hashtextextended`. Its low half with the seed 0 is `hashtext`.
pub(super) fn hash_text(text: &str, seed: i64) -> i64 {
    let mut state = [0x9e37_79b9u32.wrapping_add(text.len() as u32).wrapping_add(3_923_095); 3];
    if seed != 0 {
        state[0] = state[0].wrapping_add((seed >> 32) as u32);
        state[1] = state[1].wrapping_add(seed as u32);
        mix(&mut state);
    }
    let add_block = |state: &mut [u32; 3], block: &[u8; BLOCK_SIZE]| {
        for (word, bytes) in state.iter_mut().zip(block.as_chunks().0) {
            *word = word.wrapping_add(u32::from_le_bytes(*bytes));
        }
    };
    let (blocks, tail) = text.as_bytes().as_chunks();
    for block in blocks {
        add_block(&mut state, block);
        mix(&mut state);
    }
    // The lowest byte of the last word stays zero.
    let mut last_block = [0; BLOCK_SIZE];
    for (index, byte) in tail.iter().enumerate() {
        last_block[index + index / 8] = *byte;
    }
    add_block(&mut state, &last_block);
    for (step, rotation) in [14, 11, 25, 16, 4, 14, 24].into_iter().enumerate() {
        let (target, source) = ((step + 2) % 3, (step + 1) % 3);
        state[target] =
            (state[target] ^ state[source]).wrapping_sub(state[source].rotate_left(rotation));
    }
    (u64::from(state[1]) << 32 | u64::from(state[2])).cast_signed()
}
