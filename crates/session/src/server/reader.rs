//! The choice of the [reader](crate::reader)'s database, and its attachment to the server.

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

    /// Returns a reader for `database`, and the future that passes it look-ups. That future ends with
    /// the reader, and dropping it ends the reader. An earlier reader gets no more look-ups.
    pub fn attach_reader(&self, database: &Database) -> (Reader, impl Future<Output = ()> + use<>) {
        let (client, reader) = ReaderClient::new(database);
        let client = Rc::new(client);
        self.shared.reader.replace(Rc::downgrade(&client));
        (reader, async move { client.send_batches().await })
    }
}
