//! The choice of the [readers](crate::reader)' database, and their attachment to the server.

use std::collections::BTreeMap;
use std::rc::Rc;

use celldb_engine::Database;

use super::SessionServer;
use crate::reader::{Reader, ReaderClient};

impl SessionServer {
    /// Returns the database that has the most sessions with a request or a transaction, and their
    /// number.
    pub fn find_busiest_database(&self) -> Option<(Database, usize)> {
        let (slots, mut counts) = (self.active_slots.borrow(), BTreeMap::new());
        for slot in slots.values() {
            let database = &slot.attachment.database;
            counts.entry(database.get_id()).or_insert((database, 0)).1 += 1;
        }
        let (database, count) = counts.into_values().max_by_key(|&(_, count)| count)?;
        Some((database.clone(), count))
    }

    /// Returns `reader_count` readers for `database`, and the future that passes them look-ups. That
    /// future ends with the last reader, and dropping it ends all. Earlier readers get no more look-ups.
    pub fn attach_readers(
        &self,
        database: &Database,
        reader_count: usize,
    ) -> (Vec<Reader>, impl Future<Output = ()> + use<>) {
        let (client, readers, replies) = ReaderClient::new(database, reader_count);
        let client = Rc::new(client);
        self.shared.reader.replace(Rc::downgrade(&client));
        (readers, async move { client.serve_readers(replies).await })
    }
}
