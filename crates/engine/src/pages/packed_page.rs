//! Pages without their free space. Roots, last leaves and small tables are mostly zeros.

use std::sync::Arc;

use celldb_protocol::{PAGE_SIZE, Page};

use super::buffer::create_page;

const BLOCK_SIZE: usize = PAGE_SIZE / u64::BITS as usize;
type Block = [u8; BLOCK_SIZE];
const ZERO_BLOCK: Block = [0; BLOCK_SIZE];

pub(super) struct PackedPage {
    /// One bit per block of the page, which is clear if the block has only zeros.
    block_mask: u64,
    blocks: Box<[Block]>,
}

impl PackedPage {
    pub fn new(page: &Page) -> Self {
        // This compiles to a few vector instructions, whereas `!=` calls `memcmp`.
        let is_nonzero = |block: &Block| block.iter().fold(0, |bits, byte| bits | byte) != 0;
        let nonzero_blocks =
            page.as_chunks().0.iter().enumerate().filter(|(_, block)| is_nonzero(block));
        let block_mask = nonzero_blocks.fold(0u64, |mask, (index, _)| mask | 1 << index);
        let mut blocks = Vec::with_capacity(block_mask.count_ones() as usize);
        for (index, block) in page.as_chunks().0.iter().enumerate() {
            if block_mask >> index & 1 != 0 {
                blocks.push(*block);
            }
        }
        Self { block_mask, blocks: blocks.into() }
    }

    pub fn unpack(&self) -> Arc<Page> {
        create_page(|page| {
            let mut blocks = self.blocks.iter();
            for (index, target) in page.as_chunks_mut().0.iter_mut().enumerate() {
                let block = if self.block_mask >> index & 1 != 0 { blocks.next() } else { None };
                *target = *block.unwrap_or(&ZERO_BLOCK);
            }
        })
    }

    pub fn get_size(&self) -> usize {
        size_of_val(&*self.blocks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_every_byte_and_omits_zero_blocks() {
        for (offsets, block_count) in
            [(&[][..], 0), (&[0, 63], 1), (&[63, 64, 2000], 3), (&[PAGE_SIZE - 1], 1)]
        {
            let mut page = [0; PAGE_SIZE];
            offsets.iter().for_each(|&offset| page[offset] = offset as u8 | 1);
            let packed = PackedPage::new(&page);
            assert_eq!((*packed.unpack(), packed.get_size()), (page, block_count * BLOCK_SIZE));
        }
    }
}
