//! Writes the rows and index entries of payments, and reports what each payment costs in log bytes,
//! changed pages and stored bytes.
//!
//! `cargo bench -p celldb-btree -- [PAYMENT_COUNT [ACCOUNT_COUNT]]`

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use celldb_btree::Field::{Blob, Integer, Null, Text};
use celldb_btree::*;
use celldb_protocol::commit::CommitEncoder;
use celldb_protocol::{DatabaseId, PAGE_SIZE};
use celldb_sql_types::SqlResult;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// That of the page files.
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Default)]
struct LoggedPages {
    pages: MemoryPages,
    /// The committed version of each changed page, unless it is new.
    old_pages: BTreeMap<PageId, Option<Arc<Page>>>,
}

impl PageSource for LoggedPages {
    fn get_page_count(&self) -> u32 {
        self.pages.get_page_count()
    }

    fn read_page(&self, page_id: PageId) -> SqlResult<Arc<Page>> {
        self.pages.read_page(page_id)
    }
}

impl PageSink for LoggedPages {
    fn modify_page(&mut self, page_id: PageId) -> SqlResult<&mut Page> {
        self.old_pages.entry(page_id).or_insert_with(|| self.pages.find_page(page_id));
        self.pages.modify_page(page_id)
    }

    fn reset_page(&mut self, page_id: PageId) -> SqlResult<&mut Page> {
        self.old_pages.entry(page_id).or_insert_with(|| self.pages.find_page(page_id));
        self.pages.reset_page(page_id)
    }
}

impl LoggedPages {
    /// Writes a row, or without a `rowid` an entry of an index.
    fn put_fields(&mut self, root: PageId, rowid: Option<i64>, fields: &[Field]) -> SqlResult<()> {
        let mut record = Vec::new();
        encode_record(fields, &mut record);
        put_entry(self, root, rowid.map_or(Key::Prefix(fields, &[]), Key::Rowid), &record).map(drop)
    }

    /// Returns the size of the log record.
    fn commit_pages(&mut self) -> SqlResult<usize> {
        let mut encoder = CommitEncoder::new(DatabaseId(1), self.get_page_count());
        for (page_id, old_page) in std::mem::take(&mut self.old_pages) {
            encoder.add_unstamped_page(
                page_id,
                old_page.as_deref(),
                self.pages.modify_page(page_id)?,
            );
        }
        Ok(encoder.finish().len())
    }
}

fn main() -> SqlResult<()> {
    let mut arguments = std::env::args().filter_map(|argument| argument.parse::<i64>().ok());
    let payment_count = arguments.next().unwrap_or(1_000_000);
    let account_count = arguments.next().unwrap_or(10_000);
    let (pages, random) = (&mut LoggedPages::default(), &mut StdRng::seed_from_u64(1));
    let mut create_root = |kind| create_tree(pages, kind).expect("the pages are in memory");
    let [accounts, payments, ledger, receipts] = [TreeKind::Table; 4].map(&mut create_root);
    let [payments_by_key, payments_by_payer, ledger_by_account] =
        [TreeKind::Index; 3].map(create_root);
    let mut balances = vec![1_000_000_000_000_i64; account_count as usize];
    let mut add_to_balance = |pages: &mut LoggedPages, account: i64, cents: i64| {
        let balance = &mut balances[account as usize];
        *balance += cents;
        let text = format!("{}.{:02}", *balance / 100, *balance % 100);
        pages.put_fields(accounts, Some(account), &[Null, Text(text.as_bytes())])
    };
    (0..account_count).try_for_each(|account| add_to_balance(pages, account, 0))?;

    let (mut log_bytes, mut changed_page_count, mut write_time) = (0, 0, Duration::ZERO);
    for number in 1..=payment_count {
        let key = format!("{:032x}", random.random::<u128>());
        let (key, time) = (Text(key.as_bytes()), Integer(850_000_000_000_000 + number * 173));
        let payer = random.random_range(account_count / 10..account_count);
        let merchant = if random.random() { 0 } else { random.random_range(1..account_count / 10) };
        let start_time = Instant::now();
        let row = [key, Integer(payer), Integer(merchant), Text(b"1.25"), time];
        pages.put_fields(payments, Some(number), &row)?;
        pages.put_fields(payments_by_key, None, &[key, Integer(number)])?;
        pages.put_fields(payments_by_payer, None, &[Integer(payer), time, Integer(number)])?;
        for (id, account, amount, cents) in [
            (2 * number, payer, Text(b"-1.25"), -125),
            (2 * number + 1, merchant, Text(b"1.25"), 125),
        ] {
            pages.put_fields(ledger, Some(id), &[Integer(id), Integer(account), key, amount])?;
            let entry = [Integer(account), Integer(id), key, amount, Integer(id)];
            pages.put_fields(ledger_by_account, None, &entry)?;
            add_to_balance(pages, account, cents)?;
        }
        let receipt = [Blob(&[7; 16]), Integer(number), Integer(number), Null, Blob(&[1; 150])];
        pages.put_fields(receipts, Some(number % 4), &receipt)?;
        let (elapsed, page_count) = (start_time.elapsed(), pages.old_pages.len());
        let record_size = pages.commit_pages()?;
        if number > payment_count / 2 {
            log_bytes += record_size;
            changed_page_count += page_count;
            write_time += elapsed;
        }
    }
    let mut compressor =
        zstd::bulk::Compressor::new(COMPRESSION_LEVEL).expect("the level is valid");
    let mut compressed_bytes = 0;
    for page_id in 1..=pages.get_page_count() {
        let frame = compressor.compress(&*pages.read_page(page_id)?).expect("any page compresses");
        compressed_bytes += frame.len();
    }
    let divide = |total: usize| total as f64 / payment_count as f64;
    println!(
        "per payment: {:.0} log bytes, {:.2} changed pages, {:.0} page bytes, {:.1} compressed, {:.1} µs",
        divide(2 * log_bytes),
        divide(2 * changed_page_count),
        divide(pages.get_page_count() as usize * PAGE_SIZE),
        divide(compressed_bytes),
        divide(2 * write_time.as_micros() as usize),
    );
    Ok(())
}
