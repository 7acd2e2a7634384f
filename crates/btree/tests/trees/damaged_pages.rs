//! BTREE-1: no content of a page causes a panic or an endless loop.

use celldb_btree::*;
use celldb_sql_types::{SqlResult, SqlState};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::database::*;

fn damage_page(pages: &mut MemoryPages, random: &mut StdRng) {
    let page_count = pages.get_page_count();
    let [page_id, other_id] = [(); 2].map(|()| {
        let max_page_id = if random.random_ratio(1, 5) { INDEX_ROOT } else { page_count };
        random.random_range(1..=max_page_id)
    });
    let other_page = pages.read_page(other_id).unwrap();
    let page = pages.modify_page(page_id).unwrap();
    let pointer_offset = 12 + 2 * random.random_range(0..4);
    let cell_offset =
        usize::from(u16::from_be_bytes([page[pointer_offset], page[pointer_offset + 1]]));
    let offset = match random.random_range(0..4) {
        0 => random.random_range(0..12),
        1 => random.random_range(0..60),
        2 => (cell_offset + random.random_range(0..6)) % 4080,
        _ => random.random_range(0..4080),
    };
    match random.random_range(0..6) {
        0 => *page = *other_page,
        1 => page[offset..][..4].copy_from_slice(&other_id.to_be_bytes()),
        2 => page[offset..][..random.random_range(1..12)].fill(if random.random() {
            0
        } else {
            0xff
        }),
        3 => page[offset] = random.random(),
        _ => page[offset] ^= 1 << random.random_range(0..8),
    }
}

fn run_operation(pages: &mut MemoryPages, rows: &Rows, random: &mut StdRng) -> SqlResult<()> {
    let root = if random.random() { TABLE_ROOT } else { INDEX_ROOT };
    let (position, rowid) = (Position::Fraction(random.random()), random.random_range(0..300));
    match random.random_range(0..100) {
        0 => scan_entries(pages, root, (position, Direction::Forward), usize::MAX).map(drop),
        1 => scan_entries(pages, root, (position, Direction::Backward), usize::MAX).map(drop),
        2 => drop_tree(&mut pages.clone(), root),
        3 => Appender::new(TABLE_ROOT).append_entry(pages, Some(rowid), &[7; 3000]),
        4..10 => estimate_range(pages, root, position, Position::End).map(drop),
        10..15 => Cursor::new(root).find_row(pages, rowid).map(drop),
        15..70 => write_row(pages, rowid, rows.get(&rowid), None).map(drop),
        _ => write_row(pages, rowid, rows.get(&rowid), rows.get(&(rowid / 2))).map(drop),
    }
}

#[test]
fn operations_on_damaged_pages_succeed_or_report_corruption() {
    let seed_count = std::env::var("CELLDB_SEED_COUNT").map_or(500, |count| count.parse().unwrap());
    for max_size in [40, 600, 5000] {
        let random = &mut StdRng::seed_from_u64(0);
        let mut intact_pages = create_database();
        let mut rows =
            Rows::from_iter((0..300).map(|rowid| (rowid, generate_row(random, max_size))));
        for (&rowid, row) in &rows {
            write_row(&mut intact_pages, rowid, None, Some(row)).unwrap();
        }
        for rowid in (0..300).step_by(3) {
            write_row(&mut intact_pages, rowid, rows.remove(&rowid).as_ref(), None).unwrap();
        }
        let mut error_count = 0;
        for seed in 0..seed_count {
            let (random, mut pages) = (&mut StdRng::seed_from_u64(seed), intact_pages.clone());
            (0..random.random_range(1..12)).for_each(|_| damage_page(&mut pages, random));
            for error in (0..400).filter_map(|_| run_operation(&mut pages, &rows, random).err()) {
                assert_eq!(error.state, SqlState::DATA_CORRUPTED, "seed {seed}");
                error_count += 1;
            }
        }
        assert!(error_count > seed_count, "only {error_count} operations noticed the damage");
    }
}

#[test]
fn a_scan_ends_in_a_tree_whose_pages_share_their_children() {
    let mut pages = build_sorted_database(20_000, 20);
    let interior_page = pages.read_page(TABLE_ROOT).unwrap();
    let leaf_id = u32::from_be_bytes(*interior_page[8..].first_chunk().unwrap());
    let chain = Vec::from_iter([TABLE_ROOT].into_iter().chain(10..25).chain([leaf_id]));
    for pair in chain.windows(2) {
        let page = pages.modify_page(pair[0]).unwrap();
        *page = *interior_page;
        let pointers = interior_page[12..].as_chunks().0.iter().take(interior_page[4].into());
        for offset in pointers.map(|&bytes| u16::from_be_bytes(bytes).into()).chain([8usize]) {
            page[offset..][..4].copy_from_slice(&pair[1].to_be_bytes());
        }
    }
    let result =
        scan_entries(&pages, TABLE_ROOT, (Position::Start, Direction::Forward), usize::MAX);
    assert_eq!(result.unwrap_err().state, SqlState::DATA_CORRUPTED);
    assert_eq!(clear_tree(&mut pages, TABLE_ROOT).unwrap_err().state, SqlState::DATA_CORRUPTED);
}
