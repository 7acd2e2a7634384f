//! Receipts: the replies that commit with their transactions, so that a retry can find them.
//!
//! A receipt holds the pending reply as it stands just after the commit. A session commits only
//! when the gateway has every earlier reply, so the receipt is either the next reply that the
//! gateway expects or one that it already has.

use std::borrow::Cow;

use bytes::Bytes;
use celldb_engine::{MAX_RECEIPT_RESULT_SIZE, Receipt, ReceiptStatus};
use celldb_protocol::encoding;
use celldb_protocol::session::{Progress, Retry, SessionKey, StateChange};
use celldb_sql_types::{SqlResult, SqlState};
use serde::{Deserialize, Serialize};

use crate::attachment::{Attachment, create_unknown_outcome_error};
use crate::output::Output;

const RECEIPT_FORMAT_VERSION: u8 = 1;

/// Where a session's receipts are stored.
#[derive(Clone, Copy)]
pub struct ReceiptKey {
    pub session: SessionKey,
    pub lsn_offset: u64,
}

#[derive(Serialize, Deserialize)]
struct StoredReply<'a, P> {
    reply_index: u32,
    data: &'a [u8],
    progress: P,
}

/// Returns the receipt of the pending `output`, or `None` if it is too large to store.
pub fn encode_reply(output: &Output) -> Option<Bytes> {
    if output.buffer.len() > MAX_RECEIPT_RESULT_SIZE {
        return None;
    }
    let mut progress = Cow::Borrowed(&output.progress);
    if let Some(change) = output.find_settings_change() {
        progress.to_mut().changes.push(change);
    }
    let reply_index = output.reply_count;
    encode_stored_reply(StoredReply { reply_index, data: &output.buffer, progress: &*progress })
}

/// Returns the `encoded` reply with `change` as its last one, or `None` if that is too large.
pub fn append_change(encoded: &[u8], change: StateChange) -> Option<Bytes> {
    let (_, mut reply) = encoding::decode::<(u8, StoredReply<Progress>)>(encoded).ok()?;
    reply.progress.changes.push(change);
    encode_stored_reply(reply)
}

/// Returns the `encoded` reply with `messages` after its data, or `None` if that is too large.
pub fn append_messages(encoded: &[u8], messages: &[u8]) -> Option<Bytes> {
    let (_, reply) = encoding::decode::<(u8, StoredReply<Progress>)>(encoded).ok()?;
    encode_stored_reply(StoredReply { data: &[reply.data, messages].concat(), ..reply })
}

fn encode_stored_reply(reply: StoredReply<impl Serialize>) -> Option<Bytes> {
    let mut encoded = Vec::with_capacity(reply.data.len() + 32);
    encoding::encode_into(&(RECEIPT_FORMAT_VERSION, reply), &mut encoded);
    (encoded.len() <= MAX_RECEIPT_RESULT_SIZE).then(|| encoded.into())
}

/// Without a `reply`, the receipt still prevents a second run, and a retry ends with 08007.
pub fn create_receipt(key: ReceiptKey, sequence: u64, reply: Option<Bytes>) -> Receipt {
    let ReceiptKey { session, lsn_offset } = key;
    Receipt { session, sequence, lsn_offset, result: reply.unwrap_or_default() }
}

/// Returns the committed reply that the gateway lacks, if there is one. Fails with 08007 if that
/// cannot be established. The answer depends on database state, so it is subject to the gate.
pub fn find_missing_reply(
    attachment: &Attachment,
    key: ReceiptKey,
    sequence: u64,
    retry: Retry,
) -> SqlResult<Option<(Vec<u8>, Progress)>> {
    let result = match attachment.database.find_receipt(key.session, sequence, retry.sent_after) {
        Ok(ReceiptStatus::NotCommitted) => return Ok(None),
        Ok(ReceiptStatus::Committed(result)) => result,
        Ok(ReceiptStatus::Unknown) => {
            return Err(create_unknown_outcome_error("Its receipt may have expired."));
        }
        // The epoch has ended or the database has moved, so the next owner answers.
        Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => {
            attachment.check_open()?;
            attachment.detach();
            return Err(error);
        }
        Err(error) => {
            return Err(create_unknown_outcome_error(&format!(
                "Its receipt cannot be read: {error}."
            )));
        }
    };
    match encoding::decode::<(u8, StoredReply<Progress>)>(&result) {
        Ok((RECEIPT_FORMAT_VERSION, reply)) if reply.reply_index < retry.reply_count => Ok(None),
        Ok((RECEIPT_FORMAT_VERSION, reply)) if reply.reply_index == retry.reply_count => {
            Ok(Some((reply.data.to_vec(), reply.progress)))
        }
        _ => Err(create_unknown_outcome_error("Its receipt does not hold its result.")),
    }
}
